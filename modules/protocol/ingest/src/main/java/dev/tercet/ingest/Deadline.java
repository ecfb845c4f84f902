package dev.tercet.ingest;

import dev.tercet.platform.Scheduler;

/** A moment on this node's monotonic clock. Waits that share one cannot add up to more than was promised. */
record Deadline(Scheduler scheduler, long atMillis) {
    static Deadline after(Scheduler scheduler, long millis) {
        return new Deadline(scheduler, scheduler.monotonicMillis() + millis);
    }

    Deadline minus(long millis) {
        return new Deadline(scheduler, atMillis - millis);
    }

    /** Zero once it has passed. */
    long remainingMillis() {
        return Math.max(0, atMillis - scheduler.monotonicMillis());
    }
}
