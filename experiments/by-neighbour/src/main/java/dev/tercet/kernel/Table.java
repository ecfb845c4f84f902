package dev.tercet.kernel;

import dev.tercet.model.offheap.Memory;

/**
 * Every subscriber's row. Different shards may be written at once, and anything may be read while nothing is written.
 */
final class Table {
    /** How many look-ups have their cache misses overlapped. */
    static final int GROUP = 256;

    private final Memory memory;
    private final BigRows bigRows;
    private final Shard[] shards = new Shard[Keys.SHARDS];

    Table(Memory memory, BigRows bigRows) {
        this.memory = memory;
        this.bigRows = bigRows;
    }

    /** Null until it has been written. */
    Shard shard(int shard) {
        return shards[shard];
    }

    Shard forWriting(int shard) {
        if (shards[shard] == null) {
            shards[shard] = new Shard(memory, bigRows, shard);
        }
        return shards[shard];
    }

    /** Every shard's number. Those that may have to be copied come first, so that no step ends waiting for a copy. */
    int[] fullestFirst() {
        int[] order = new int[Keys.SHARDS];
        int front = 0;
        int back = order.length;
        for (int i = 0; i < Keys.SHARDS; i++) {
            // Neighbours are kept apart in time, since their objects may share a cache line.
            int shard = i * 37 % Keys.SHARDS;
            order[shards[shard] != null && shards[shard].isNearlyFull() ? front++ : --back] = shard;
        }
        return order;
    }

    /** The address of the key's row, or 0. */
    long find(long key) {
        Shard shard = shards[Keys.shard(key)];
        return shard == null ? 0 : shard.find(key);
    }

    /** Finds many rows and brings them into cache, a step at a time, so that each step's misses overlap. */
    void findAll(long[] keys, int from, int count, long[] rows, Prefetch prefetch) {
        for (int i = 0; i < count; i++) {
            Shard shard = shards[Keys.shard(keys[from + i])];
            if (shard != null) {
                shard.prefetchIndex(keys[from + i], prefetch);
            }
        }
        prefetch.run();
        for (int i = 0; i < count; i++) {
            Shard shard = shards[Keys.shard(keys[from + i])];
            if (shard != null) {
                shard.prefetchBucket(keys[from + i], prefetch);
            }
        }
        prefetch.run();
        for (int i = 0; i < count; i++) {
            rows[i] = find(keys[from + i]);
            if (rows[i] != 0 && Row.block(rows[i]) != 0) {
                prefetch.add(Row.block(rows[i]));
            }
        }
        prefetch.run();
    }

    void free() {
        for (Shard shard : shards) {
            if (shard != null) {
                shard.free();
            }
        }
    }
}
