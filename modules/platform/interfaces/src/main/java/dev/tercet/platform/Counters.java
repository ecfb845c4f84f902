package dev.tercet.platform;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * How often one node has taken each corrective act since it started, where its leaders' time has gone, what it has
 * fetched from other sites, and the most that a replica has held on its heap. Thread-safe, so that metrics can read it.
 */
public final class Counters {
    private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);
    private final AtomicLongArray mostBytes = new AtomicLongArray(Holding.values().length);
    private final AtomicLongArray largestPieces = new AtomicLongArray(Holding.values().length);

    private final AtomicLongArray stageMillis = new AtomicLongArray(Stage.values().length);

    private final AtomicLongArray fetchedBytes = new AtomicLongArray(FeedContent.values().length);

    public void fetch(FeedContent content, long bytes) {
        fetchedBytes.addAndGet(content.ordinal(), bytes);
    }

    public long fetchedBytes(FeedContent content) {
        return fetchedBytes.get(content.ordinal());
    }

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

    /** @param pieceBytes of the part that cannot be split: one round, one step, or what one epoch or chunk has */
    public void hold(Holding holding, long bytes, long pieceBytes) {
        largestPieces.accumulateAndGet(holding.ordinal(), pieceBytes, Math::max);
        mostBytes.accumulateAndGet(holding.ordinal(), bytes, Math::max);
    }

    public long largestPiece(Holding holding) {
        return largestPieces.get(holding.ordinal());
    }

    public long mostBytes(Holding holding) {
        return mostBytes.get(holding.ordinal());
    }
}
