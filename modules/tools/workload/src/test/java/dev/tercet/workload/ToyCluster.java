package dev.tercet.workload;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tercet.api.Answers;
import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import dev.tercet.client.Transport;
import dev.tercet.model.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The HTTP API over a {@link NaiveGraph}. It refuses some batches, hangs up on some requests, and can be given a bug. */
final class ToyCluster implements AutoCloseable {
    enum Bug {
        NONE,
        LOSES_A_BATCH,
        SAVES_REFUSED_BATCHES,
        OVERCOUNTS_THE_GRAPH,
        REFUSES_EVERYTHING
    }

    /** How often it hangs up on each question of a census. The JDK's client hides the first time by asking again. */
    private static final int HANG_UPS = 2;

    private final HttpServer server;
    private final Bug bug;
    private final NaiveGraph graph = new NaiveGraph();
    private final Map<String, Long> stamps = new HashMap<>();
    private final Map<String, Integer> askings = new HashMap<>();
    private long clock = System.currentTimeMillis();
    private int posts;

    ToyCluster(Bug bug) throws IOException {
        this.bug = bug;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_000);
        server.createContext("/", exchange -> {
            try (exchange) {
                handle(exchange);
            }
        });
        server.start();
    }

    List<NodeClient> nodes(Spec spec) {
        Transport transport = new Transport(null, null);
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        return spec.sites().stream()
                .map(site -> new NodeClient(transport, url, site.name()))
                .toList();
    }

    /** What {@code tercet verify} asks through. */
    TercetClient client(Spec spec) {
        return new TercetClient(nodes(spec));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String query = exchange.getRequestURI().getQuery();
        clock = Math.max(clock, System.currentTimeMillis());
        if (query != null && query.contains("&at=") && askings.merge(query, 1, Integer::sum) <= HANG_UPS) {
            return;
        }
        switch (path) {
            case "/v1/edges" -> ingest(exchange, query);
            case "/v1/count" -> {
                Workload.Totals totals = graph.totals(Recount.GRAPH);
                reply(
                        exchange,
                        200,
                        new Answers.Count(
                                clock, totals.triangles() + (bug == Bug.OVERCOUNTS_THE_GRAPH ? 1 : 0), totals.edges()));
            }
            case "/v1/retention" -> reply(exchange, 403, Map.of("code", "forbidden"));
            case "/v1/status" ->
                reply(exchange, 200, Map.of("sites", List.of(), "nodes", List.of(), "links", List.of()));
            case "/v1/subscribers" -> {
                Stream<String> numbers =
                        Stream.of(query.replaceAll(".*numbers=([^&]*).*", "$1").split(","));
                reply(
                        exchange,
                        200,
                        new Answers.Subscribers(
                                clock, numbers.map(this::subscriber).toList()));
            }
            default -> {
                Answers.Subscriber row = subscriber(path.substring("/v1/subscribers/".length()));
                reply(
                        exchange,
                        200,
                        Map.of(
                                "watermark",
                                clock,
                                "subscriber",
                                row.subscriber(),
                                "triangles",
                                row.triangles(),
                                "contacts",
                                row.contacts()));
            }
        }
    }

    private void ingest(HttpExchange exchange, String id) throws IOException {
        ByteBuffer body =
                ByteBuffer.wrap(exchange.getRequestBody().readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
        long[] ends = new long[body.remaining() / Long.BYTES];
        body.asLongBuffer().get(ends);
        if (++posts % 4 == 0 || bug == Bug.REFUSES_EVERYTHING) {
            if (bug == Bug.SAVES_REFUSED_BATCHES) {
                clock++;
                graph.add(ends);
            }
            reply(exchange, 429, Map.of("code", "buffers_full", "outcome", "refused"));
            return;
        }
        if (!stamps.containsKey(id)) {
            stamps.put(id, ++clock);
            graph.add(bug == Bug.LOSES_A_BATCH && stamps.size() == 5 ? new long[0] : ends);
        }
        if (posts % 9 != 0) {
            reply(exchange, 200, Map.of("stamp", stamps.get(id), "records", ends.length / 2));
        }
    }

    private Answers.Subscriber subscriber(String number) {
        Workload.Totals totals = graph.totals(Long.parseLong(number));
        return new Answers.Subscriber(Long.parseLong(number), totals.triangles(), totals.edges(), 0);
    }

    private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
        byte[] json = Json.write(body);
        exchange.sendResponseHeaders(status, json.length);
        exchange.getResponseBody().write(json);
    }
}
