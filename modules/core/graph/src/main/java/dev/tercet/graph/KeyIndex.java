package dev.tercet.graph;

/** Finds a key among sorted ones in a step or two. Keys are hashes, so equal ranges hold about equally many. */
final class KeyIndex {
    private final long[] keys;
    private final long least;
    private final int shift;
    /** By range: the place of its first key. One more cell holds the number of keys. */
    private final int[] starts;

    /** Nearly all keys lie between the two bounds. Those of hubs' slices may lie anywhere. */
    KeyIndex(long[] keys, long least, long end) {
        this.keys = keys;
        this.least = least;
        shift = Long.SIZE - Long.numberOfLeadingZeros((end - least) / Math.max(1, keys.length));
        starts = new int[(int) (end - least >>> shift) + 4];
        for (long key : keys) {
            starts[range(key) + 1]++;
        }
        for (int range = 1; range < starts.length; range++) {
            starts[range] += starts[range - 1];
        }
    }

    long bytes() {
        return (long) starts.length * Integer.BYTES;
    }

    /** The first place whose key is at least this one, or else the number of keys. */
    int lowerBound(long key) {
        int range = range(key);
        return LongList.lowerBound(keys, starts[range], starts[range + 1], key);
    }

    private int range(long key) {
        return Math.clamp((key - least >> shift) + 1, 0, starts.length - 2);
    }
}
