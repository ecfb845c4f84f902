package dev.tercet.kernel;

/**
 * The rows that have several edges in an epoch, and by mistake a few more. Any other row is read for one edge alone, so
 * it does not matter when that edge's entry is settled.
 */
final class BusyRows {
    private static final int MAX_WORDS = 1 << 18;
    private static final int PAIRS_PER_WORD = 2;

    private final long[][] bitsByShard = new long[Keys.SHARDS][];

    /** @param pairs one for each end of an edge that is in the shard */
    void find(int shard, Pairs pairs) {
        long[] once = new long[Math.min(MAX_WORDS, pairs.length / 2 / PAIRS_PER_WORD + 1)];
        long[] twice = new long[once.length];
        for (int i = 0; i < pairs.length; i += 2) {
            int place = Keys.place(pairs.longs[i], once.length * Long.SIZE);
            twice[place >>> 6] |= once[place >>> 6] & 1L << place;
            once[place >>> 6] |= 1L << place;
        }
        bitsByShard[shard] = twice;
    }

    /** For an end of one of the epoch's edges. */
    boolean has(long key) {
        long[] bits = bitsByShard[Keys.shard(key)];
        int place = Keys.place(key, bits.length * Long.SIZE);
        return (bits[place >>> 6] >>> place & 1) != 0;
    }
}
