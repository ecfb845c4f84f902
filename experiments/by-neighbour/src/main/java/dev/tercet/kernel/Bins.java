package dev.tercet.kernel;

import java.util.Arrays;

/** One thread's (key, value) pairs: first added, then sorted by shard, then read by any thread. */
final class Bins {
    private final Pairs added = new Pairs();
    private final Pairs sorted = new Pairs();
    private final int[] starts = new int[Keys.SHARDS + 2];

    void add(long key, long value) {
        added.add(key, value);
    }

    /** How many pairs were added since the last sort. */
    int unsorted() {
        return added.length / 2;
    }

    /** Replaces what can be read with what was added since the last sort. A shard's pairs keep their order. */
    void sort() {
        if (added.length == 0 && sorted.length == 0) {
            return;
        }
        long[] from = added.longs;
        Arrays.fill(starts, 0);
        for (int i = 0; i < added.length; i += 2) {
            starts[Keys.shard(from[i]) + 2] += 2;
        }
        for (int shard = 2; shard < starts.length; shard++) {
            starts[shard] += starts[shard - 1];
        }
        sorted.clear();
        sorted.reserve(added.length);
        sorted.length = added.length;
        long[] to = sorted.longs;
        // Other cores read these lines last. Taking them back in order is far cheaper than in 256 places at once.
        Arrays.fill(to, 0, added.length, 0);
        for (int i = 0; i < added.length; i += 2) {
            int at = (starts[Keys.shard(from[i]) + 1] += 2) - 2;
            to[at] = from[i];
            to[at + 1] = from[i + 1];
        }
        added.clear();
    }

    /** How many of the sorted pairs are the shard's. */
    int count(int shard) {
        return (starts[shard + 1] - starts[shard]) / 2;
    }

    void copyTo(Pairs pairs, int shard) {
        if (starts[shard] < starts[shard + 1]) {
            pairs.addAll(sorted.longs, starts[shard], starts[shard + 1]);
        }
    }
}
