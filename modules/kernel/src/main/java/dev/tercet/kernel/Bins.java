package dev.tercet.kernel;

import java.util.Arrays;

/** One thread's pairs of longs, sorted into a bin for each shard. The arrays are reused from batch to batch. */
final class Bins {
    private static final long[] NONE = {};
    private static final int ALWAYS_KEPT_LONGS = 2048;

    private final long[][] pairs = new long[Keys.SHARDS][];
    private final int[] lengths = new int[Keys.SHARDS];

    Bins() {
        Arrays.fill(pairs, NONE);
    }

    void add(int shard, long first, long second) {
        int length = lengths[shard];
        if (length == pairs[shard].length) {
            grow(shard);
        }
        long[] bin = pairs[shard];
        bin[length] = first;
        bin[length + 1] = second;
        lengths[shard] = length + 2;
    }

    long[] pairs(int shard) {
        return pairs[shard];
    }

    /** In longs, so twice the number of pairs. */
    int length(int shard) {
        return lengths[shard];
    }

    void grow(int shard) {
        pairs[shard] = Arrays.copyOf(pairs[shard], Math.max(4, 2 * pairs[shard].length));
    }

    /** Empties a bin, and lets its array go if an unusual batch left it far too big. */
    void clear(int shard) {
        if (pairs[shard].length > Math.max(ALWAYS_KEPT_LONGS, 16L * lengths[shard])) {
            pairs[shard] = NONE;
        }
        lengths[shard] = 0;
    }

    void clear() {
        for (int shard = 0; shard < Keys.SHARDS; shard++) {
            clear(shard);
        }
    }
}
