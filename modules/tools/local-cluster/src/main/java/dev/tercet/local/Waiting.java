package dev.tercet.local;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Polls for something that another process brings about. */
final class Waiting {
    private static final long LONGEST_PAUSE_MS = 500;

    interface Condition {
        boolean holds() throws IOException;
    }

    private Waiting() {}

    /** Waits for one more limit after each at whose end the work is still gaining ground. */
    static boolean whileGaining(Duration limit, Condition isGaining, Condition condition) throws IOException {
        while (!atMost(limit, condition)) {
            if (!isGaining.holds()) {
                return condition.holds();
            }
        }
        return true;
    }

    static boolean atMost(Duration limit, Condition condition) throws IOException {
        long deadline = System.nanoTime() + limit.toNanos();
        for (long pauseMs = 5; !condition.holds(); pauseMs = Math.min(pauseMs * 3 / 2, LONGEST_PAUSE_MS)) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            try {
                Thread.sleep(pauseMs);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        return true;
    }
}
