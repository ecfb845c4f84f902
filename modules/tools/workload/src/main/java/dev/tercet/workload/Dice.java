package dev.tercet.workload;

/** Randomness without state: a draw is a hash of what it is for. The mixer is SplitMix64's. */
final class Dice {
    private Dice() {}

    static long roll(long key, long index) {
        long z = key + (index + 1) * 0x9e3779b97f4a7c15L;
        z = (z ^ z >>> 30) * 0xbf58476d1ce4e5b9L;
        z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
        return z ^ z >>> 31;
    }

    static long key(long seed, String purpose) {
        return roll(roll(0, seed), purpose.hashCode());
    }

    static long below(long roll, long bound) {
        return Math.unsignedMultiplyHigh(roll, bound);
    }

    static double fraction(long roll) {
        return (roll >>> 11) * 0x1p-53;
    }

    /** Where a random permutation of 0 to size - 1, chosen by the key, takes the index. */
    static long shuffle(long key, long index, long size) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(size - 1 | 1);
        long mask = (1L << bits) - 1;
        int half = bits / 2 + 1;
        long value = index;
        // Each step permutes the enclosing power of two, so repeating them comes back into range.
        do {
            value = (value + key) * 0xbf58476d1ce4e5b9L & mask;
            value = ((value ^ value >>> half) + (key >>> 21)) * 0x94d049bb133111ebL & mask;
            value = ((value ^ value >>> half) + (key >>> 42)) * 0x9e3779b97f4a7c15L & mask;
            value ^= value >>> half;
        } while (value >= size);
        return value;
    }

    /** The index that {@link #shuffle} takes to the value. */
    static long unshuffle(long key, long value, long size) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(size - 1 | 1);
        long mask = (1L << bits) - 1;
        int half = bits / 2 + 1;
        long index = value;
        // The factors are the inverses of those above, modulo any power of two.
        do {
            index = (index ^ index >>> half) * 0xf1de83e19937733dL - (key >>> 42) & mask;
            index = (index ^ index >>> half) * 0x319642b2d24d8ec3L - (key >>> 21) & mask;
            index = (index ^ index >>> half) * 0x96de1b173f119089L - key & mask;
        } while (index >= size);
        return index;
    }
}
