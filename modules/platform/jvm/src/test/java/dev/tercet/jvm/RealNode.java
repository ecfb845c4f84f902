package dev.tercet.jvm;

import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.jvm.tunnel.Tunnels;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counters;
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
record RealNode(HostScheduler scheduler, Tunnels tunnels, HostNetwork network, Platform platform)
        implements AutoCloseable {
    /** Below the storage tests' ports, and those that the kernel may hand out while a node is stopped. */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(1_100 + new Random().nextInt(2_300));

    static RealNode start(Topology topology, String name, Path data, Optional<Path> tls) {
        try {
            HostScheduler scheduler = new HostScheduler(() -> 0, () -> {});
            Tunnels tunnels = Tunnels.listen(topology, name, new Counters());
            HostNetwork network = HostNetwork.listen(scheduler, topology, name, tls, tunnels);
            Disk disk = new FileDisk(data.resolve(name));
            return new RealNode(
                    scheduler,
                    tunnels,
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
        return new Topology.Site(name, "1", 1, 1, List.of(new Topology.Node(name + "-1", "localhost", port, 0)));
    }

    /** A node's port whose ports for ledgers and tunnels are free too, and never the same one twice. */
    static int freePort() {
        while (true) {
            Topology.Node node = new Topology.Node("any", "localhost", NEXT_PORT.getAndAdd(6), 0);
            try (ServerSocket _ = new ServerSocket(node.port());
                    ServerSocket _ = new ServerSocket(node.bookiePort());
                    ServerSocket _ = new ServerSocket(node.tunnelPort())) {
                return node.port();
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
        tunnels.close();
        scheduler.close();
    }
}
