package dev.tercet.membership;

import dev.tercet.model.Generation;

/**
 * Keeps one node's graphs and tallies within their budget.
 *
 * <p>While they follow the present, admission does that: it refuses ingest in time, and what it has let in is counted
 * whatever it takes. But nothing can be refused of a backlog, a reload or a recount. Those go in smaller steps as room
 * runs out, and then wait. An older generation's graph gives way to a newer one's, or both might wait for good.
 */
public final class MemoryBudget {
    /** As far as admission lets T fall behind. */
    private static final long PRESENT_MILLIS = 15_000;
    /** Packed edges or credits grow by less than this when they enter a graph or a tally. */
    private static final int MAX_SWELLING = 64;
    /** Short of where ingest is refused. */
    private static final double CROWDED_SHARE = 0.8;

    private final Membership membership;
    private final long budgetBytes;

    MemoryBudget(Membership membership, long budgetBytes) {
        this.membership = membership;
        this.budgetBytes = budgetBytes;
    }

    /** How many packed bytes to take in at once, after this epoch. */
    public long stepBytes(long cursor, long wantedBytes) {
        return isPresent(cursor) ? wantedBytes : Math.clamp((budgetBytes - usedBytes()) / MAX_SWELLING, 1, wantedBytes);
    }

    /** Returns when something that follows this epoch may be added. */
    public void awaitRoom(long cursor) {
        if (!isPresent(cursor) && usedBytes() >= CROWDED_SHARE * budgetBytes) {
            // An eviction that is due should not have to wait for the next gossip.
            membership.changed().fire();
            membership.changed().await(() -> usedBytes() < budgetBytes);
        }
    }

    /** Returns when the generation's graphs on this node must go. Those that can never move T again go sooner. */
    public void awaitEviction(Generation generation) {
        membership.changed().await(() -> {
            ClusterRecord record = membership.record();
            return record.newest().id() > generation.id()
                    && usedBytes() >= (record.hasLostParts(generation) ? CROWDED_SHARE : 1) * budgetBytes;
        });
    }

    private boolean isPresent(long epoch) {
        return membership.clock().nowMillis() - membership.record().settings().stampOf(epoch) < PRESENT_MILLIS;
    }

    private long usedBytes() {
        return membership.reporter().memoryBytes();
    }
}
