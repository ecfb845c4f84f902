package dev.tercet.host;

import dev.tercet.model.Topology;
import dev.tercet.runtime.Disk;
import dev.tercet.runtime.Platform;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The real runtime of one node, in the test's own process. */
record RealNode(HostScheduler scheduler, GrpcNetwork network, Platform platform) implements AutoCloseable {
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

    static int freePort() {
        try (ServerSocket socket = new ServerSocket(0)) {
            return socket.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        network.close();
        scheduler.close();
    }
}
