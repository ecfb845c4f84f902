package dev.tercet.platform;

/**
 * Exponential backoff: a period that doubles with each failure in a row. It serves as the wait before the next attempt,
 * or as a timeout that grows until an attempt can succeed.
 */
public final class Backoff {
    /** More than any period needs to reach its maximum. */
    private static final int MAX_FAILURES = 16;

    private final Scheduler scheduler;
    private final long firstMillis;
    private final long maxMillis;
    private final long memoryMillis;
    private int failures;
    private long failedAtMillis = Long.MIN_VALUE;
    private long waitUntilMillis = Long.MIN_VALUE;

    /** Failures count until {@link #reset}. */
    public Backoff(Scheduler scheduler, long firstMillis, long maxMillis) {
        this(scheduler, firstMillis, maxMillis, Scheduler.FOREVER);
    }

    /** @param memoryMillis failures are forgotten when this long has passed since the end of the last wait */
    public Backoff(Scheduler scheduler, long firstMillis, long maxMillis, long memoryMillis) {
        this.scheduler = scheduler;
        this.firstMillis = firstMillis;
        this.maxMillis = maxMillis;
        this.memoryMillis = memoryMillis;
    }

    /** Begins a wait of {@link #millis}, and doubles the next one. */
    public void fail() {
        long waitMillis = millis();
        failures = Math.min(failures() + 1, MAX_FAILURES);
        failedAtMillis = scheduler.monotonicMillis();
        waitUntilMillis = failedAtMillis + waitMillis;
    }

    /** Halves the next period. */
    public void succeed() {
        long halfMillis = millis() / 2;
        while (failures() > 0 && millis() > halfMillis) {
            failures--;
        }
    }

    public void reset() {
        failures = 0;
        waitUntilMillis = Long.MIN_VALUE;
    }

    public int failures() {
        return failures > 0 && scheduler.monotonicMillis() - waitUntilMillis < memoryMillis ? failures : 0;
    }

    /** The first period, doubled for each failure so far. */
    public long millis() {
        return Math.min(firstMillis << failures(), maxMillis);
    }

    public boolean isWaiting() {
        return scheduler.monotonicMillis() < waitUntilMillis;
    }

    /** {@link Long#MIN_VALUE} if there has been no failure. */
    public long failedAtMillis() {
        return failedAtMillis;
    }
}
