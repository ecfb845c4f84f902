package dev.tercet.model;

/** How a tally divides its subscribers. It is part of the stored format. */
public final class TallyShards {
    public static final int COUNT = 16;

    private TallyShards() {}

    /** Shards need a hash that is independent of those that choose a subscriber's home and part. */
    public static long seedFor(long clusterSeed) {
        return Numbers.hash(COUNT, clusterSeed);
    }

    /** @param seed from {@link #seedFor} */
    public static int of(long number, long seed) {
        return (int) (Numbers.hash(number, seed) >>> (Long.SIZE - Integer.numberOfTrailingZeros(COUNT)));
    }
}
