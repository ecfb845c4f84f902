package dev.tercet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Lets Prometheus watch a command that runs for good. */
final class MetricsPort {
    private static final int MAX_PORT = 65_535;

    // This lets a monitor see that the command has stalled. It is off so that no port opens unasked. Turn it on in
    // production, with deploy/prometheus/tool-alerts.yml (journal/routine.md).
    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "Serve /metrics there, to anybody, over plain HTTP.")
    private @Nullable String address;

    Closeable serve(Consumer<MeterRegistry> meters) throws IOException {
        if (address == null) {
            return () -> {};
        }
        Matcher parts = Pattern.compile("(.+):(\\d{1,5})").matcher(address);
        if (!parts.matches() || Integer.parseInt(parts.group(2)) > MAX_PORT) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--metrics is like 127.0.0.1:9464");
        }
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        meters.accept(registry);
        HttpServer server = HttpServer.create(
                new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2))), 0, "/metrics", request -> {
                    try (request) {
                        byte[] text = registry.scrape().getBytes(UTF_8);
                        request.getResponseHeaders().add("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
                        request.sendResponseHeaders(200, text.length);
                        request.getResponseBody().write(text);
                    }
                });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        return () -> server.stop(0);
    }
}
