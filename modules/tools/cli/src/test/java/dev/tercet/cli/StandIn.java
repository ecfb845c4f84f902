package dev.tercet.cli;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands in for a node. It answers each path and query with JSON, which is written with single quotes. */
final class StandIn implements AutoCloseable {
    private static final Pattern STATUS = Pattern.compile("\\{\"status\": (\\d+)");

    private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

    StandIn(UnaryOperator<String> replies) throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = replies.apply(exchange.getRequestURI().toString())
                        .replace('\'', '"')
                        .getBytes(StandardCharsets.UTF_8);
                Matcher status = STATUS.matcher(new String(body, StandardCharsets.UTF_8));
                exchange.sendResponseHeaders(status.lookingAt() ? Integer.parseInt(status.group(1)) : 200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
