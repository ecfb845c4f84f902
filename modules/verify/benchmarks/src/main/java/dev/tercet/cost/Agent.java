package dev.tercet.cost;

import dev.tercet.model.Json;
import dev.tercet.platform.Network;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.function.Supplier;
import one.profiler.AsyncProfiler;

/**
 * Measures one stretch of a node's life. Its argument is a folder, in which it waits for the file {@code window}. It then
 * leaves {@code PID.stacks}, a profile in the collapsed format, and after that {@code PID.json}.
 */
public final class Agent {
    private record Window(long beginMs, long endMs) {}

    /** @param sentBytes the node's own count of all that it has sent to other sites */
    private record Reading(long sentBytes, Map<String, Traffic.Sum> traffic) {}

    private record Result(Reading before, Reading after) {}

    private static final Traffic TRAFFIC = new Traffic();
    private static volatile Supplier<Map<String, Long>> sentBySite = Map::of;

    private Agent() {}

    /** Every JVM that bin/suite starts has the agent, but only nodes use it. */
    public static void premain(String folder, Instrumentation instrumentation) {
        if (System.getProperty("sun.java.command", "").matches("\\S+ node .*")) {
            instrumentation.addTransformer(new PlatformHook());
            Thread.ofPlatform().name("cost-agent").daemon().start(() -> measure(Path.of(folder)));
        }
    }

    /** {@link PlatformHook} has each new platform call this. Copies of a platform are counted through the original. */
    public static Network counted(Network network, Supplier<Map<String, Long>> bytesSent) {
        if (!network.getClass().getName().startsWith("dev.tercet.node.")) {
            return network;
        }
        sentBySite = bytesSent;
        return new CountedNetwork(network, TRAFFIC);
    }

    private static void measure(Path folder) {
        Path own = folder.resolve(Long.toString(ProcessHandle.current().pid()));
        try {
            AsyncProfiler profiler = AsyncProfiler.getInstance();
            while (!Files.exists(folder.resolve("window"))) {
                Thread.sleep(1_000);
            }
            Window window = Json.read(Files.readAllBytes(folder.resolve("window")), Window.class);
            // Starting the profiler takes a while, which is not the node's cost.
            sleepUntil(window.beginMs - 2_000);
            profiler.execute("start,event=cpu,interval=10ms,threads");
            Reading before = readAt(window.beginMs);
            Reading after = readAt(window.endMs);
            profiler.execute("stop,collapsed,file=" + own + ".stacks");
            Files.move(
                    Files.write(Path.of(own + ".draft"), Json.write(new Result(before, after))),
                    Path.of(own + ".json"),
                    StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("the node was not measured", e);
        }
    }

    private static Reading readAt(long millis) throws InterruptedException {
        sleepUntil(millis);
        long sentBytes = sentBySite.get().entrySet().stream()
                .filter(site -> !site.getKey().equals(CountedNetwork.OWN_SITE))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return new Reading(sentBytes, TRAFFIC.byKind());
    }

    private static void sleepUntil(long millis) throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), Instant.ofEpochMilli(millis)));
    }
}
