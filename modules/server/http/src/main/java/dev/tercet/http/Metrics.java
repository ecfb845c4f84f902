package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.platform.Counters;
import dev.tercet.platform.FeedContent;
import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.Stage;
import dev.tercet.platform.Stall;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** What Prometheus sees. No label holds a subscriber, a producer or anything else that a client chooses. */
final class Metrics {
    static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";
    private static final Duration[] BUCKETS = millis(5, 25, 50, 100, 250, 500, 1_000, 2_000, 5_000, 15_000);
    private static final Duration[] STALL_BUCKETS = millis(100, 250, 500, 1_000, 2_000, 5_000);

    private static final Path OWN_IO = Path.of("/proc/self/io");
    private static final String READ_BYTES = "read_bytes:";

    private record Served(String route, int status) {}

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<Served, Timer> timers = new ConcurrentHashMap<>();
    private final Map<String, Instant> expiries = new ConcurrentHashMap<>();
    private final Counter records = Counter.builder("tercet.records")
            .description("Records acknowledged through this node")
            .register(registry);
    private final Counter internalErrors = Counter.builder("tercet.http.internal.errors")
            .description("Requests that got a 500. Unlike each route's series, this one exists before the first")
            .register(registry);
    private final StatusGauges gauges = new StatusGauges(registry);
    private final RecentStatus status;

    Metrics(RecentStatus status, Connections connections) {
        this.status = status;
        new JvmMemoryMetrics().bindTo(registry);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            FunctionCounter.builder("tercet.collector.seconds", collector, each -> each.getCollectionTime() / 1e3)
                    .description("The time that the JVM has spent collecting garbage")
                    .tag("name", collector.getName())
                    .register(registry);
        }
        FunctionCounter.builder("tercet.disk.read.bytes", OWN_IO, Metrics::bytesReadIn)
                .description("What this node has read from disks, because no cache had it. NaN except on Linux")
                .register(registry);
        new ProcessorMetrics().bindTo(registry);
        Gauge.builder("tercet.build.info", () -> 1)
                .description("1, with this node's version and format")
                .tags("version", Build.VERSION, "format", Integer.toString(Build.FORMAT))
                .register(registry);
        Gauge.builder("tercet.ready", () -> status.isReady() ? 1 : 0)
                .description("1 once this node has joined and caught up")
                .register(registry);
        Gauge.builder("tercet.http.connections", connections::count)
                .description("Open client connections")
                .register(registry);
        FunctionCounter.builder("tercet.http.connections.displaced", connections, Connections::displaced)
                .description("Connections that were closed to make room for new ones")
                .register(registry);
        // Register every series at 0. One that first appears at 1 shows no increase, and would raise no alert.
        for (ErrorCode code : ErrorCode.values()) {
            failures(code.id(), code == ErrorCode.IN_DOUBT ? "unknown" : "refused");
        }
        for (Stall stall : Stall.values()) {
            stalls(stall);
        }
    }

    private static double bytesReadIn(Path counts) {
        try {
            return Files.readAllLines(counts).stream()
                    .filter(line -> line.startsWith(READ_BYTES))
                    .mapToDouble(line -> Double.parseDouble(line.substring(READ_BYTES.length())))
                    .sum();
        } catch (IOException unknown) {
            return Double.NaN;
        }
    }

    private static Duration[] millis(long... lengths) {
        return LongStream.of(lengths).mapToObj(Duration::ofMillis).toArray(Duration[]::new);
    }

    /** Each becomes a series such as {@code tercet_disk_retries_total}. */
    void expose(Counters counters) {
        for (var counter : dev.tercet.platform.Counter.values()) {
            String name = "tercet." + counter.name().toLowerCase(Locale.ROOT).replace('_', '.');
            FunctionCounter.builder(name, counters, all -> all.get(counter))
                    .description(counter.description())
                    .register(registry);
        }
        for (Stage stage : Stage.values()) {
            FunctionCounter.builder("tercet.leader.seconds", counters, all -> all.spentMillis(stage) / 1000.0)
                    .description("The time that the graph's leaders on this node have spent in each stage")
                    .tag("stage", stage.id())
                    .register(registry);
        }
        for (FeedContent content : FeedContent.values()) {
            FunctionCounter.builder("tercet.feed.fetched.bytes", counters, all -> all.fetchedBytes(content))
                    .description("What this node's feeds have fetched from other sites")
                    .tag("kind", content.id())
                    .register(registry);
        }
    }

    void expose(TokensInUse tokens) {
        for (Role role : Role.values()) {
            Gauge.builder("tercet.token.expiry.timestamp.seconds", () -> tokens.firstExpiryS(role))
                    .description("When the first of the tokens expires that this node has accepted in the last hour")
                    .tag("role", role.id())
                    .register(registry);
        }
    }

    void exposeExpiry(String certificate, Instant expiry) {
        if (expiries.put(certificate, expiry) != null) {
            return;
        }
        Gauge.builder(
                        "tercet.certificate.expiry.timestamp.seconds",
                        () -> expiries.getOrDefault(certificate, expiry).getEpochSecond())
                .description("When a certificate that this node has loaded expires")
                .tag("name", certificate)
                .register(registry);
    }

    Quota quota(String what, long capacity) {
        return gauged(what, new Quota(what, capacity));
    }

    /** A quota of bytes, which shares the heap with the node's other buffers. */
    Quota quota(String what, long bytes, HeapBudget.Use use) {
        return gauged(what, new Quota(what, bytes, HeapBudget.OF_THIS_PROCESS, use));
    }

    private Quota gauged(String what, Quota quota) {
        Gauge.builder("tercet.http.quota.ratio", quota::fullness)
                .tag("of", what)
                .description("How much is in use of what clients may hold")
                .register(registry);
        return quota;
    }

    void served(String route, int status, long nanos) {
        if (status == 500) {
            internalErrors.increment();
        }
        timers.computeIfAbsent(
                        new Served(route, status),
                        _ -> Timer.builder("tercet.http.request")
                                .description("From a request's head to the end of its reply")
                                .tags("route", route, "status", Integer.toString(status))
                                .serviceLevelObjectives(BUCKETS)
                                .register(registry))
                .record(nanos, TimeUnit.NANOSECONDS);
    }

    void acknowledged(int count) {
        records.increment(count);
    }

    void notAcknowledged(Problem problem) {
        failures(problem.code(), Objects.requireNonNull(problem.outcome())).increment();
    }

    synchronized byte[] scrape() {
        gauges.show(status.get());
        return registry.scrape().getBytes(StandardCharsets.UTF_8);
    }

    Timer stalls(Stall stall) {
        return Timer.builder("tercet.stall")
                .description("Spells of 50 ms or more in which this node's process or its disk stood still")
                .tag("of", stall.id())
                .serviceLevelObjectives(STALL_BUCKETS)
                .register(registry);
    }

    private Counter failures(String code, String outcome) {
        return Counter.builder("tercet.ingest.failures")
                .description("Batches that were not acknowledged")
                .tags("code", code, "outcome", outcome)
                .register(registry);
    }
}
