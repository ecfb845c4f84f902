package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.client.TercetClient;
import dev.tercet.http.TokenIssuer;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Goes through every route of openapi.json on the least heap that a node may have. Each is asked at its stated limits, as
 * often at once as one token may. A request may be refused, but no node may end.
 */
class LeastHeapTest {
    private static final int AT_ONCE = 16;

    /** It knows every busy number, each of which has more contacts than one stretch of a row holds. */
    private static final long SUSPECT = 47_700_000_001L;

    private static final long FIRST_BUSY = 47_800_000_000L;
    private static final int BUSY = 500;
    private static final int CUSTOMERS = 4_200;

    /** The largest clique whose links are listed, and whose members' triangles are dated. */
    private static final int CLIQUE = 632;

    private static final long FIRST_MEMBER = 47_600_000_000L;
    private static final long FIRST_LISTED = 47_500_000_000L;

    /** So many of the longest entries fit into one body. */
    private static final int LISTED_AT_ONCE = 2_500;

    /** What is asked besides the largest value of each parameter. */
    private static final Map<String, List<String>> VARIANTS = Map.of(
            "/v1/near",
            List.of(
                    "numbers=" + SUSPECT + "&max_contacts=100",
                    "numbers=" + SUSPECT + "&max_contacts=" + Integer.MAX_VALUE,
                    "numbers=" + numbers(FIRST_MEMBER, 40)),
            "/v1/surges",
            List.of("window_s=900&max_contacts=1"),
            "/v1/export/edges",
            List.of("dates=true"));

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private String node;
    private String token;

    @Test
    void noRouteEndsANode(@TempDir Path folder) throws Exception {
        Path directory = folder.resolve("cluster");
        Path topology = Files.write(folder.resolve("topology.json"), Json.write(Clique.threeSites()));
        String heap = "-Xmx" + Topology.heapOptionMb(Topology.LEAST_HEAP_MB) + "m";
        try (http) {
            Program.tercet(
                            folder,
                            Map.of("TERCET_JAVA_OPTS", heap),
                            "cluster",
                            "up",
                            directory,
                            "--topology",
                            topology,
                            "--nodes-per-site=1",
                            "--parts=2",
                            "--memory-mb=256",
                            "--jvm-warm-up=0")
                    .exitsWith(0);
            LocalCluster cluster = LocalCluster.open(directory);
            node = cluster.describe().node("oslo-1").url().toString();
            token = TokenIssuer.load(directory.resolve("secrets"))
                    .issue("ops", Role.OPERATOR)
                    .token();
            long stamp = fill(cluster.client().withPatience(Duration.ofMinutes(3)));

            askEveryRoute(Json.MAPPER.readTree(
                    URI.create(node + "/openapi.json").toURL().openStream()));

            for (var each : cluster.describe().nodes()) {
                assertThat(Files.readString(directory.resolve("logs/" + each.name() + ".log")))
                        .doesNotContain("OutOfMemoryError");
            }
            assertThat(send("GET", "/v1/count?timeout_ms=120000&min_watermark=" + stamp, new byte[0]))
                    .isEqualTo(200);
        } finally {
            if (LocalCluster.exists(directory)) {
                LocalCluster.open(directory).down();
            }
        }
    }

    private long fill(TercetClient client) throws Exception {
        List<Edges> batches = new ArrayList<>();
        for (int busy = 0; busy < BUSY; busy++) {
            if (busy % 25 == 0) {
                batches.add(new Edges(0));
            }
            batches.getLast().add(SUSPECT, FIRST_BUSY + busy);
            for (int customer = 0; customer < CUSTOMERS; customer++) {
                batches.getLast().add(FIRST_BUSY + busy, 47_900_000_000L + (busy * 601L + customer * 71L) % 300_007);
            }
        }
        for (int member = 0; member < CLIQUE; member++) {
            if (member % 40 == 0) {
                batches.add(new Edges(0));
            }
            for (int other = 0; other < member; other++) {
                batches.getLast().add(FIRST_MEMBER + member, FIRST_MEMBER + other);
            }
        }
        long stamp = 0;
        for (int sequence = 0; sequence < batches.size(); sequence++) {
            stamp = client.save("graph", sequence, batches.get(sequence)).stamp();
        }
        client.count(Moment.atLeast(stamp));
        for (int first = 0; first < Alerts.MAX_LISTED; first += LISTED_AT_ONCE) {
            assertThat(send("POST", "/v1/lists/watch", list(first))).isEqualTo(200);
        }
        return stamp;
    }

    private void askEveryRoute(JsonNode document) throws Exception {
        for (var path : document.get("paths").properties()) {
            for (var operation : path.getValue().properties()) {
                String method = operation.getKey().toUpperCase(Locale.ROOT);
                List<JsonNode> parameters = operation
                        .getValue()
                        .path("parameters")
                        .valueStream()
                        .map(given -> given.has("$ref")
                                ? document.at(given.get("$ref").asText().substring(1))
                                : given)
                        .toList();
                List<String> variants = new ArrayList<>(List.of(""));
                variants.addAll(VARIANTS.getOrDefault(path.getKey(), List.of()));
                for (String variant : variants) {
                    String target = target(method, path.getKey(), parameters, variant);
                    for (byte[] body :
                            bodies(path.getKey(), operation.getValue().has("requestBody"))) {
                        List<Integer> statuses = atOnce(() -> send(method, target, body));
                        assertThat(statuses).as("%s %s", method, path.getKey()).doesNotContain(500);
                        if (method.equals("GET")) {
                            assertThat(statuses).as("%s is legal", target).doesNotContain(400, 401, 413, 414);
                        }
                    }
                }
            }
        }
    }

    /** A change names numbers and sites that are not there, so that the later routes find the same cluster. */
    private static String target(String method, String template, List<JsonNode> parameters, String variant) {
        long first = method.equals("GET") ? FIRST_MEMBER : FIRST_LISTED;
        StringJoiner query = new StringJoiner("&", "?", "");
        for (JsonNode parameter : parameters) {
            String name = parameter.get("name").asText();
            JsonNode most = parameter.at("/schema/maximum");
            if (!parameter.get("in").asText().equals("query") || variant.contains(name + "=")) {
                continue;
            }
            if (name.equals("numbers")) {
                query.add("numbers=" + numbers(first, Answers.MAX_SUBSCRIBERS));
            } else if (name.equals("limit")) {
                query.add("limit=" + most.asLong(Answers.MAX_LIMIT));
            } else if (List.of("days", "points", "window_s").contains(name)) {
                query.add(name + "=" + most.asLong(Answers.MAX_WINDOW_S));
            } else if (parameter.path("required").asBoolean()) {
                query.add(name + "=" + (name.equals("text") ? Long.toString(first) : "0"));
            }
        }
        String site = method.equals("GET") ? "oslo" : "nowhere";
        return template.replace("{number}", Long.toString(first))
                        .replace("{site}", site)
                        .replace("{page}", "0")
                        .replaceAll("\\{\\w+}", "1")
                + query.add(variant);
    }

    /** Nested arrays make the largest tree of a text. These are just within each of the limits on bodies. */
    private static List<byte[]> bodies(String template, boolean takesOne) {
        if (!takesOne) {
            return List.of(new byte[0]);
        } else if (template.equals("/v1/edges")) {
            ByteBuffer records = ByteBuffer.allocate(16 * Ingest.MAX_RECORDS).order(ByteOrder.LITTLE_ENDIAN);
            for (long customer = 0; records.hasRemaining(); customer += 2) {
                records.putLong(34_600_000_000L + customer).putLong(34_600_000_001L + customer);
            }
            return List.of(records.array());
        }
        List<byte[]> bodies = new ArrayList<>();
        for (int bytes : List.of(16 << 10, 96 << 10, 1 << 20, 3 << 20)) {
            String nests = String.join(",", Collections.nCopies(bytes / 102, "[".repeat(50) + "]".repeat(50)));
            bodies.add(("{\"numbers\":[" + nests + "]}").getBytes(StandardCharsets.UTF_8));
        }
        // As a table, these have the most fields for their length.
        bodies.add("A,".repeat(500_000).getBytes(StandardCharsets.UTF_8));
        bodies.add(("A,".repeat(10_000) + "\n").repeat(50).getBytes(StandardCharsets.UTF_8));
        if (template.matches("/v1/lists/\\w+")) {
            bodies.add(list(0));
        }
        return bodies;
    }

    private static byte[] list(int first) {
        return Json.write(Map.of(
                "numbers",
                LongStream.range(first, first + LISTED_AT_ONCE)
                        .mapToObj(i -> Map.of("subscriber", FIRST_LISTED + i, "note", "€".repeat(200)))
                        .toList()));
    }

    private static String numbers(long first, int count) {
        return LongStream.range(first, first + count).mapToObj(Long::toString).collect(Collectors.joining(","));
    }

    private static List<Integer> atOnce(Callable<Integer> request) throws Exception {
        List<Integer> statuses = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
            for (Future<Integer> reply : threads.invokeAll(Collections.nCopies(AT_ONCE, request))) {
                statuses.add(reply.get());
            }
        }
        return statuses;
    }

    /** Fails if the node does not reply. Of a stream of events it reads only the head. */
    private int send(String method, String target, byte[] body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node + target))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .header("Authorization", "Bearer " + token)
                .header(
                        "Content-Type",
                        target.startsWith("/v1/edges") ? "application/octet-stream" : "application/json")
                .timeout(Duration.ofMinutes(3))
                .build();
        HttpResponse<InputStream> reply = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream text = reply.body()) {
            if (!reply.headers().allValues("Content-Type").contains("text/event-stream")) {
                text.transferTo(OutputStream.nullOutputStream());
            }
        }
        return reply.statusCode();
    }
}
