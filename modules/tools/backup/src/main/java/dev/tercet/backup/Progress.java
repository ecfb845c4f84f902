package dev.tercet.backup;

import java.util.concurrent.atomic.AtomicLong;

/** How far a long job has come. Any thread may ask. */
public final class Progress {
    private final AtomicLong done = new AtomicLong();
    private volatile String stage = "starting";
    private volatile long total;

    public String stage() {
        return stage;
    }

    /** Of the present stage. */
    public double shareDone() {
        return Math.min(1, (double) done.get() / Math.max(1, total));
    }

    void begin(String nextStage, long units) {
        done.set(0);
        total = units;
        stage = nextStage;
    }

    void advance(long units) {
        done.addAndGet(units);
    }
}
