package dev.tercet.kernel;

import dev.tercet.model.Credits;
import java.util.List;

/** The credits that one thread has handed out in an epoch. Its size follows subscribers, never triangles. */
final class Purse {
    private static final int MAX_RECENT = 1 << 14;
    private static final int SUMMED_FROM_PAIRS = 1 << 20;

    private final Keys keys;
    /** Pairs as {@link Sums} takes them. */
    private final Bins credits = new Bins();

    private final Pairs gathered = new Pairs();
    private final Sums sums = new Sums();
    /** A direct-mapped cache of (apex, triangles): where triangles are dense, a few apexes have most of them. */
    private long[] recent = {};

    private int maxPairs;

    Purse(Keys keys) {
        this.keys = keys;
    }

    void open(int edges) {
        maxPairs = SUMMED_FROM_PAIRS;
        int longs = 2 * Math.clamp(Integer.highestOneBit(edges), 16, MAX_RECENT);
        if (recent.length < longs) {
            recent = new long[longs];
        }
    }

    void creditEnd(long key, long closed, int contacts) {
        if ((closed | contacts) != 0) {
            credits.add(key | (long) contacts << Keys.BITS, closed);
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

    /** Sums the credits by subscriber if they have piled up. */
    void tidy() {
        if (credits.unsorted() < maxPairs) {
            return;
        }
        credits.sort();
        for (int shard = 0; shard < Keys.SHARDS; shard++) {
            Credits summed = collect(List.of(this), shard);
            for (int row = 0; row < summed.size(); row++) {
                long key = keys.of(summed.subscribers()[row]);
                int contacts = summed.contacts()[row];
                for (; contacts > Sums.MAX_CONTACTS; contacts -= Sums.MAX_CONTACTS) {
                    creditEnd(key, 0, Sums.MAX_CONTACTS);
                }
                creditEnd(key, summed.closed()[row], contacts);
            }
        }
        maxPairs = Math.max(maxPairs, 2 * credits.unsorted());
    }

    void close() {
        for (int slot = 0; slot < recent.length; slot += 2) {
            evict(slot);
        }
        credits.sort();
    }

    /** Sums one shard's credits over closed purses. */
    Credits collect(List<Purse> purses, int shard) {
        gathered.clear();
        for (Purse purse : purses) {
            purse.credits.copyTo(gathered, shard);
        }
        return sums.of(gathered, keys);
    }

    private void evict(int slot) {
        creditEnd(keys.of(recent[slot]), recent[slot + 1], 0);
        recent[slot + 1] = 0;
    }
}
