package dev.tercet.kernel;

/**
 * A seeded permutation of the 50-bit numbers. A key's top bits pick the shard, and the rest identify the subscriber
 * within it, so a row need not store its number and nobody can aim numbers at one bucket.
 */
record Keys(long salt) {
    static final int BITS = 50;
    static final long MASK = (1L << BITS) - 1;
    static final int SHARDS = 256;
    static final int REST_BITS = 42;
    static final long REST_MASK = (1L << REST_BITS) - 1;

    private static final int HALF_BITS = BITS / 2;
    private static final long FIRST = 0xff51afd7ed558ccdL;
    private static final long SECOND = 0xc4ceb9fe1a85ec53L;
    private static final long FIRST_INVERSE = 0x4f74430c22a54005L;
    private static final long SECOND_INVERSE = 0x9cb4b2f8129337dbL;

    long of(long number) {
        long mixed = (number ^ salt) * FIRST & MASK;
        return (mixed ^ mixed >>> HALF_BITS) * SECOND & MASK;
    }

    long number(long key) {
        long mixed = key * SECOND_INVERSE & MASK;
        return ((mixed ^ mixed >>> HALF_BITS) * FIRST_INVERSE ^ salt) & MASK;
    }

    static int shard(long key) {
        return (int) (key >>> REST_BITS) & (SHARDS - 1);
    }

    /** One of {@code places} within the key's shard. It never falls as the key rises, whatever the number of places. */
    static int place(long key, int places) {
        return (int) (((key & REST_MASK) >>> (REST_BITS - Integer.SIZE)) * places >>> Integer.SIZE);
    }
}
