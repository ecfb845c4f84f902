package dev.tercet.jvm;

import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** The real runtime of one node, in the test's own process. */
record RealNode(HostScheduler scheduler, GrpcNetwork network, Platform platform) implements AutoCloseable {
    /** Below the storage tests' ports, and those that the kernel may hand out while a node is stopped. */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(1_100 + new Random().nextInt(2_800));

    static RealNode start(Topology topology, String name, Path data, Optional<Path> tls) {
        try {
            HostScheduler scheduler = new HostScheduler(() -> 0, () -> {});
            GrpcNetwork network = GrpcNetwork.listen(scheduler, topology, name, tls);
            Disk disk = new FileDisk(data.resolve(name));
            return new RealNode(
                    scheduler,
                    network,
                    new Platform(scheduler, scheduler.scope(), network, null, null, disk, 1, 0, network::bytesSent));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Nodes a-1 and b-1, at sites a and b. */
    static Topology pair(int nearPort, int farPort) {
        return new Topology(List.of(site("a", nearPort), site("b", farPort)), List.of(), null);
    }

    private static Topology.Site site(String name, int port) {
        return new Topology.Site(name, "1", 1, 1, 0, List.of(new Topology.Node(name + "-1", "localhost", port, 0)));
    }

    /** Never the same one twice. */
    static int freePort() {
        while (true) {
            try (ServerSocket socket = new ServerSocket(NEXT_PORT.getAndIncrement())) {
                return socket.getLocalPort();
            } catch (BindException taken) {
                // The next one, then.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public void close() {
        network.close();
        scheduler.close();
    }
}
