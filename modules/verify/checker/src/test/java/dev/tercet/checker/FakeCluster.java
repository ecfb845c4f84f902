package dev.tercet.checker;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three sites in one object. It ingests, counts and looks batches up, and keeps every promise except for its bug. */
final class FakeCluster implements AutoCloseable {
    static final String WEAK_SITE = "c";

    private static final List<String> SITES = List.of("a", "b", WEAK_SITE);

    private record Saved(String site, long stamp, List<Long> numbers) {}

    private record Response(int status, Map<String, Object> body) {}

    private final Bug bug;
    private final HttpServer server;
    private final Map<String, Saved> saved = new HashMap<>();
    private final Random random = new Random(1);
    /** The graph's size at each stamp, as {triangles, edges}. */
    private final NavigableMap<Long, long[]> totals = new TreeMap<>(Map.of(0L, new long[2]));

    private final Map<Long, Set<Long>> contacts = new HashMap<>();
    private long frozenAt;
    private boolean cut;

    /** @param bug null for none */
    FakeCluster(Bug bug, Path clusterFile) throws IOException {
        this.bug = bug;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
        server.createContext("/", this::serve);
        server.start();
        String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
        var nodes = SITES.stream().map(site -> Map.of("name", site + "-1", "site", site, "url", url + site));
        History.JSON.writeValue(clusterFile.toFile(), Map.of("token", "any", "nodes", nodes.toList()));
    }

    synchronized void cutWeakSite() {
        cut = true;
        frozenAt = bug == Bug.WATERMARK_ADVANCED_BY_TIMEOUT ? 0 : watermark();
    }

    /** The weak site comes back without its disks, and replays from its partner's. */
    synchronized void heal() {
        cut = false;
        frozenAt = bug == Bug.WATERMARK_NEVER_THAWS ? frozenAt : 0;
        if (bug == Bug.DOUBLE_COUNT_ON_REPLAY) {
            totals.put(now(), new long[] {
                totals.lastEntry().getValue()[0] + 1, totals.lastEntry().getValue()[1]
            });
        } else if (bug == Bug.ACKNOWLEDGES_AFTER_ONE_COPY) {
            contacts.clear();
            totals.tailMap(0L, false).clear();
            saved.values().stream()
                    .filter(batch -> !batch.site().equals(WEAK_SITE))
                    .sorted(Comparator.comparingLong(Saved::stamp))
                    .forEach(this::count);
        }
    }

    private long now() {
        return System.currentTimeMillis() + (bug == Bug.CLOCK_RUNS_AHEAD ? 60_000 : 0);
    }

    private long watermark() {
        return frozenAt > 0 ? frozenAt : now() - (bug == Bug.WATERMARK_LAGS ? 16_000 : 100);
    }

    private void serve(HttpExchange exchange) throws IOException {
        List<String> path = List.of(exchange.getRequestURI().getPath().split("/"));
        Map<String, String> query = Stream.ofNullable(exchange.getRequestURI().getQuery())
                .flatMap(text -> Stream.of(text.split("&")))
                .collect(Collectors.toMap(pair -> pair.split("=")[0], pair -> pair.split("=")[1]));
        Response response = respond(path, query, numbersIn(exchange));
        if (bug != Bug.NO_RETRY_AFTER) {
            exchange.getResponseHeaders().add("Retry-After", "1");
        }
        byte[] body = History.JSON.writeValueAsBytes(response.body());
        exchange.sendResponseHeaders(response.status(), body.length);
        try (exchange) {
            exchange.getResponseBody().write(body);
        }
    }

    private static List<Long> numbersIn(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        if (Format.BINARY.type.equals(exchange.getRequestHeaders().getFirst("Content-Type"))) {
            var numbers = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
            return IntStream.range(0, numbers.limit()).mapToObj(numbers::get).toList();
        }
        return Stream.of(new String(body, StandardCharsets.US_ASCII).split("\\D+"))
                .filter(digits -> !digits.isEmpty())
                .map(Long::valueOf)
                .toList();
    }

    private synchronized Response respond(List<String> path, Map<String, String> query, List<Long> numbers) {
        String site = path.get(1);
        if (bug == Bug.A_SITE_NEVER_SERVES && site.equals("a")) {
            return error(503, "refused");
        }
        if (bug == Bug.A_LANE_NEVER_SERVES && query.getOrDefault("sequence", "").matches(".*[02468]")) {
            return error(503, "refused");
        }
        return switch (path.get(3)) {
            case "edges" -> save(site, site + query.get("sequence"), numbers);
            case "batches" -> lookUp(path.get(4) + path.get(6));
            case "count" -> answer(site, query);
            default -> error(503, "");
        };
    }

    private Response save(String site, String key, List<Long> numbers) {
        if (numbers.stream().anyMatch(number -> number < 1 || number > Traffic.LARGEST_NUMBER)) {
            return error(400, "refused");
        }
        Saved batch = new Saved(site, now(), numbers);
        if (cut && site.equals(WEAK_SITE) && bug != Bug.ACKNOWLEDGES_WHILE_ALONE) {
            if (bug == Bug.REFUSED_BATCH_COUNTED) {
                count(batch);
            }
            return error(503, "refused");
        }
        Saved before = saved.putIfAbsent(key, batch);
        if (before == null) {
            count(batch);
        } else if (!before.numbers().equals(numbers)) {
            return error(409, "refused");
        } else if (bug != Bug.RESEND_STAMPED_AGAIN) {
            batch = before;
        }
        return random.nextInt(20) == 0
                ? error(503, "unknown")
                : new Response(200, Map.of("stamp", batch.stamp(), "records", numbers.size() / 2));
    }

    private void count(Saved batch) {
        long[] total = totals.lastEntry().getValue().clone();
        for (int i = 0; i < batch.numbers().size(); i += 2) {
            long a = batch.numbers().get(i);
            long b = batch.numbers().get(i + 1);
            if (a != b && contactsOf(a).add(b)) {
                total[0] +=
                        contactsOf(a).stream().filter(contactsOf(b)::contains).count();
                total[1]++;
                contactsOf(b).add(a);
            }
        }
        totals.put(batch.stamp(), total);
    }

    private Set<Long> contactsOf(long number) {
        return contacts.computeIfAbsent(number, _ -> new HashSet<>());
    }

    private Response lookUp(String key) {
        return saved.containsKey(key) && bug != Bug.LOOK_UP_FORGETS
                ? new Response(200, Map.of("stamp", saved.get(key).stamp()))
                : error(404, "");
    }

    private Response answer(String site, Map<String, String> query) {
        if (bug == Bug.COUNT_CALLED_TOO_COSTLY && random.nextInt(4) == 0) {
            return new Response(429, Map.of("code", "too_costly"));
        }
        long watermark = watermark();
        if (query.containsKey("consistency")
                ? bug == Bug.LOCAL_WATERMARK_WAVERS && random.nextBoolean()
                : bug == Bug.WATERMARK_FROM_A_LAGGING_NODE && site.equals("b")) {
            watermark -= 3_000;
        }
        if (bug != Bug.IGNORES_THE_MOMENT) {
            if (watermark < Long.parseLong(query.getOrDefault("min_watermark", "0"))) {
                return error(503, "");
            }
            watermark = Long.parseLong(query.getOrDefault("at", Long.toString(watermark)));
        }
        long[] total = totals.floorEntry(watermark).getValue();
        return new Response(200, Map.of("watermark", watermark, "triangles", total[0], "edges", total[1]));
    }

    private static Response error(int status, String outcome) {
        return new Response(status, Map.of("code", "status_" + status, "outcome", outcome));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
