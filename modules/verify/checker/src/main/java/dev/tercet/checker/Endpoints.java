package dev.tercet.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The nodes in a cluster.json, and single HTTP requests to them. */
final class Endpoints implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    private static final long BACKOFF_MS = 2_000;

    record Node(String name, String site, String url) {}

    private final Path file;
    private final String token;
    private final HttpClient http;

    /** Batches get an HTTP client of their own, so that questions do not wait behind megabytes on its one thread. */
    private final HttpClient batchHttp;

    private final Map<String, Long> backoffUntil = new ConcurrentHashMap<>();
    private volatile List<Node> nodes;

    Endpoints(Path file) throws IOException {
        this.file = file;
        JsonNode described = History.JSON.readTree(file.toFile());
        token = described.path("token").asText();
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .executor(Executors.newVirtualThreadPerTaskExecutor());
        if (described.hasNonNull("ca")) {
            builder.sslContext(trusting(file.resolveSibling(described.get("ca").asText())));
        }
        http = builder.build();
        batchHttp = builder.build();
        refresh();
    }

    private static SSLContext trusting(Path authority) throws IOException {
        try (InputStream in = Files.newInputStream(authority)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use " + authority, e);
        }
    }

    /** Picks up nodes that have been added. */
    void refresh() throws IOException {
        nodes = History.JSON
                .readTree(file.toFile())
                .path("nodes")
                .valueStream()
                .filter(node -> node.hasNonNull("url"))
                .map(node -> new Node(
                        node.path("name").asText(),
                        node.path("site").asText(),
                        node.path("url").asText()))
                .toList();
    }

    List<String> sites() {
        return nodes.stream().map(Node::site).distinct().sorted().toList();
    }

    /** Mostly avoids nodes that have just failed, but not always: a node's first replies on its return matter most. */
    Node pick(String site) {
        List<Node> all = nodes.stream().filter(node -> node.site().equals(site)).toList();
        long now = System.currentTimeMillis();
        List<Node> sound = all.stream()
                .filter(node -> backoffUntil.getOrDefault(node.name(), 0L) < now)
                .toList();
        return anyOf(sound.isEmpty() || ThreadLocalRandom.current().nextInt(10) == 0 ? all : sound);
    }

    Node pickAnywhere() {
        return pick(anyOf(sites()));
    }

    private static <T> T anyOf(List<T> list) {
        return list.get(ThreadLocalRandom.current().nextInt(list.size()));
    }

    Reply get(Node node, String path) throws InterruptedException {
        return exchange(node, request(node, path).build());
    }

    Reply post(Node node, String path, String type, byte[] body) throws InterruptedException {
        return exchange(
                node,
                request(node, path)
                        .header("Content-Type", type)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build());
    }

    Reply patch(Node node, String path, byte[] json) throws InterruptedException {
        return exchange(
                node,
                request(node, path)
                        .header("Content-Type", Format.JSON.type)
                        .method("PATCH", HttpRequest.BodyPublishers.ofByteArray(json))
                        .build());
    }

    Reply delete(Node node, String path) throws InterruptedException {
        return exchange(node, request(node, path).DELETE().build());
    }

    HttpResponse<InputStream> stream(Node node, String path, long lastEventId)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = request(node, path).timeout(TIMEOUT);
        if (lastEventId > 0) {
            request.header("Last-Event-ID", Long.toString(lastEventId));
        }
        return http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    }

    private HttpRequest.Builder request(Node node, String path) {
        return HttpRequest.newBuilder(URI.create(node.url() + path)).header("Authorization", "Bearer " + token);
    }

    private Reply exchange(Node node, HttpRequest request) throws InterruptedException {
        long sent = System.currentTimeMillis();
        HttpClient client = request.bodyPublisher().isPresent() ? batchHttp : http;
        var pending = client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
        try {
            HttpResponse<String> response = pending.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            String retryAfter = response.headers().firstValue("Retry-After").orElse(null);
            return reply(node, sent, response.statusCode(), retryAfter, response.body());
        } catch (ExecutionException | TimeoutException e) {
            backoffUntil.put(node.name(), System.currentTimeMillis() + BACKOFF_MS);
            int status = e.getCause() instanceof ConnectException ? Reply.NOT_SENT : Reply.NO_REPLY;
            return reply(node, sent, status, null, e.toString());
        } finally {
            pending.cancel(true);
        }
    }

    static Reply reply(Node node, long sent, int status, @Nullable String retryAfter, String body) {
        return new Reply(node.name(), node.site(), sent, System.currentTimeMillis(), status, retryAfter, body);
    }

    @Override
    public void close() {
        http.shutdownNow();
        batchHttp.shutdownNow();
    }
}
