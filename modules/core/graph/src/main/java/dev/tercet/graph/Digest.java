package dev.tercet.graph;

import dev.tercet.model.Numbers;

/**
 * The number of a shard's entries, and a checksum of them that does not depend on their order or encoding. A shard
 * carries it from epoch to epoch, so a rewrite can be checked and replicas can be compared at any epoch.
 *
 * <p>It covers ages, but not dates. Those fade when a file is rewritten, which is no change to the graph. So
 * replicas compare a {@link DateSample} of them.
 */
public record Digest(long entries, long checksum) {
    private static final long SALT = 0x5465726365743031L;

    /** What one entry adds to the checksum. */
    static long hash(long key, long neighbour) {
        return Numbers.hash(neighbour, Numbers.hash(key, SALT));
    }

    /** What an entry's age adds on top. */
    static long hashOfAge(long key, long neighbour, int age) {
        return age == Ages.NONE ? 0 : hash(key, neighbour | (long) age << Sharding.KEY_BITS);
    }

    /** The sum of {@link #hash} over a range of a row. */
    static long sum(long key, long[] neighbours, int from, int to) {
        long seed = Numbers.hash(key, SALT);
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += Numbers.hash(neighbours[i], seed);
        }
        return sum;
    }

    /** The same for {@link #hashOfAge}. */
    static long sumOfAges(long key, long[] neighbours, long[] values, int from, int to) {
        long seed = Numbers.hash(key, SALT);
        long sum = 0;
        for (int i = from; i < to; i++) {
            long age = values[i] & Ages.MASK;
            // A mask instead of a branch, so that the compiler can take several entries at once.
            sum += Numbers.hash(neighbours[i] | age << Sharding.KEY_BITS, seed) & -age >> 63;
        }
        return sum;
    }
}
