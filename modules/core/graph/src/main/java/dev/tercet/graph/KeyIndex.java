package dev.tercet.graph;

/** Finds a key among sorted ones in a step or two. Keys are hashes, so equal ranges hold about equally many. */
final class KeyIndex {
    private final long[] keys;
    private final long least;
    private final int shift;
    /** By range: the place of its first key. One more cell holds the number of keys. */
    private final int[] starts;

    KeyIndex(long[] keys, int size) {
        this.keys = keys;
        least = size == 0 ? 0 : keys[0];
        long span = size == 0 ? 0 : keys[size - 1] - least;
        shift = Long.SIZE - Long.numberOfLeadingZeros(span / Math.max(1, size));
        starts = new int[(int) (span >>> shift) + 2];
        for (int i = 0; i < size; i++) {
            starts[(int) (keys[i] - least >>> shift) + 1]++;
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
        int range = Math.clamp(key - least >> shift, 0, starts.length - 2);
        return LongList.lowerBound(keys, starts[range], starts[range + 1], key);
    }
}
