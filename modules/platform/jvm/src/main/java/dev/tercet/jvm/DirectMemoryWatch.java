package dev.tercet.jvm;

import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Stops a node whose network has had no direct memory for a while, so that it can be started again. The JVM exits only
 * when the heap is full. The libraries just close the connection that needed a buffer, and the node would live on, unable to work.
 */
public final class DirectMemoryWatch implements AutoCloseable {
    /** A burst may use all of it for a moment, so it takes this many failures in a row. */
    static final int FAILURES = 4;

    private static final long PERIOD_S = 5;

    /** As much as Netty's pools take at a time. */
    private static final int PROBE_BYTES = 4 << 20;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("memory-watch").factory());
    private final Runnable probe;
    private final Consumer<String> halt;
    private int failures;

    DirectMemoryWatch(Runnable probe, Consumer<String> halt) {
        this.probe = probe;
        this.halt = halt;
    }

    public static DirectMemoryWatch start(Consumer<String> halt) {
        // Netty's pools get their memory in this way. Its unpooled allocator may draw on another account.
        DirectMemoryWatch watch = new DirectMemoryWatch(
                () -> PlatformDependent.allocateDirect(PROBE_BYTES, true).clean(), halt);
        watch.thread.scheduleWithFixedDelay(watch::check, PERIOD_S, PERIOD_S, TimeUnit.SECONDS);
        return watch;
    }

    void check() {
        try {
            probe.run();
            failures = 0;
        } catch (OutOfMemoryError e) {
            if (++failures == FAILURES) {
                halt.accept(
                        "this node has run out of direct memory; if that happens again, raise -XX:MaxDirectMemorySize: "
                                + e.getMessage());
            }
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
