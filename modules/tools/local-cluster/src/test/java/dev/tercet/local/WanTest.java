package dev.tercet.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Times are checked only from below: a busy machine may make a link slower, never faster. */
@Timeout(60)
class WanTest {
    private static final int ROUND_TRIP_MS = 80;
    private static final int SILENCE_MS = 5 * ROUND_TRIP_MS;

    private final Topology topology = new Topology(
            Topology.halvard().sites().subList(0, 2),
            List.of(Json.read(
                    ("{\"between\": [\"oslo\", \"madrid\"], \"round_trip_ms\": " + ROUND_TRIP_MS
                                    + ", \"mbit_s\": 10000}")
                            .getBytes(StandardCharsets.UTF_8),
                    Topology.Link.class)),
            null);
    private final Layout layout =
            Layout.plan(topology, ClusterOptions.OWNED.withNodesPerSite(2).withIsolation(), Block.anyFree());
    private final Wan wan = new Wan(layout.topology(), 2);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();
    private ServerSocket server;

    @BeforeEach
    void start() throws IOException {
        opened.push(layout.block().claim());
        wan.apply(layout, Faults.NONE);
        server = new ServerSocket(Block.PEER_PORT, 50, layout.block().address(node("madrid-1")));
        opened.push(server);
    }

    @AfterEach
    void stop() throws Exception {
        wan.close();
        for (AutoCloseable each : opened) {
            each.close();
        }
        threads.close();
    }

    @Test
    void deliversEveryByteInOrderAndThenTheClose() throws Exception {
        byte[] sent = new byte[30 << 20];
        new Random(1).nextBytes(sent);
        sendAndClose(dial("oslo-1"), sent);

        assertThat(Arrays.mismatch(accept().getInputStream().readAllBytes(), sent))
                .isEqualTo(-1);
        assertThat(wan.counters())
                .containsExactly(new Wan.Counter("oslo", "madrid", sent.length), new Wan.Counter("madrid", "oslo", 0));
    }

    @Test
    void theHandshakeAndEachExchangeTakeARoundTrip() throws IOException {
        long start = System.nanoTime();
        Socket caller = dial("oslo-1");
        Socket callee = accept();
        for (int i = 0; i < 3; i++) {
            pass(caller, callee);
            pass(callee, caller);
        }
        assertThat(Duration.ofNanos(System.nanoTime() - start))
                .isGreaterThanOrEqualTo(Duration.ofMillis(4 * ROUND_TRIP_MS));
    }

    @Test
    void connectionsShareTheCapAndASmallOneIsNotStuckBehindALargeOne() throws Exception {
        wan.apply(layout, Faults.NONE.slow("oslo", "madrid", 8));
        sendAndClose(dial("oslo-1"), new byte[50_000_000]);
        InputStream large = accept().getInputStream();
        AtomicLong largeBytes = new AtomicLong();
        threads.submit(() -> {
            for (byte[] chunk; (chunk = large.readNBytes(1000)).length > 0; ) {
                largeBytes.addAndGet(chunk.length);
            }
            return null;
        });
        long start = System.nanoTime();
        sendAndClose(dial("oslo-2"), new byte[300_000]);

        assertThat(accept().getInputStream().readAllBytes()).hasSize(300_000);
        assertThat(largeBytes.get()).isLessThan(20_000_000);
        // 300 kB at half of 1 MB/s.
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(580));
    }

    @Test
    void aReceiverThatDoesNotReadBlocksTheSender() throws Exception {
        Future<?> sending = sendAndClose(dial("oslo-1"), new byte[100 << 20]);
        Socket callee = accept();

        assertThatThrownBy(() -> sending.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(wan.counters().getFirst().bytes()).isLessThan(50 << 20);
        assertThat(callee.getInputStream().transferTo(OutputStream.nullOutputStream()))
                .isEqualTo(100 << 20);
    }

    @Test
    void aCutHoldsDataAndClosesUntilItHeals() throws IOException {
        Socket caller = dial("oslo-1");
        Socket callee = accept();
        pass(caller, callee);

        wan.apply(layout, Faults.NONE.cut("oslo", "madrid"));
        pass(callee, caller);
        caller.getOutputStream().write(42);
        caller.close();
        assertSilent(callee);

        wan.apply(layout, Faults.NONE);
        assertThat(callee.getInputStream().readAllBytes()).containsExactly(42);
    }

    @Test
    void aCallThatIsGivenUpDuringACutNeverArrivesAndOneThatWaitsDoes() throws IOException {
        wan.apply(layout, Faults.NONE.cut("oslo", "madrid").cut("madrid", "oslo"));
        try (Socket impatient = dial("oslo-1")) {
            impatient.getOutputStream().write(1);
        }
        Socket patient = dial("oslo-1");
        patient.getOutputStream().write(2);
        assertSilent(patient);

        wan.apply(layout, Faults.NONE);
        assertThat(accept().getInputStream().read()).isEqualTo(2);
        server.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void anIsolatedNodeLosesItsOwnSiteWhileItsNeighbourKeepsTheLink() throws IOException {
        Socket sibling = dial("madrid-2");
        Socket siblingCallee = accept();
        pass(sibling, siblingCallee);

        assertThat(layout.peersOf("madrid-2")).containsExactly("oslo-1", "oslo-2", "madrid-1");
        assertThat(layout.peersOf("madrid-2", "oslo-2", "madrid")).containsExactly("oslo-2", "madrid-1");
        wan.apply(layout, Faults.NONE.part("madrid-2", layout.peersOf("madrid-2")));
        sibling.getOutputStream().write(1);
        assertSilent(siblingCallee);
        pass(dial("oslo-1"), accept());
    }

    @Test
    void aDeadNodeResetsTheCaller() throws IOException {
        server.close();
        Socket caller = dial("oslo-1");
        assertThatThrownBy(() -> caller.getInputStream().read()).isInstanceOf(SocketException.class);
    }

    private Topology.Node node(String name) {
        return layout.topology().node(name).orElseThrow();
    }

    private Socket dial(String from) throws IOException {
        Socket socket = new Socket(layout.block().route(node(from), node("madrid-1")), Block.PEER_PORT);
        opened.push(socket);
        return socket;
    }

    private Socket accept() throws IOException {
        Socket socket = server.accept();
        opened.push(socket);
        return socket;
    }

    private Future<?> sendAndClose(Socket socket, byte[] bytes) {
        return threads.submit(() -> {
            try (socket) {
                socket.getOutputStream().write(bytes);
            }
            return null;
        });
    }

    private static void pass(Socket from, Socket to) throws IOException {
        from.getOutputStream().write(7);
        assertThat(to.getInputStream().read()).isEqualTo(7);
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }
}
