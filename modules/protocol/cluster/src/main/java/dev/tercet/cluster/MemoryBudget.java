package dev.tercet.cluster;

import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import java.util.function.LongSupplier;

/**
 * Keeps one node's graphs and tallies within their budget.
 *
 * <p>For recent epochs, admission does that: it refuses ingest in time, and whatever it has accepted is counted. But a
 * backlog, a reload or a recount cannot be refused. Those take smaller steps as memory runs out, and then wait. An older
 * generation's graph is evicted for a newer one's, since otherwise each could wait for the other forever.
 */
public final class MemoryBudget {
    /** A graph that can never move T again is evicted at this share, so that ingest is not refused for its sake. */
    private static final double EARLY_EVICTION_SHARE = 0.8;

    /** Packed edges or credits grow by less than this factor when they enter a graph or a tally. */
    private static final int MAX_EXPANSION = 64;

    private final ClusterState state;
    private final AgreedClock clock;
    private final Counters counters;
    private final LongSupplier usedBytes;
    private final long budgetBytes;
    private final long recentMillis;

    MemoryBudget(Platform platform, ClusterState state, AgreedClock clock, LongSupplier usedBytes) {
        this.state = state;
        this.clock = clock;
        this.counters = platform.counters();
        this.usedBytes = usedBytes;
        this.budgetBytes = platform.memoryBytes();
        this.recentMillis = platform.tuning().deadlines().freshMillis;
    }

    /** How many packed bytes to take in at once, after this epoch. */
    public long stepBytes(long cursor, long wantedBytes) {
        return isRecent(cursor)
                ? wantedBytes
                : Math.clamp((budgetBytes - usedBytes.getAsLong()) / MAX_EXPANSION, 1, wantedBytes);
    }

    /** Returns when something that follows this epoch may be added. */
    public void awaitRoom(long cursor) {
        if (!isRecent(cursor) && hasUsed(EARLY_EVICTION_SHARE)) {
            // An eviction that is due should not have to wait for the next round of gossip.
            state.changed().fire();
            state.changed().await(() -> !hasUsed(1));
        }
    }

    private boolean isRecent(long epoch) {
        return clock.nowMillis() - state.record().settings().stampOf(epoch) < recentMillis;
    }

    private boolean hasUsed(double share) {
        return usedBytes.getAsLong() >= share * budgetBytes;
    }
}
