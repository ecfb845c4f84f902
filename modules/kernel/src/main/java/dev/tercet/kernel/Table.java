package dev.tercet.kernel;

/** Every subscriber's row. Different shards may be written at once, and anything may be read while nothing is written. */
final class Table {
    /** How many look-ups have their cache misses overlapped. */
    static final int GROUP = 64;

    private final Memory memory;
    private final BigRows bigRows;
    private final Shard[] shards = new Shard[Keys.SHARDS];

    Table(Memory memory, BigRows bigRows) {
        this.memory = memory;
        this.bigRows = bigRows;
    }

    /** Hears of each put. */
    interface Outcome {
        void accept(long key, long number, int stateBefore);
    }

    /** The address of the key's row, or 0. */
    long find(long key) {
        Shard shard = shards[Keys.shard(key)];
        return shard == null ? 0 : shard.find(shard.bucket(key), key);
    }

    /**
     * Finds many rows, a step at a time, so that the processor waits for all of a step's cache misses at once.
     *
     * @param rows one longer than the keys: the spare cell keeps the compiler from dropping the loads
     */
    void findAll(long[] keys, int count, long[] rows) {
        long touched = 0;
        for (int i = 0; i < count; i++) {
            Shard shard = shards[Keys.shard(keys[i])];
            rows[i] = shard == null ? 0 : shard.bucket(keys[i]);
        }
        for (int i = 0; i < count; i++) {
            touched += rows[i] == 0 ? 0 : shards[Keys.shard(keys[i])].touch(rows[i]);
        }
        for (int i = 0; i < count; i++) {
            rows[i] = rows[i] == 0 ? 0 : shards[Keys.shard(keys[i])].find(rows[i], keys[i]);
        }
        for (int i = 0; i < count; i++) {
            long block = rows[i] == 0 ? 0 : Row.block(rows[i]);
            touched += block == 0 ? 0 : BigRows.size(block);
        }
        rows[count] = touched;
    }

    /** Puts one bin of (key, neighbour) pairs, in order. */
    void putAll(Bins bins, int shardIndex, int state, Outcome outcome) {
        int length = bins.length(shardIndex);
        if (length == 0) {
            return;
        }
        if (shards[shardIndex] == null) {
            shards[shardIndex] = new Shard(memory, bigRows, shardIndex);
        }
        Shard shard = shards[shardIndex];
        long[] pairs = bins.pairs(shardIndex);
        long[] buckets = new long[Math.min(GROUP, length / 2)];
        for (int from = 0; from < length; from += 2 * GROUP) {
            int count = Math.min(GROUP, (length - from) / 2);
            for (int i = 0; i < count; i++) {
                buckets[i] = shard.bucket(pairs[from + 2 * i]);
            }
            long touched = 0;
            for (int i = 0; i < count; i++) {
                touched += shard.touch(buckets[i]);
            }
            shard.touched = touched;
            for (int i = from; i < from + 2 * count; i += 2) {
                outcome.accept(pairs[i], pairs[i + 1], shard.put(pairs[i], Entry.of(pairs[i + 1], state)));
            }
        }
    }

    void free() {
        for (Shard shard : shards) {
            if (shard != null) {
                shard.free();
            }
        }
    }
}
