package dev.tercet.graph;

import dev.tercet.model.Numbers;
import dev.tercet.model.Settings;

/**
 * Gives each subscriber a key and a shard. The key is a seeded permutation of the 50-bit numbers, and each shard has an
 * equal range of keys, so nobody who lacks the seed can aim numbers at one shard.
 */
public record Sharding(long seed, int shards) {
    public static final int MAX_SHARDS = Settings.MAX_SHARDS;

    static final int KEY_BITS = 50;
    static final long KEY_MASK = (1L << KEY_BITS) - 1;

    private static final int HALF_BITS = KEY_BITS / 2;
    private static final long FIRST = 0xbf58476d1ce4e5b9L;
    private static final long FIRST_INVERSE = 0x96de1b173f119089L;
    private static final long SECOND = 0x94d049bb133111ebL;
    private static final long SECOND_INVERSE = 0x319642b2d24d8ec3L;

    public Sharding {
        if (shards < 1 || shards > MAX_SHARDS) {
            throw new IllegalArgumentException("there must be 1 to " + MAX_SHARDS + " shards, not " + shards);
        }
    }

    /** Each step can be undone: an exclusive or, a product with an odd number, and a fold of the upper half. */
    public long key(long number) {
        long mixed = fold((number ^ seed) * FIRST);
        return fold((mixed ^ seed >>> Long.SIZE - KEY_BITS) * SECOND);
    }

    /** The inverse of {@link #key}. */
    public long number(long key) {
        long mixed = fold(key) * SECOND_INVERSE ^ seed >>> Long.SIZE - KEY_BITS;
        return (fold(mixed) * FIRST_INVERSE ^ seed) & KEY_MASK;
    }

    public int shardOfKey(long key) {
        return (int) (key * shards >>> KEY_BITS);
    }

    public int shardOfNumber(long number) {
        return shardOfKey(key(number));
    }

    long firstKey(int shard) {
        return Math.ceilDiv((long) shard << KEY_BITS, shards);
    }

    /** Odd, and unknown to whoever lacks the seed. */
    long multiplier() {
        return Numbers.hash(FIRST, seed) | 1;
    }

    private static long fold(long bits) {
        long kept = bits & KEY_MASK;
        return kept ^ kept >>> HALF_BITS;
    }
}
