package dev.tercet.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** An HTTP server that gives prepared replies in order, repeats the last, and remembers what it was asked. */
final class ScriptedNode implements AutoCloseable {
    /** @param headers names and values in turn */
    record Reply(int status, String body, String... headers) {
        static Reply ok(String body) {
            return new Reply(200, body);
        }

        static Reply problem(ErrorCode code, String outcome, String... headers) {
            return new Reply(
                    code.httpStatus(),
                    new String(
                            Json.write(new Problem(code.id(), "because of " + code, outcome, null, null)),
                            StandardCharsets.UTF_8),
                    headers);
        }
    }

    record Request(String target, String lastEventId, byte[] body, long nanos) {}

    final List<Request> requests = new CopyOnWriteArrayList<>();
    /** The reply to every probe. Probes are not among the requests. */
    volatile String livez = "{\"live\": true}";

    /** Runs when a request has arrived, before its reply. */
    volatile Runnable onRequest = () -> {};

    private final HttpServer server;
    private final List<Reply> replies;

    ScriptedNode(Reply... replies) throws IOException {
        this.replies = List.of(replies);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::serve);
        server.createContext("/livez", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(livez.getBytes(StandardCharsets.UTF_8));
            }
        });
        server.createContext("/v1/cluster", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"name\": \"c\", \"version\": 4}".getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = replies.get(Math.min(requests.size(), replies.size() - 1));
            requests.add(new Request(
                    exchange.getRequestURI().toString(),
                    exchange.getRequestHeaders().getFirst("Last-Event-ID"),
                    exchange.getRequestBody().readAllBytes(),
                    System.nanoTime()));
            onRequest.run();
            for (int i = 0; i < reply.headers.length; i += 2) {
                exchange.getResponseHeaders().add(reply.headers[i], reply.headers[i + 1]);
            }
            exchange.sendResponseHeaders(reply.status, 0);
            exchange.getResponseBody().write(reply.body.getBytes(StandardCharsets.UTF_8));
        }
    }

    List<String> targets() {
        return requests.stream().map(Request::target).toList();
    }

    NodeClient at(String site) {
        return new NodeClient(
                new Transport("token", null),
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
                site);
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
