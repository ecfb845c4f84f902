package dev.tercet.graph;

import dev.tercet.model.Numbers;

/**
 * Gives each subscriber a key, by a seeded permutation of the 50-bit numbers. A key's top bits are its shard, so nobody
 * who lacks the seed can aim numbers at one shard. Both values are fixed for the life of a cluster.
 *
 * @param shards a power of two
 */
public record Sharding(long seed, int shards) {
    static final int KEY_BITS = 50;
    static final long KEY_MASK = (1L << KEY_BITS) - 1;

    private static final int HALF_BITS = KEY_BITS / 2;
    private static final long HALF_MASK = (1L << HALF_BITS) - 1;
    private static final int FEISTEL_ROUNDS = 4;

    public Sharding {
        if (shards < 1 || Integer.bitCount(shards) != 1) {
            throw new IllegalArgumentException("the number of shards must be a power of two, not " + shards);
        }
    }

    public long key(long number) {
        long high = number >>> HALF_BITS;
        long low = number & HALF_MASK;
        for (int round = 0; round < FEISTEL_ROUNDS; round += 2) {
            high ^= scramble(low, round);
            low ^= scramble(high, round + 1);
        }
        return high << HALF_BITS | low;
    }

    public long number(long key) {
        long high = key >>> HALF_BITS;
        long low = key & HALF_MASK;
        for (int round = FEISTEL_ROUNDS - 2; round >= 0; round -= 2) {
            low ^= scramble(high, round + 1);
            high ^= scramble(low, round);
        }
        return high << HALF_BITS | low;
    }

    public int shardOfNumber(long number) {
        return shardOfKey(key(number));
    }

    public int shardOfKey(long key) {
        return (int) (key >>> KEY_BITS - Integer.numberOfTrailingZeros(shards));
    }

    private long scramble(long half, int round) {
        return Numbers.hash(half | (long) round << HALF_BITS, seed) >>> Long.SIZE - HALF_BITS;
    }
}
