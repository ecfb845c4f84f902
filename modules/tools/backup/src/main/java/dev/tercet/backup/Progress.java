package dev.tercet.backup;

import java.util.concurrent.atomic.AtomicLong;

/** How far a long job has come. Any thread may ask. */
public final class Progress {
    private final AtomicLong done = new AtomicLong();
    private volatile String stage = "starting";
    private volatile long total;
    private volatile long stageBeganNanos = System.nanoTime();

    public String stage() {
        return stage;
    }

    public long stageBeganNanos() {
        return stageBeganNanos;
    }

    /** Of the present stage. */
    public double shareDone() {
        return Math.min(1, (double) done.get() / Math.max(1, total));
    }

    void begin(String nextStage, long units) {
        done.set(0);
        total = units;
        stageBeganNanos = System.nanoTime();
        stage = nextStage;
    }

    void advance(long units) {
        done.addAndGet(units);
    }
}
