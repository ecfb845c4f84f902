package dev.tercet.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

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
    private long firstAttempt;

    /** The limits of the attempts that other threads still wait for. */
    private final List<Long> underWay = new ArrayList<>();

    /** Makes an attempt with the next limit. It is in doubt from before it is sent, and until a reply says otherwise. */
    Attempt attempt(LongFunction<Attempt> send) {
        long notAfter = begin();
        boolean isAnswered = false;
        try {
            Attempt attempt = send.apply(notAfter);
            isAnswered = !(attempt instanceof Attempt.Unknown);
            return attempt;
        } finally {
            end(notAfter, isAnswered);
        }
    }

    private synchronized long begin() {
        firstAttempt = firstAttempt == 0 ? now() : firstAttempt;
        underWay.add(now() + LIFE.toMillis());
        return underWay.getLast();
    }

    private synchronized void end(long notAfter, boolean isAnswered) {
        underWay.remove(Long.valueOf(notAfter));
        if (!isAnswered) {
            doubtfulThrough = Math.max(doubtfulThrough, notAfter);
        }
    }

    /** The cluster's time. */
    synchronized long now() {
        return monotonicMillis() + offsetMillis;
    }

    /** When it was made, or 0 if none has been. */
    synchronized long firstAttempt() {
        return firstAttempt;
    }

    synchronized boolean hasHeard() {
        return hasHeard;
    }

    /** The cluster's time has reached this stamp. */
    synchronized void heard(long stamp) {
        long heardMillis = stamp - monotonicMillis();
        offsetMillis = hasHeard ? Math.max(offsetMillis, heardMillis) : heardMillis;
        hasHeard = true;
    }

    /** No attempt whose outcome is unknown can be stamped later than this. */
    synchronized long doubtfulThrough() {
        return underWay.stream().reduce(doubtfulThrough, Math::max);
    }

    private static long monotonicMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
