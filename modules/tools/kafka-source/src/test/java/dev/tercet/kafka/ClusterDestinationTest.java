package dev.tercet.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tercet.client.TercetClient;
import dev.tercet.fakes.KnownBug;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Against a stand-in for a node, which takes one record at a time, and whose T moves when it is asked for. */
class ClusterDestinationTest {
    private final List<String> saved = new CopyOnWriteArrayList<>();
    private final AtomicLong watermark = new AtomicLong();

    private final Set<String> receipts = ConcurrentHashMap.newKeySet();
    private volatile boolean losesNextReply;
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
        newSource().save(Edges.wrap(1, 2, 3, 4, 5, 6), _ -> {});
        assertThat(saved).containsExactly("1,2 at T = 0", "3,4 at T = 2", "5,6 at T = 4");
    }

    @Test
    void aRetryIsNotSavedAsASecondBatch() {
        losesNextReply = true;
        newSource().save(Edges.wrap(1, 2), _ -> {});
        assertThat(saved).hasSize(1);
    }

    @Test
    @KnownBug(page = "kafka-replay-undoes-an-erasure", failsWith = "copies that were saved")
    void aReplayAfterACrashIsNotSavedAsASecondBatch() {
        newSource().save(Edges.wrap(1, 2), _ -> {});
        newSource().save(Edges.wrap(1, 2), _ -> {});
        assertThat(saved).as("the copies that were saved").hasSize(1);
    }

    private Destination newSource() {
        URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        return new ClusterDestination(TercetClient.of(List.of(url), null, null));
    }

    private void serve(HttpExchange exchange) throws IOException {
        ByteBuffer body =
                ByteBuffer.wrap(exchange.getRequestBody().readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
        if (exchange.getRequestMethod().equals("GET")) {
            reply(exchange, 200, "{'state': 'fresh', 'watermark': " + watermark.incrementAndGet() + "}");
        } else if (body.remaining() > 2 * Long.BYTES) {
            reply(exchange, 413, "{'code': 'too_large', 'outcome': 'refused'}");
        } else {
            String name = exchange.getRequestURI().getQuery();
            if (name == null || receipts.add(name)) {
                saved.add(body.getLong() + "," + body.getLong() + " at T = " + watermark);
            }
            int status = losesNextReply ? 504 : 200;
            losesNextReply = false;
            reply(exchange, status, "{'stamp': " + (watermark.get() + 2) + "}");
        }
    }

    private static void reply(HttpExchange exchange, int status, String json) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        }
    }
}
