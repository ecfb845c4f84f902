package dev.tercet.client;

import static dev.tercet.client.ScriptedNode.Reply.ok;
import static dev.tercet.client.ScriptedNode.Reply.problem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.client.ScriptedNode.Reply;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
class TercetClientTest {
    private static final Edges BATCH = Edges.wrap(1, 2, 2, 3);
    private static final Reply SAVED = ok("{\"stamp\": 700, \"records\": 2}");
    private static final NodeClient DEAD =
            new NodeClient(new Transport(null, null), URI.create("http://127.0.0.1:1"), "oslo");

    private final List<ScriptedNode> nodes = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        nodes.forEach(ScriptedNode::close);
    }

    @Test
    void aReplacedKeyIsMentionedOnlyIfThereIsOne() throws IOException {
        ScriptedNode node = node(ok("{\"tokens\": []}"));
        node.at("oslo").revokeOlder(false);
        node.at("oslo").revokeOlder(true);
        assertThat(node.targets())
                .containsExactly("/v1/tokens/revoke-older", "/v1/tokens/revoke-older?key_replaced=true");
    }

    @Test
    void onlyAnExplicitRefusalOrAFailureToConnectCountsAsRefused() throws IOException {
        NodeClient node = node(
                        problem(ErrorCode.BUFFERS_FULL, "refused", "Retry-After", "3"),
                        problem(ErrorCode.IN_DOUBT, "unknown"),
                        new Reply(502, "<html>a proxy</html>"),
                        ok("{\"sta"))
                .at("oslo");
        byte[] packed = NodeClient.pack(BATCH);

        assertThat(node.send("p", 1, packed))
                .isEqualTo(new Attempt.Refused(
                        429, ErrorCode.BUFFERS_FULL, "because of BUFFERS_FULL", Duration.ofSeconds(3)));
        for (int i = 0; i < 3; i++) {
            assertThat(node.send("p", 1, packed)).isInstanceOf(Attempt.Unknown.class);
        }
        assertThat(DEAD.send("p", 1, packed)).isInstanceOf(Attempt.Refused.class);
    }

    @Test
    void aBatchIsRetriedUnchangedWithinItsSiteNoSoonerThanAsked() throws IOException {
        ScriptedNode oslo = node(
                problem(ErrorCode.BUFFERS_FULL, "refused", "Retry-After", "1"),
                problem(ErrorCode.IN_DOUBT, "unknown"),
                SAVED);
        ScriptedNode madrid = node(SAVED);

        assertThat(client(DEAD, madrid.at("madrid"), oslo.at("oslo"))
                        .save("a b", 9, BATCH)
                        .stamp())
                .isEqualTo(700);
        assertThat(madrid.requests).isEmpty();
        assertThat(oslo.targets())
                .hasSize(3)
                .allMatch(target -> target.matches("/v1/edges\\?producer=a%20b&sequence=9&not_after=\\d+"));
        assertThat(oslo.requests.get(1).nanos() - oslo.requests.get(0).nanos()).isGreaterThanOrEqualTo(1_000_000_000);
    }

    /** A socket that nobody accepts from behaves as a paused process does. */
    @Test
    void aPausedNodeIsLeftForAnotherAndThenPassedOver() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            NodeClient paused = new NodeClient(
                    new Transport(null, null), URI.create("http://127.0.0.1:" + frozen.getLocalPort()), "oslo");
            List<String> onRetry = new ArrayList<>();
            TercetClient client = client(paused, node(SAVED).at("oslo")).withPatience(Duration.ofMinutes(1));

            assertThat(client.save("p", 1, BATCH, onRetry::add).stamp()).isEqualTo(700);
            assertThat(onRetry.getFirst()).contains(paused.url().toString(), "seems to be paused");
            assertThat(paused.send("p", 2, NodeClient.pack(BATCH))).isInstanceOf(Attempt.Refused.class);
        }
    }

    /** A machine that has restarted has forgotten the request's connection, and refuses new ones. */
    @Test
    void aBatchLeavesANodeThatHasLostPowerWithoutWaitingForItsTimeout() throws Exception {
        ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
        TercetClient client = client(
                        new NodeClient(new Transport(null, null), url, "oslo"),
                        node(SAVED).at("oslo"))
                .withPatience(Duration.ofMinutes(1));
        List<String> onRetry = new CopyOnWriteArrayList<>();
        CompletableFuture<Ingest.Receipt> saved = CompletableFuture.supplyAsync(
                () -> client.save("p", 1, BATCH, onRetry::add), Thread::startVirtualThread);
        try (Socket _ = lastConnectionOf(server)) {
            assertThat(saved.get().stamp()).isEqualTo(700);
            assertThat(onRetry.getFirst()).contains(url.toString(), "seems to have lost power");
        }
    }

    @Test
    void itIsInDoubtThoughLaterConnectionsAreRefused() throws Exception {
        ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        NodeClient node = new NodeClient(
                new Transport(null, null), URI.create("http://127.0.0.1:" + server.getLocalPort()), "oslo");
        CompletableFuture<Attempt> sent = CompletableFuture.supplyAsync(
                () -> node.send("p", 1, NodeClient.pack(BATCH)), Thread::startVirtualThread);
        try (Socket _ = lastConnectionOf(server)) {
            assertThat(sent.get())
                    .isInstanceOf(Attempt.Unknown.class)
                    .asString()
                    .contains("seems to have lost power");
        }
    }

    private static Socket lastConnectionOf(ServerSocket server) throws IOException {
        try (server) {
            return server.accept();
        }
    }

    /** One after another, they would take 80 s. */
    @Test
    @Timeout(40)
    void manyPausedNodesAreFoundOutTogether() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 200, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("http://127.0.0.1:" + frozen.getLocalPort());
            Transport transport = new Transport(null, null);
            List<NodeClient> all = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                all.add(new NodeClient(transport, url, "oslo"));
            }
            all.add(node(count(700)).at("oslo"));
            assertThat(new TercetClient(all)
                            .withPatience(Duration.ofSeconds(1))
                            .count(Moment.LATEST)
                            .watermark())
                    .isEqualTo(700);
        }
    }

    @Test
    @Timeout(40)
    void aNodeThatPausesInTheMiddleOfItsReplyIsGivenUp() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            NodeClient node = new NodeClient(
                    new Transport(null, null), URI.create("http://127.0.0.1:" + server.getLocalPort()), "oslo");
            CompletableFuture<Boolean> live = CompletableFuture.supplyAsync(node::isLive, Thread::startVirtualThread);
            try (Socket connection = server.accept()) {
                connection
                        .getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{".getBytes(StandardCharsets.US_ASCII));
                assertThat(live.get()).isFalse();
            }
        }
    }

    @Test
    void aRefusalDoesNotSettleAnEarlierDoubt() throws IOException {
        Reply revoked = problem(ErrorCode.UNAUTHENTICATED, "refused");
        TercetClient client =
                client(node(problem(ErrorCode.IN_DOUBT, "unknown"), revoked).at("oslo"));

        assertFails(() -> client.save("p", 1, BATCH), ErrorCode.IN_DOUBT);
        assertFails(() -> client.save("p", 2, BATCH), ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void withoutAQuorumItAsksLocallyAtTheHighestWatermarkSeen() throws IOException {
        ScriptedNode oslo = node(count(500), problem(ErrorCode.NO_QUORUM, null), count(500));
        TercetClient client = client(DEAD, oslo.at("oslo"));

        client.count(Moment.LATEST);
        assertThat(client.count(Moment.LATEST).watermark()).isEqualTo(500);
        assertThat(oslo.targets())
                .containsExactly(
                        "/v1/count", "/v1/count?min_watermark=500", "/v1/count?consistency=local&min_watermark=500");
    }

    @Test
    void aSiteWithAQuorumIsPreferredToALocalAnswer() throws IOException {
        TercetClient client = client(
                node(problem(ErrorCode.NO_QUORUM, null), count(400)).at("oslo"),
                node(count(500)).at("madrid"));
        assertThat(client.count(Moment.LATEST).watermark()).isEqualTo(500);
    }

    @Test
    void aNodesReasonIsReportedRatherThanAnothersSilence() throws IOException {
        TercetClient client = client(
                        node(problem(ErrorCode.SITE_UNREACHABLE, null)).at("madrid"), DEAD)
                .withPatience(Duration.ofMillis(500));
        assertFails(() -> client.count(Moment.LATEST), ErrorCode.SITE_UNREACHABLE);
    }

    @Test
    void aWatchResumesAtAnotherNodeAfterTheLastWholeEvent() throws IOException {
        ScriptedNode first = node(ok(": hello\n\n" + advance(100) + advance(200).stripTrailing()));
        ScriptedNode second = node(ok(advance(100) + advance(200) + "event: frozen\ndata: {\"watermark\": 200}\n\n"));

        try (Watch watch = client(first.at("oslo"), second.at("madrid")).watch(List.of(), 0)) {
            assertThat(Stream.generate(watch::next).limit(3))
                    .containsExactly(
                            new Watch.Advance(0, 100, 0, 0, null),
                            new Watch.Advance(0, 200, 0, 0, null),
                            new Watch.Frozen(200, null));
        }
        assertThat(second.requests.getFirst().lastEventId()).isEqualTo("100");
    }

    @Test
    void aProducerSendsEveryRecordOnceAndDoesNotSitOnAPartBatch() throws Exception {
        ScriptedNode oslo = node(SAVED);
        Producer producer = new Producer(client(oslo.at("oslo")), new Producer.Options(100, 3, Duration.ofMillis(10)));
        LongStream.rangeClosed(1, 1_050).forEach(number -> producer.add(number, 5_000));

        Instant deadline = Instant.now().plusSeconds(20);
        while (producer.progress().records() < 1_050 && Instant.now().isBefore(deadline)) {
            Thread.sleep(10);
        }
        assertThat(oslo.targets()).doesNotHaveDuplicates();
        assertThat(oslo.requests.stream()
                        .flatMap(request -> firstNumbers(request.body()))
                        .sorted())
                .isEqualTo(LongStream.rangeClosed(1, 1_050).boxed().toList());
    }

    @Test
    void aProducerReportsABatchThatItGaveUp() throws IOException {
        Producer producer = new Producer(
                client(node(problem(ErrorCode.FORBIDDEN, "refused")).at("oslo")), Producer.Options.DEFAULT);
        producer.add(1, 2);
        assertFails(producer::close, ErrorCode.FORBIDDEN);
        assertFails(() -> producer.add(3, 4), ErrorCode.FORBIDDEN);
    }

    @Test
    void aServerThatSaysYesToEverythingIsNotTakenForANode() throws IOException {
        ScriptedNode stranger = node(ok("{\"status\": \"ok\"}"));
        stranger.livez = "{\"status\": \"ok\"}";
        TercetClient client = client(stranger.at("oslo")).withPatience(Duration.ZERO);

        assertFails(() -> client.save("p", 1, BATCH), ErrorCode.IN_DOUBT);
        assertFails(() -> client.count(Moment.LATEST), ErrorCode.NO_REPLY);
        assertFails(() -> client.erase(List.of(1L)), ErrorCode.NO_REPLY);
    }

    /** Nodes that are given by their URLs have no site, and one node may have lost its quorum alone. */
    @Test
    void anyNodeWithAQuorumIsPreferredToALocalAnswer() throws IOException {
        for (String site : Arrays.asList(null, "oslo")) {
            ScriptedNode isolated = node(problem(ErrorCode.NO_QUORUM, null), count(400));
            TercetClient client = client(isolated.at(site), node(count(500)).at(site));
            assertThat(client.count(Moment.LATEST).watermark()).isEqualTo(500);
            assertThat(client.count(Moment.LATEST).watermark()).isEqualTo(500);
        }
    }

    @Test
    void soIsOneThatComesAfterThePatienceHasRunOut() throws IOException {
        for (String site : Arrays.asList(null, "oslo")) {
            ScriptedNode isolated = node(problem(ErrorCode.NO_QUORUM, null), count(400));
            TercetClient client = client(isolated.at(site), node(count(500)).at(site == null ? null : "madrid"));
            assertThat(client.withPatience(Duration.ZERO).count(Moment.LATEST).watermark())
                    .isEqualTo(500);
        }
    }

    @Test
    void aWatchCarriesTheHighestWatermarkSeen() throws IOException {
        ScriptedNode oslo = node(count(900), ok(advance(900)));
        TercetClient client = client(oslo.at("oslo"));
        client.count(Moment.LATEST);
        try (Watch watch = client.watch(List.of(), 0)) {
            watch.next();
        }
        assertThat(oslo.targets().getLast()).isEqualTo("/v1/watch?min_watermark=900");
    }

    @Test
    void aWatchTurnsToLocalAnswersAtANodeWithoutAQuorum() throws IOException {
        ScriptedNode oslo = node(count(900), problem(ErrorCode.NO_QUORUM, null), ok(advance(900)));
        TercetClient client = client(oslo.at("oslo"));
        client.count(Moment.LATEST);
        try (Watch watch = client.watch(List.of(), 0)) {
            watch.next();
        }
        assertThat(oslo.targets().getLast()).isEqualTo("/v1/watch?min_watermark=900&consistency=local");
    }

    @Test
    void aWatchLeavesAFrozenNodeForOneWhoseWatermarkHasMovedOn() throws IOException, InterruptedException {
        int frozenEvents = 500;
        ScriptedNode isolated =
                node(ok(advance(100) + "event: frozen\ndata: {\"watermark\": 100}\n\n".repeat(frozenEvents)));
        ScriptedNode frozenToo = node(count(100));
        ScriptedNode healthy = node(count(200), ok(advance(200)));
        TercetClient client = client(isolated.at("oslo"), frozenToo.at("oslo"), healthy.at("oslo"));
        try (Watch watch = client.watch(List.of(), 0)) {
            for (int seen = 0; watch.next().watermark() == 100; seen++) {
                assertThat(seen).as("events at the frozen node").isLessThan(frozenEvents);
                Thread.sleep(40);
            }
        }
        assertThat(healthy.requests.getLast().lastEventId()).isEqualTo("100");
        assertThat(frozenToo.targets()).noneMatch(target -> target.contains("watch"));
    }

    /** Their patience ends before the request's own timeout would. */
    @Test
    void aQuestionAWatchAndAChangeAllLeaveAPausedNodeInTime() throws Exception {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            URI url = URI.create("http://127.0.0.1:" + frozen.getLocalPort());
            Function<ScriptedNode, TercetClient> behindIt =
                    healthy -> client(new NodeClient(new Transport(null, null), url, "oslo"), healthy.at("oslo"))
                            .withPatience(Duration.ofMillis(8_900));
            List<Callable<Long>> calls = List.of(
                    () -> behindIt.apply(node(count(700))).count(Moment.LATEST).watermark(),
                    () -> behindIt.apply(node(SAVED)).erase(List.of(1L)).stamp(),
                    () -> {
                        try (Watch watch =
                                behindIt.apply(node(ok(advance(700)))).watch(List.of(), 0)) {
                            return watch.next().watermark();
                        }
                    });
            for (Future<Long> outcome : threads.invokeAll(calls)) {
                assertThat(outcome.get()).isEqualTo(700);
            }
        }
    }

    @Test
    void aChangeOfThePlanSaysWhatItHasSeen() throws IOException {
        ScriptedNode oslo = node(ok("{\"moves\": 0}"));
        TercetClient client = client(oslo.at("oslo"));
        client.retire("lagos");
        client.restore("lagos");
        client.replan(null);
        assertThat(oslo.targets()).hasSize(3).allMatch(target -> target.endsWith("?seen_version=4"));
    }

    @Test
    void soDoARevocationAndAChangeOfRetention() throws IOException {
        ScriptedNode oslo = node(ok("{\"tokens\": []}"));
        TercetClient client = client(oslo.at("oslo"));
        client.revoke("switch", false);
        client.setRetention(0, false);
        assertThat(oslo.targets())
                .contains(
                        "/v1/tokens/switch/revoke?unlisted=false&seen_version=4",
                        "/v1/retention?retention_s=0&confirm=false&seen_version=4");
    }

    @Test
    void aChangeWhoseNodeLosesItsQuorumIsInDoubt() throws IOException {
        Reply noQuorum = problem(ErrorCode.NO_QUORUM, null);
        Reply tokens = ok("{\"tokens\": []}");
        ScriptedNode madrid = node(tokens, ok("{}"));
        TercetClient cutMeanwhile = client(node(tokens, noQuorum).at("oslo"), madrid.at("madrid"));
        assertFails(() -> cutMeanwhile.setRetention(20, true), ErrorCode.IN_DOUBT);
        assertThat(madrid.requests).isEmpty();

        TercetClient cutBefore = client(node(noQuorum).at("oslo")).withPatience(Duration.ZERO);
        assertFails(() -> cutBefore.setRetention(20, true), ErrorCode.NO_QUORUM);
        assertFails(() -> cutBefore.erase(List.of(1L)), ErrorCode.NO_QUORUM);
        assertFails(() -> cutBefore.retire("lagos"), ErrorCode.IN_DOUBT);
    }

    @Test
    void aChangeIsInDoubtIfAndOnlyIfItWasSentAndGotNoAnswer() throws IOException {
        ScriptedNode oslo = node(new Reply(504, "<html>a proxy</html>"), problem(ErrorCode.UNAUTHENTICATED, null));
        assertFails(() -> client(oslo.at("oslo")).erase(List.of(1L)), ErrorCode.IN_DOUBT);
        assertFails(() -> client(oslo.at("oslo")).erase(List.of(1L)), ErrorCode.UNAUTHENTICATED);
        assertFails(() -> client(DEAD).withPatience(Duration.ZERO).erase(List.of(1L)), ErrorCode.NO_REPLY);
    }

    @Test
    void aWatchDoesNotShowTheStampThatItWasToResumeAfterAsAWatermark() throws IOException {
        ScriptedNode oslo = node(ok("event: frozen\ndata: {\"watermark\": 100}\n\n"));
        try (Watch watch = client(oslo.at("oslo")).watch(List.of(), 9_000)) {
            assertThat(watch.next().watermark()).isEqualTo(100);
        }
    }

    @Test
    void aProducerSplitsABatchThatTheLinksAreTooNarrowForUnlessItMayBeSaved() throws IOException {
        Reply narrow = new Reply(
                429,
                "{\"code\": \"buffers_full\", \"outcome\": \"refused\", \"detail\": \"" + Ingest.TOO_NARROW + "\"}");
        assertThat(batchesSaved(node(narrow, SAVED, SAVED))).isEqualTo(2);
        assertThat(batchesSaved(node(new Reply(504, "no reply"), narrow, SAVED)))
                .isEqualTo(1);
    }

    @Test
    void anErasureThatMayStillBeCarriedOutIsNotSentAgain() throws IOException {
        ScriptedNode healthy = node(SAVED);
        TercetClient client = client(node(new Reply(504, "no reply")).at("oslo"), healthy.at("oslo"));
        assertFails(() -> client.erase(List.of(1L)), ErrorCode.IN_DOUBT);
        assertThat(healthy.requests).isEmpty();
    }

    @Test
    void aWatchBeginsAtANodeWithAQuorumIfThereIsOne() throws IOException {
        ScriptedNode isolated = node(problem(ErrorCode.NO_QUORUM, null), ok(advance(100)));
        try (Watch watch =
                client(isolated.at("oslo"), node(ok(advance(900))).at("oslo")).watch(List.of(), 0)) {
            assertThat(watch.next().watermark()).isEqualTo(900);
        }
    }

    private static long batchesSaved(ScriptedNode node) {
        try (Producer producer =
                new Producer(client(node.at("oslo")), new Producer.Options(2, 1, Duration.ofDays(1)))) {
            producer.add(1, 2);
            producer.add(2, 3);
            return producer.flush().batches();
        }
    }

    private static Stream<Long> firstNumbers(byte[] packed) {
        ByteBuffer in = ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
        return IntStream.range(0, packed.length / 16).mapToObj(record -> in.getLong(16 * record));
    }

    private static void assertFails(ThrowingCallable call, ErrorCode code) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        TercetException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private static String advance(long watermark) {
        return "id: " + watermark + "\nevent: advance\ndata: {\"watermark\": " + watermark + "}\n\n";
    }

    private static Reply count(long watermark) {
        return ok("{\"watermark\": " + watermark + ", \"triangles\": 1, \"edges\": 3}");
    }

    private ScriptedNode node(Reply... replies) throws IOException {
        ScriptedNode node = new ScriptedNode(replies);
        nodes.add(node);
        return node;
    }

    private static TercetClient client(NodeClient... nodes) {
        return new TercetClient(List.of(nodes));
    }
}
