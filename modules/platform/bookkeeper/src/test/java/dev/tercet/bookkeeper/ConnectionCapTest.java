package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ConnectionCapTest {
    private static final String IDLE_TIMEOUT = "zookeeper.nio.sessionlessCnxnTimeout";

    @Test
    void idleConnectionsBeyondTheCapAreClosedAndThePlacesComeBack(@TempDir Path root) throws Exception {
        // Otherwise ZooKeeper would close them all after 10 s, with or without a cap.
        System.setProperty(IDLE_TIMEOUT, "3600000");
        try (TestCluster cluster = new TestCluster(2, root, null)) {
            cluster.start(0, 1);
            Topology.Node node = cluster.topology.node("host-0").orElseThrow();
            flood(new InetSocketAddress(node.host(), node.bookiePort()), ConnectionCap.PER_PORT);
            flood(new InetSocketAddress(node.host(), node.registryPort()), ConnectionCap.PER_PORT / 2);

            Storage other = cluster.node(1);
            assertThat(Outcomes.answer(() -> other.ledgers().fence("host-0", 0)))
                    .isEqualTo(-1);
        } finally {
            System.clearProperty(IDLE_TIMEOUT);
        }
    }

    /** ZooKeeper counts a connection a moment after it has accepted it, so a burst may pass the cap by a few. */
    private static void flood(InetSocketAddress port, int cap) throws Exception {
        try (Closer closer = Closer.create()) {
            List<SocketChannel> sockets = new ArrayList<>();
            Outcomes.await("a connection to " + port + " is closed", () -> {
                do {
                    SocketChannel socket = closer.register(SocketChannel.open());
                    connect(socket, port);
                    sockets.add(socket);
                } while (sockets.size() <= cap);
                return sockets.stream().anyMatch(ConnectionCapTest::isClosedByPeer);
            });
        }
    }

    /** The server may accept a connection and reset it before the call has returned. Then it is simply closed. */
    private static void connect(SocketChannel socket, InetSocketAddress port) throws IOException {
        try {
            socket.connect(port);
            socket.configureBlocking(false);
        } catch (ConnectException nobodyListens) {
            throw nobodyListens;
        } catch (SocketException reset) {
            socket.close();
        }
    }

    private static boolean isClosedByPeer(SocketChannel socket) {
        try {
            return socket.read(ByteBuffer.allocate(1)) < 0;
        } catch (IOException reset) {
            return true;
        }
    }
}
