package dev.tercet.client;

import java.time.Duration;

/**
 * Gives each attempt at a batch its {@code not_after}. That is in the cluster's time, which is followed from the stamps
 * that it gives, so this machine's clock matters only until the first reply. Thread-safe.
 */
final class AttemptLimits {
    /** A little longer than a client waits for the reply. */
    static final Duration LIFE = NodeClient.SEND_TIMEOUT.plusSeconds(5);

    private long offsetMillis = System.currentTimeMillis() - monotonicMillis();
    private boolean hasHeard;
    private long doubtfulThrough;

    synchronized long next() {
        return monotonicMillis() + offsetMillis + LIFE.toMillis();
    }

    /** The cluster's time has reached this stamp. */
    synchronized void heard(long stamp) {
        long heardMillis = stamp - monotonicMillis();
        offsetMillis = hasHeard ? Math.max(offsetMillis, heardMillis) : heardMillis;
        hasHeard = true;
    }

    synchronized void leftInDoubt(long notAfter) {
        doubtfulThrough = Math.max(doubtfulThrough, notAfter);
    }

    /** No attempt whose outcome is unknown can be stamped later than this. */
    synchronized long doubtfulThrough() {
        return doubtfulThrough;
    }

    private static long monotonicMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
