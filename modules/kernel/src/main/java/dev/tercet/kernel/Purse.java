package dev.tercet.kernel;

import dev.tercet.model.Credits;

/** The credits that one thread has handed out in an epoch. Its size follows subscribers, never triangles. */
final class Purse {
    private static final int MAX_RECENT = 1 << 14;
    private static final int SUMMED_FROM_LONGS = 1 << 13;

    private final Keys keys;
    private final Bins ends = new Bins();
    private final Bins apexes = new Bins();
    private final Sums sums = new Sums();
    /** A direct-mapped cache of (apex, triangles): where triangles are dense, a few apexes have most of them. */
    private long[] recent = {};

    Purse(Keys keys) {
        this.keys = keys;
    }

    void open(int edges) {
        int longs = 2 * Math.clamp(Integer.highestOneBit(edges), 16, MAX_RECENT);
        if (recent.length < longs) {
            recent = new long[longs];
        }
    }

    void creditEnd(long key, long closed, int contacts) {
        if ((closed | contacts) != 0) {
            ends.add(Keys.shard(key), key << 1 | contacts, closed);
        }
    }

    void creditApex(long apex) {
        int slot = (int) (apex * 0x9e3779b97f4a7c15L >>> 48) & (recent.length - 2);
        if (recent[slot] != apex) {
            evict(slot);
            recent[slot] = apex;
        }
        recent[slot + 1]++;
    }

    void flush() {
        for (int slot = 0; slot < recent.length; slot += 2) {
            evict(slot);
        }
    }

    /** Takes one shard's credits out of all the flushed purses. Returns null if there are none. */
    Credits collect(Purse[] purses, int shard) {
        int longs = 0;
        for (Purse purse : purses) {
            longs += purse.ends.length(shard) + purse.apexes.length(shard);
        }
        if (longs == 0) {
            return null;
        }
        sums.open(longs / 2);
        for (Purse purse : purses) {
            sums.take(purse.ends, shard);
            sums.take(purse.apexes, shard);
        }
        return sums.close(keys);
    }

    private void evict(int slot) {
        if (recent[slot + 1] == 0) {
            return;
        }
        long key = keys.of(recent[slot]);
        int shard = Keys.shard(key);
        apexes.add(shard, key << 1, recent[slot + 1]);
        recent[slot + 1] = 0;
        if (apexes.length(shard) >= SUMMED_FROM_LONGS && apexes.length(shard) == apexes.pairs(shard).length) {
            shrink(shard);
        }
    }

    private void shrink(int shard) {
        sums.open(apexes.length(shard) / 2);
        sums.take(apexes, shard);
        Credits summed = sums.close(keys);
        for (int row = 0; row < summed.size(); row++) {
            apexes.add(shard, keys.of(summed.subscribers()[row]) << 1, summed.closed()[row]);
        }
        if (2 * apexes.length(shard) > apexes.pairs(shard).length) {
            apexes.grow(shard);
        }
    }
}
