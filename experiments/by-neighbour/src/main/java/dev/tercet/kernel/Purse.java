package dev.tercet.kernel;

import java.util.Arrays;
import java.util.List;

/** The credits that one thread has handed out in an epoch. Its size follows subscribers, never triangles. */
final class Purse {
    private static final int MAX_RECENT = 1 << 15;
    private static final int APEXES_AT_ONCE = 512;
    private static final int SUMMED_FROM_PAIRS = 1 << 20;

    private final Keys keys;
    /** Pairs as {@link Sums} takes them. */
    private final Bins credits = new Bins();

    private final Pairs gathered = new Pairs();
    private final Sums sums = new Sums();
    /** Apexes with one triangle each, which wait to go through {@link #recent} together. */
    private final long[] apexes = new long[APEXES_AT_ONCE];
    /** A direct-mapped cache of triangles above a key: where triangles are dense, a few apexes have most of them. */
    private long[] recent = {};

    private int apexCount;
    private int maxPairs;

    Purse(Keys keys) {
        this.keys = keys;
    }

    void open(int edges) {
        maxPairs = SUMMED_FROM_PAIRS;
        int longs = Math.clamp(Integer.highestOneBit(edges), 16, MAX_RECENT);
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
        apexes[apexCount++] = apex;
        if (apexCount == apexes.length) {
            cacheApexes();
        }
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
        cacheApexes();
        for (long cached : recent) {
            evict(cached);
        }
        Arrays.fill(recent, 0);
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

    /** Without a branch, so that the misses overlap. What leaves the cache takes the place of what came. */
    private void cacheApexes() {
        for (int i = 0; i < apexCount; i++) {
            long key = keys.of(apexes[i]);
            int slot = Keys.place(key, recent.length);
            long cached = recent[slot];
            // All ones if the slot has another key, or its count has reached the sign bit.
            long leaves = (-(cached & Keys.MASK ^ key) | cached) >> 63;
            recent[slot] = (cached & ~leaves | key) + (1L << Keys.BITS);
            apexes[i] = cached & leaves;
        }
        int evicted = 0;
        for (int i = 0; i < apexCount; i++) {
            long cached = apexes[i];
            apexes[evicted] = cached;
            evicted += (int) ((cached | -cached) >>> 63);
        }
        for (int i = 0; i < evicted; i++) {
            evict(apexes[i]);
        }
        apexCount = 0;
    }

    private void evict(long cached) {
        creditEnd(cached & Keys.MASK, cached >>> Keys.BITS, 0);
    }
}
