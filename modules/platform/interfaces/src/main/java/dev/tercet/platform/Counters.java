package dev.tercet.platform;

import java.util.concurrent.atomic.AtomicLongArray;

/** How often one node has taken each corrective act since it started, and where its leaders' time has gone. Thread-safe, so that metrics can read it. */
public final class Counters {
    private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);

    private final AtomicLongArray stageMillis = new AtomicLongArray(Stage.values().length);

    public void spend(Stage stage, long millis) {
        stageMillis.addAndGet(stage.ordinal(), millis);
    }

    public long spentMillis(Stage stage) {
        return stageMillis.get(stage.ordinal());
    }

    public void increment(Counter counter) {
        counts.incrementAndGet(counter.ordinal());
    }

    public long get(Counter counter) {
        return counts.get(counter.ordinal());
    }
}
