package dev.tercet.jvm;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Stops a node whose tasks stand still for good, so that it can be started again.
 *
 * <p>Only time in which this watch runs punctually counts. A process that is paused, or starved of processors or memory,
 * delays the watch too, and the count then begins again.
 */
public final class TurnWatch implements AutoCloseable {
    static final long PERIOD_MILLIS = 1_000;

    /** A task may hold the turn while it logs to a disk that stalls, so this is well beyond the stalls that pass. */
    static final long LIMIT_MILLIS = 120_000;

    private static final long LATE_MILLIS = 500;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("turn-watch").factory());
    private final Consumer<String> halt;
    private long lookedMillis;
    private long lastTurnMillis;
    private long stillMillis;

    TurnWatch(Consumer<String> halt) {
        this.halt = halt;
    }

    public static TurnWatch start(HostScheduler scheduler) {
        // A node that is still starting may have no other task.
        scheduler.scope().spawn("pulse", () -> {
            while (true) {
                scheduler.sleep(PERIOD_MILLIS);
            }
        });
        TurnWatch watch = new TurnWatch(scheduler::halt);
        watch.thread.scheduleWithFixedDelay(
                () -> watch.look(scheduler.monotonicMillis(), scheduler.lastTurnMillis()),
                0,
                PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
        return watch;
    }

    /** @param turnMillis when a task last took the turn */
    void look(long nowMillis, long turnMillis) {
        long gapMillis = nowMillis - lookedMillis;
        boolean counts = turnMillis == lastTurnMillis && gapMillis <= PERIOD_MILLIS + LATE_MILLIS;
        stillMillis = counts ? stillMillis + gapMillis : 0;
        lookedMillis = nowMillis;
        lastTurnMillis = turnMillis;
        if (stillMillis >= LIMIT_MILLIS) {
            halt.accept("this node's tasks have stood still for two minutes, although its process was running");
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
