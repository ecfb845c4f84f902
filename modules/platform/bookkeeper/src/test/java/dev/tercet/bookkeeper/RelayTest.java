package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.failure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tercet.model.Addresses;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Topology;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.bookkeeper.proto.OperationType;
import org.apache.bookkeeper.proto.ProtocolVersion;
import org.apache.bookkeeper.proto.Request;
import org.apache.bookkeeper.proto.Response;
import org.apache.bookkeeper.proto.StatusCode;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with certificates, and somebody without one who stands between its nodes or calls them. */
class RelayTest {
    /** The first bytes of a message that the next bytes would complete. */
    private static final byte[] UNFINISHED = {0, 0, 0, 9, 1, 2, 3};

    private static TestCluster cluster;
    private static Path secrets;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        secrets = root.resolve("secrets");
        Certificates members = TlsTest.selfSigned(secrets);
        for (int node = 0; node < 3; node++) {
            Files.copy(members.certificate(), secrets.resolve("host-" + node + ".pem"));
            Files.copy(members.key(), secrets.resolve("host-" + node + ".key"));
        }
        cluster = new TestCluster(3, root, secrets);
        cluster.start(0, 1, 2);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aBookieHangsUpOnPlainBytesBehindTheRequestForTls() throws IOException {
        Request request = new Request();
        request.setHeader()
                .setVersion(ProtocolVersion.VERSION_THREE)
                .setOperation(OperationType.START_TLS)
                .setTxnId(1);
        request.setStartTLSRequest();
        assertThat(bookieAnswers(framed(request.toByteArray()))).isTrue();
        assertThat(bookieAnswers(Bytes.concat(framed(request.toByteArray()), UNFINISHED)))
                .isFalse();
    }

    /** BookKeeper would refuse it, and never free its memory. */
    @Test
    void aBookieHangsUpOnAStrangersAddRequest() throws IOException {
        for (int entryBytes : new int[] {16, 16 << 10}) {
            byte[] add = new byte[4 + 20 + 16 + entryBytes];
            add[0] = 2; // The old protocol.
            add[1] = 1;
            assertThat(bookieAnswers(framed(add))).isFalse();
        }
    }

    @Test
    void aClientHangsUpOnPlainBytesBehindTheGrantOfTls() throws Exception {
        assertThat(clientBeginsTlsAfterAGrantWith(new byte[0])).isTrue();
        assertThat(clientBeginsTlsAfterAGrantWith(UNFINISHED)).isFalse();
    }

    @Test
    void aBookieDoesNotAnswerForAnother() throws Exception {
        try (BookieLedgers misled = clientOf((site, _, _) -> bookieOf("host-2"))) {
            assertThat(answer(() -> misled.fence("host-2", 1_000))).isEqualTo(-1);
            assertThat(failure(misled.fence("host-1", 1_000))).isEqualTo(ErrorCode.NO_REPLY);
        }
    }

    @Test
    void aVoterDoesNotVoteForAnother() throws Exception {
        Voters voters = new Voters(cluster.topology);
        assertThat(voterAnswersACallTo(voters.id("host-0"))).isTrue();
        assertThat(voterAnswersACallTo(voters.id("host-1"))).isFalse();
    }

    /** ZooKeeper calls a voter back at a freshly resolved address, while its view still has the old one. */
    @Test
    void aVoterAtANewAddressIsStillAskedForByItsId() throws IOException {
        Voters voters = new Voters(cluster.topology);
        Topology.Node moved = cluster.topology.node("host-1").orElseThrow();
        QuorumPeer peer = new QuorumPeer();
        peer.setQuorumVerifier(new QuorumMaj(VoterServer.members(voters.all())), false);
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        try (Socket socket = new Socket() {
            @Override
            public SocketAddress getRemoteSocketAddress() {
                return new InetSocketAddress("192.0.2.1", getPort());
            }

            @Override
            public int getPort() {
                return moved.electionPort();
            }

            @Override
            public OutputStream getOutputStream() {
                return sent;
            }
        }) {
            long id = voters.id(moved.name());
            PeerGate gate = new PeerGate(peer, Credentials.find(secrets, "host-0"), () -> ClusterId.NONE);
            ScopedValue.where(PeerGate.DIALLED, id).call(() -> {
                gate.authenticate(socket, peer.getView().get(id).hostname);
                return true;
            });
            assertThat(sent.toByteArray()).endsWith(Longs.toByteArray(id));
        }
    }

    private static boolean bookieAnswers(byte[] bytes) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(bookieOf("host-0"));
            socket.getOutputStream().write(bytes);
            return sendsMore(socket);
        }
    }

    private static boolean clientBeginsTlsAfterAGrantWith(byte[] more) throws Exception {
        try (ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                BookieLedgers client = clientOf((_, _, _) -> (InetSocketAddress) relay.getLocalSocketAddress())) {
            CompletableFuture<Long> _ = client.fence("host-1", 1_000);
            try (Socket socket = relay.accept()) {
                DataInputStream in = new DataInputStream(socket.getInputStream());
                Request request = new Request();
                request.parseFrom(in.readNBytes(in.readInt()));
                Response grant = new Response().setStatus(StatusCode.EOK);
                grant.setHeader().copyFrom(request.getHeader());
                grant.setStartTLSResponse();
                socket.getOutputStream().write(Bytes.concat(framed(grant.toByteArray()), more));
                return sendsMore(socket);
            }
        }
    }

    /** Calls host-0 as a voter that it does not know, whose vote it answers with its own. */
    private static boolean voterAnswersACallTo(long voter) throws Exception {
        KeyStore store = KeyStore.getInstance(secrets.resolve("store.p12").toFile(), "secret".toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, "secret".toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        Topology.Node node = cluster.topology.node("host-0").orElseThrow();
        try (Socket socket = tls.getSocketFactory().createSocket(node.host(), node.electionPort())) {
            byte[] caller = Longs.toByteArray(90 + voter);
            socket.getOutputStream()
                    .write(Bytes.concat(
                            caller, ClusterId.badge(ClusterId.NONE), Longs.toByteArray(voter), framed(new byte[28])));
            return sendsMore(socket);
        }
    }

    private static boolean sendsMore(Socket socket) {
        try {
            return socket.getInputStream().read() >= 0;
        } catch (IOException reset) {
            return false;
        }
    }

    private static BookieLedgers clientOf(Addresses addresses) throws IOException {
        return new BookieLedgers(
                cluster.topology, ClusterId.NONE, null, Credentials.find(secrets, "host-0"), addresses);
    }

    private static InetSocketAddress bookieOf(String name) {
        Topology.Node node = cluster.topology.node(name).orElseThrow();
        return new InetSocketAddress(node.host(), node.bookiePort());
    }

    private static byte[] framed(byte[] message) {
        return Bytes.concat(Ints.toByteArray(message.length), message);
    }
}
