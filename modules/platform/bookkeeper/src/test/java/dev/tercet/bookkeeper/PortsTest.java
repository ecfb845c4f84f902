package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.failure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Addresses;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Registry;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with a password, as a local one has, and callers who are not its nodes. */
class PortsTest {
    private static TestCluster cluster;
    private static Password password;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        Path secrets = root.resolve("secrets");
        Password.createIn(secrets);
        password = Credentials.find(secrets, "host-0").password().orElseThrow();
        cluster = new TestCluster(3, root, secrets);
        cluster.start(0, 1, 2);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void withoutThePasswordNothingIsReadOrWritten() throws Exception {
        Storage member = cluster.node(0);
        Ledgers.Writer writer = answer(() -> member.ledgers().create(new Ledgers.Author("log", 1), "host-0", "host-1"));
        writer.append(new byte[] {1}).join();

        for (Optional<Password> guess : List.of(Optional.<Password>empty(), Optional.of(new Password("guess")))) {
            try (BookieLedgers bookies = new BookieLedgers(
                            cluster.topology,
                            ClusterId.NONE,
                            null,
                            new Credentials(Optional.empty(), guess),
                            Addresses.DIRECT);
                    Quorum voters = new Quorum(new Voters(cluster.topology).nearestFirst("host-0"), guess)) {
                CompletableFuture<?> write = new ZooRegistry(voters).write("key", new byte[1], Registry.ABSENT);
                assertThat(failure(bookies.fence("host-1", writer.id()))).isEqualTo(ErrorCode.NO_REPLY);
                assertThat(failure(write)).isEqualTo(ErrorCode.NO_QUORUM);
            }
        }
        writer.append(new byte[] {2}).join();
        assertThat(answer(() -> member.registry().read("key")).version()).isEqualTo(Registry.ABSENT);
        try (Socket voter = dialElectionPort(99, new Password("guess"))) {
            assertThat(isHungUpOn(voter, 30_000)).isTrue();
        }
    }

    /** A node that is left over from an earlier cluster, or from before an upgrade, has the password. */
    @Test
    void aNodeOfAnotherClusterOrFormatCanChangeNothing() throws Exception {
        Storage member = cluster.node(0);
        Ledgers.Writer writer = answer(() -> member.ledgers().create(new Ledgers.Author("log", 1), "host-0", "host-1"));
        long another = answer(() -> ClusterId.read(member.registry())) ^ 1;
        Credentials credentials = new Credentials(Optional.empty(), Optional.of(password));
        try (Quorum voters = new Quorum(new Voters(cluster.topology).nearestFirst("host-0"), credentials.password())) {
            LedgerIds ids = new LedgerIds(voters);
            try (BookieLedgers bookies =
                    new BookieLedgers(cluster.topology, another, ids, credentials, Addresses.DIRECT)) {
                assertThat(failure(bookies.fence("host-1", writer.id()))).isEqualTo(ErrorCode.NO_REPLY);
                Ledgers.Writer foreign = answer(() -> bookies.create(new Ledgers.Author("log", 1), "host-0", "host-1"));
                assertThat(failure(foreign.append(new byte[1]))).isEqualTo(ErrorCode.NO_REPLY);
            }
        }
        writer.append(new byte[] {1}).join();

        for (byte[] badge : List.of(ClusterId.badge(another), new byte[ClusterId.BADGE_BYTES])) {
            try (Socket voter = dialElectionPort(98, password, badge)) {
                assertThat(isHungUpOn(voter, 30_000)).isTrue();
            }
        }
    }

    @Test
    void theElectionPortCapsItsConnections() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int voter = 100; voter <= 100 + PeerGate.MAX_CONNECTIONS_PER_PORT; voter++) {
                sockets.add(dialElectionPort(voter, password));
            }
            assertThat(isHungUpOn(sockets.getLast(), 30_000)).isTrue();
            assertThat(isHungUpOn(sockets.getFirst(), 100)).isFalse();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static Socket dialElectionPort(long voter, Password offered) throws IOException {
        return dialElectionPort(voter, offered, ClusterId.badge(ClusterId.NONE));
    }

    private static Socket dialElectionPort(long voter, Password offered, byte[] badge) throws IOException {
        Topology.Node node = cluster.topology.node("host-0").orElseThrow();
        Socket socket = new Socket(node.host(), node.electionPort());
        DataOutputStream out = new DataOutputStream(new java.io.BufferedOutputStream(socket.getOutputStream()));
        out.writeLong(voter);
        out.write(offered.token());
        out.write(badge);
        out.flush();
        return socket;
    }

    private static boolean isHungUpOn(Socket socket, int withinMillis) throws IOException {
        socket.setSoTimeout(withinMillis);
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketTimeoutException stillOpen) {
            return false;
        } catch (SocketException reset) {
            return true;
        }
    }
}
