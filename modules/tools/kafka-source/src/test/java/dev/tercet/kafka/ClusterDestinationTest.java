package dev.tercet.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tercet.api.Ingest;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a stand-in for a node, which takes one record at a time, and whose T moves when it is asked for. */
class ClusterDestinationTest {
    private final List<String> saved = new CopyOnWriteArrayList<>();
    private final List<String> reports = new CopyOnWriteArrayList<>();
    private final AtomicLong watermark = new AtomicLong();

    private final Map<String, ByteBuffer> receipts = new ConcurrentHashMap<>();
    private final Map<String, Long> stamps = new ConcurrentHashMap<>();
    private final Slice slice = new Slice("kafka-1", 7, 3, System.currentTimeMillis());
    private volatile int mostRecords = 1;
    private volatile boolean losesNextReply;
    private volatile boolean isLinkNarrow;
    private volatile boolean hasForgotten;
    private volatile boolean isOperator;
    private HttpServer node;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::serve);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void aBatchThatIsTooCostlyIsSentInPiecesEachAfterTheOneBeforeIsCounted() {
        newSource().save(slice, batch(1, 2, 3, 4, 5, 6), _ -> {});
        assertThat(saved).containsExactly("1,2 at T = 0", "3,4 at T = 2", "5,6 at T = 4");
    }

    @Test
    @Timeout(20)
    void soIsOneThatTheLinksAreTooNarrowFor() {
        isLinkNarrow = true;
        newSource().save(slice, batch(1, 2, 3, 4, 5, 6), _ -> {});
        assertThat(saved).hasSize(3);
    }

    @Test
    void aRetryIsNotSavedAsASecondBatch() {
        losesNextReply = true;
        newSource().save(slice, batch(1, 2), _ -> {});
        assertThat(saved).hasSize(1);
    }

    @Test
    void aReplayAfterACrashIsNotSavedAsASecondBatch() {
        newSource().save(slice, batch(1, 2), _ -> {});
        newSource().save(slice, batch(1, 2), _ -> {});
        assertThat(saved).as("the copies that were saved").hasSize(1);
    }

    @Test
    void aBatchThatWentInPiecesIsNotSavedWholeByAReplay() {
        newSource().save(slice, batch(1, 2, 3, 4), _ -> {});
        mostRecords = 2;
        newSource().save(slice, batch(1, 2, 3, 4), _ -> {});
        assertThat(saved).hasSize(2);
    }

    @Test
    void aReplayThatIsReadDifferentlyIsNotDropped() {
        newSource().save(slice, batch(1, 2), _ -> {});
        newSource().save(slice, batch(3, 4), _ -> {});
        assertThat(saved).hasSize(2);
    }

    @Test
    void aReplayThatTheClusterCanNoLongerRecogniseIsSaved() {
        hasForgotten = true;
        newSource().save(new Slice("kafka-1", 7, 3, 0), batch(1, 2), _ -> {});
        assertThat(saved).hasSize(1);
    }

    @Test
    void anErasureSinceTheMessagesWereWrittenIsNamedToAnOperatorAndStopsAnyOtherSource() {
        assertThat(newSource().erasedAmong(() -> List.of(1L, 2L), 901)).isEmpty();
        assertThatThrownBy(() -> newSource().erasedAmong(() -> List.of(1L, 2L), 900))
                .hasMessageContaining("operator's token");
        isOperator = true;
        assertThat(newSource().erasedAmong(() -> List.of(1L, 2L), 900)).isEqualTo(Map.of(2L, 900L));
    }

    @Test
    void aForgottenReplayThatWasAcknowledgedIsSkipped() {
        hasForgotten = true;
        Slice old = new Slice("kafka-1", 7, 3, 0).acknowledged(2);
        assertThat(newSource().save(old, batch(1, 2), _ -> {}).confirmed()).isCompleted();
        assertThat(saved).isEmpty();
    }

    @Test
    @Timeout(60)
    void aBatchThatTheSiteHasLostIsSavedAgainAndReportedBeforeItIsConfirmed() {
        mostRecords = 2;
        Destination source = newSource();
        Destination.Saved first = source.save(slice, batch(1, 2, 3, 4), _ -> {});
        putDisksBack();
        mostRecords = 1;
        source.confirmNow();
        first.confirmed().join();
        assertThat(saved).hasSize(2);
        assertThat(reports).singleElement().asString().contains("lost 2 records");
    }

    @Test
    void aReplayReportsOnlyWhatTheSiteHadLost() {
        long stamp = newSource().save(slice, batch(1, 2), _ -> {}).stamp();
        newSource().save(slice.acknowledged(stamp), batch(1, 2), _ -> {});
        assertThat(reports).isEmpty();
        putDisksBack();
        newSource().save(slice.acknowledged(stamp), batch(1, 2), _ -> {});
        assertThat(saved).hasSize(1);
        assertThat(reports).first().asString().contains("saved again");
    }

    @Test
    void aBundleIsOneBatchAndAReplayOfPartOfItSavesNothing() {
        mostRecords = 3;
        long stamp = newSource().saveBundle(shares(1, 2, 3), true, _ -> {}).stamp();
        assertThat(newSource().saveBundle(shares(2), false, _ -> {}).stamp()).isEqualTo(stamp);
        assertThat(receipts).hasSize(1);
    }

    @Test
    void aDatedBundleIsOneBatchForEachMinuteHoweverManySlicesItHas() {
        mostRecords = 3;
        List<Destination.Share> dated = shares(1, 2, 3).stream()
                .map(share -> new Destination.Share(
                        share.slice(),
                        List.of(
                                new Destination.Batch(0, share.records(), 60_000),
                                new Destination.Batch(1, Edges.wrap(8, 9), 120_000))))
                .toList();
        long stamp = newSource().saveBundle(dated, true, _ -> {}).stamp();
        assertThat(newSource().saveBundle(dated.subList(1, 2), false, _ -> {}).stamp())
                .isEqualTo(stamp);
        assertThat(receipts.values())
                .map(body -> body.remaining() / (2 * Long.BYTES))
                .containsExactly(3, 3);
    }

    @Test
    void aBundleThatAReplayHasOvertakenGoesSliceBySliceAndEachOnce() {
        mostRecords = 3;
        newSource().saveBundle(shares(2), false, _ -> {});
        newSource().saveBundle(shares(1, 2, 3), true, _ -> {});
        assertThat(firstRecords()).containsExactlyInAnyOrder("1,9", "2,9", "3,9");
    }

    @Test
    void soDoesOneThatIsTooCostly() {
        newSource().saveBundle(shares(1, 2, 3), true, _ -> {});
        mostRecords = 3;
        newSource().saveBundle(shares(1, 2, 3), true, _ -> {});
        newSource().saveBundle(shares(3), false, _ -> {});
        assertThat(firstRecords()).containsExactlyInAnyOrder("1,9", "2,9", "3,9");
    }

    @Test
    @Timeout(60)
    void eachReplayedPartOfABundleThatIsThenLostIsSavedAgain() {
        mostRecords = 3;
        newSource().saveBundle(shares(1, 2, 3), true, _ -> {});
        Destination next = newSource();
        Destination.Saved parts = Destination.Saved.all(
                List.of(next.saveBundle(shares(1), false, _ -> {}), next.saveBundle(shares(2, 3), false, _ -> {})));
        putDisksBack();
        next.confirmNow();
        parts.confirmed().join();
        assertThat(firstRecords()).containsExactlyInAnyOrder("1,9", "2,9", "3,9");
    }

    private static Destination.Batch batch(long... ends) {
        return new Destination.Batch(0, Edges.wrap(ends), Ingest.ANY_TIME);
    }

    private List<Destination.Share> shares(int... places) {
        return IntStream.of(places)
                .mapToObj(place -> new Destination.Share(
                        new Slice("kafka-1", 7 + place, 1, slice.cutMillis(), place, 0), List.of(batch(place, 9))))
                .toList();
    }

    private List<String> firstRecords() {
        return saved.stream().map(batch -> batch.substring(0, 3)).toList();
    }

    private void putDisksBack() {
        receipts.clear();
        stamps.clear();
        saved.clear();
        watermark.addAndGet(100);
    }

    private Destination newSource() {
        URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        return new ClusterDestination(TercetClient.of(List.of(url), null, null), reports::add);
    }

    private void serve(HttpExchange exchange) throws IOException {
        ByteBuffer body =
                ByteBuffer.wrap(exchange.getRequestBody().readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
        String name = String.valueOf(exchange.getRequestURI().getQuery()).replaceFirst("&(called_at|not_after)=.*", "");
        String[] path = exchange.getRequestURI().getPath().split("/", -1);
        if (path[2].equals("erasures")) {
            boolean hasNumbers = name.matches("numbers=\\d.*");
            if (hasNumbers && !isOperator) {
                reply(exchange, 403, "{'code': 'forbidden'}");
            } else if (name.contains("cursor=1")) {
                reply(exchange, 200, "{'last': 900, 'erased': {" + (hasNumbers ? "'2': 900" : "") + "}}");
            } else {
                reply(exchange, 200, "{'last': 100, 'erased': {}, 'next': '1'}");
            }
        } else if (path[2].equals("batches")) {
            Long stamp = stamps.get("producer=" + path[4] + "&sequence=" + path[5]);
            if (hasForgotten) {
                reply(exchange, 410, "{'code': 'history_gone'}");
            } else if (stamp == null) {
                reply(exchange, 404, "{'code': 'not_found', 'through': 1}");
            } else {
                reply(exchange, 200, "{'stamp': " + stamp + "}");
            }
        } else if (exchange.getRequestMethod().equals("GET")) {
            reply(
                    exchange,
                    200,
                    "{'site': 'oslo', 'state': 'fresh', 'watermark': " + watermark.incrementAndGet() + "}");
        } else if (!receipts.getOrDefault(name, body).equals(body)) {
            reply(exchange, 409, "{'code': 'conflict', 'outcome': 'refused'}");
        } else if (isLinkNarrow && body.remaining() > mostRecords * 2 * Long.BYTES) {
            String detail = "the link to b-1 is too narrow for this batch just now; send at most 1 records in one";
            reply(exchange, 429, "{'code': 'buffers_full', 'outcome': 'refused', 'detail': '" + detail + "'}");
        } else if (body.remaining() > mostRecords * 2 * Long.BYTES) {
            reply(exchange, 413, "{'code': 'too_large', 'outcome': 'refused'}");
        } else {
            if (receipts.putIfAbsent(name, body) == null && body.hasRemaining()) {
                saved.add(body.getLong(0) + "," + body.getLong(Long.BYTES) + " at T = " + watermark);
            }
            int status = losesNextReply ? 504 : 200;
            losesNextReply = false;
            long stamp = stamps.computeIfAbsent(name, _ -> watermark.get() + 2);
            reply(exchange, status, "{'stamp': " + stamp + ", 'records': " + body.remaining() / (2 * Long.BYTES) + "}");
        }
    }

    private static void reply(HttpExchange exchange, int status, String json) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        }
    }
}
