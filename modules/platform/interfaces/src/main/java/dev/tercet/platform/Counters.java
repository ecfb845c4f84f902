package dev.tercet.platform;

import java.util.concurrent.atomic.AtomicLongArray;

/** How often one node has taken each corrective act since it started. Thread-safe, so that metrics can read it. */
public final class Counters {
    private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);

    public void increment(Counter counter) {
        counts.incrementAndGet(counter.ordinal());
    }

    public long get(Counter counter) {
        return counts.get(counter.ordinal());
    }
}
