package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.Objects;

/**
 * Says in which shard, and under which key, each entry lies. A subscriber's key is a seeded permutation of the 50-bit
 * numbers, and each shard has an equal range of keys, so nobody who lacks the seed can aim numbers at one shard.
 *
 * <p>A hub's row is sliced instead: each shard has the <em>slice</em> with its own subscribers. A slice lies under a
 * spare key, one whose number is too large to be a subscriber's.
 *
 * @param hubs ascending. Nothing converts files from one list to another yet.
 */
public record Sharding(long seed, int shards, long[] hubs) {
    /** As many as fit in a file's trailer. */
    public static final int MAX_HUBS = 500;

    public static final int MAX_SHARDS = 4096;

    static final int KEY_BITS = 50;
    static final long KEY_MASK = (1L << KEY_BITS) - 1;

    private static final int HALF_BITS = KEY_BITS / 2;
    private static final long HALF_MASK = (1L << HALF_BITS) - 1;
    private static final int FEISTEL_ROUNDS = 4;
    /** Each hub takes the first spare key in a range this long. One key in nine is spare, so there always is one. */
    private static final int KEYS_PER_HUB = 1031;

    public Sharding {
        if (shards < 1 || shards > MAX_SHARDS) {
            throw new IllegalArgumentException("there must be 1 to " + MAX_SHARDS + " shards, not " + shards);
        }
        hubs = Arrays.stream(hubs).sorted().distinct().toArray();
        if (hubs.length > MAX_HUBS || !Arrays.stream(hubs).allMatch(Numbers::isValid)) {
            throw new IllegalArgumentException("hubs must be at most " + MAX_HUBS + " valid numbers");
        }
    }

    public Sharding(long seed, int shards) {
        this(seed, shards, new long[0]);
    }

    /** The key of the row, or the slice, that has this neighbour of the subscriber. */
    public long keyOfEntry(long subscriber, long neighbour) {
        return isHub(subscriber) ? sliceKey(subscriber, shardOfNumber(neighbour)) : key(subscriber);
    }

    public int shardOfKey(long key) {
        return (int) (key * shards >>> KEY_BITS);
    }

    public int shardOfNumber(long number) {
        return shardOfKey(key(number));
    }

    long key(long number) {
        long high = number >>> HALF_BITS;
        long low = number & HALF_MASK;
        for (int round = 0; round < FEISTEL_ROUNDS; round += 2) {
            high ^= scramble(low, round);
            low ^= scramble(high, round + 1);
        }
        return high << HALF_BITS | low;
    }

    /** Whose row or slice it is. */
    long number(long key) {
        long number = unscramble(key);
        if (number <= Numbers.MAX) {
            return number;
        }
        long hub = (key - firstKey(shardOfKey(key))) / KEYS_PER_HUB;
        Corrupt.unless(hub < hubs.length, "a key belongs to no subscriber");
        return hubs[(int) hub];
    }

    boolean isHub(long number) {
        return hubIndex(number) >= 0;
    }

    /** Negative for a subscriber that is not a hub. */
    int hubIndex(long number) {
        return Arrays.binarySearch(hubs, number);
    }

    long sliceKey(long hub, int shard) {
        long key = firstKey(shard) + (long) KEYS_PER_HUB * hubIndex(hub);
        while (unscramble(key) <= Numbers.MAX) {
            key++;
        }
        return key;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Sharding that
                && seed == that.seed
                && shards == that.shards
                && Arrays.equals(hubs, that.hubs);
    }

    @Override
    public int hashCode() {
        return Objects.hash(seed, shards, Arrays.hashCode(hubs));
    }

    private long firstKey(int shard) {
        return Math.ceilDiv((long) shard << KEY_BITS, shards);
    }

    private long unscramble(long key) {
        long high = key >>> HALF_BITS;
        long low = key & HALF_MASK;
        for (int round = FEISTEL_ROUNDS - 2; round >= 0; round -= 2) {
            low ^= scramble(high, round + 1);
            high ^= scramble(low, round);
        }
        return high << HALF_BITS | low;
    }

    private long scramble(long half, int round) {
        return Numbers.hash(half | (long) round << HALF_BITS, seed) >>> Long.SIZE - HALF_BITS;
    }
}
