package dev.tercet.model;

import java.util.Arrays;

/** Puts row numbers in the order of their keys, by radix sort. */
public final class KeyOrder {
    /** Fewer words are sorted by short digits, and all alike. */
    private static final int MANY = 1024;

    /** Words this near to each other take three passes at most. */
    private static final long NEAR = 1L << 34;

    private KeyOrder() {}

    /**
     * Sorts the first {@code size} keys, none negative, and returns where each one came from. Equal keys keep their
     * order.
     */
    public static int[] sort(long[] keys, int size) {
        int digitBits = size < MANY ? 6 : 11;
        int mask = (1 << digitBits) - 1;
        int[] order = new int[size];
        long varying = 0;
        for (int i = 0; i < size; i++) {
            order[i] = i;
            varying |= keys[i] ^ keys[0];
        }
        long[] from = keys;
        long[] to = new long[size];
        int[] nextOrder = new int[size];
        int[] starts = new int[mask + 1];
        while (varying != 0) {
            int shift = Long.numberOfTrailingZeros(varying);
            varying &= ~((long) mask << shift);
            findStarts(from, size, 0, shift, starts);
            for (int i = 0; i < size; i++) {
                int place = starts[(int) (from[i] >>> shift) & mask]++;
                to[place] = from[i];
                nextOrder[place] = order[i];
            }
            long[] spareKeys = from;
            from = to;
            to = spareKeys;
            int[] spareOrder = order;
            order = nextOrder;
            nextOrder = spareOrder;
        }
        System.arraycopy(from, 0, keys, 0, size);
        return order;
    }

    /**
     * Sorts the first {@code size} words, as unsigned numbers, by all but their lowest bits, of which there must be some. Returns the array that has
     * them, which may be another.
     */
    public static long[] sortAbove(long[] words, int size, int lowBits) {
        return sortAbove(words, size, lowBits, new long[size]);
    }

    /**
     * The same, where the other array is the caller's. Most of a region's numbers lie close together, so the few others are
     * sorted apart. They would nearly double the digits, and a pass is slowest where most words have the same digit.
     */
    public static long[] sortAbove(long[] words, int size, int lowBits, long[] other) {
        if (size < MANY || NEAR >>> Long.SIZE - lowBits != 0) {
            return byDigits(words, size, lowBits, other);
        }
        long middle = median(words[0] >>> lowBits, words[size / 2] >>> lowBits, words[size - 1] >>> lowBits);
        int near = 0;
        for (int i = 0; i < size; i++) {
            long word = words[i];
            words[near] = word;
            other[i - near] = word;
            near += (int) (Math.abs((word >>> lowBits) - middle) - NEAR >>> 63);
        }
        long[] far = byDigits(Arrays.copyOf(other, size - near), size - near, lowBits, new long[size - near]);
        long[] sorted = byDigits(words, near, lowBits, other);
        int below = 0;
        while (below < far.length && far[below] >>> lowBits < middle) {
            below++;
        }
        System.arraycopy(sorted, 0, sorted, below, near);
        System.arraycopy(far, 0, sorted, 0, below);
        System.arraycopy(far, below, sorted, below + near, far.length - below);
        return sorted;
    }

    private static long median(long a, long b, long c) {
        return Math.clamp(c, Math.min(a, b), Math.max(a, b));
    }

    private static long[] byDigits(long[] words, int size, int lowBits, long[] other) {
        long least = Long.MAX_VALUE;
        long greatest = 0;
        for (int i = 0; i < size; i++) {
            least = Math.min(least, words[i] >>> lowBits);
            greatest = Math.max(greatest, words[i] >>> lowBits);
        }
        if (least >= greatest) {
            return words;
        }
        int span = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
        int digitBits = Math.ceilDiv(span, Math.ceilDiv(span, size < MANY ? 6 : 12));
        long[] from = words;
        long[] to = other;
        int[] starts = new int[1 << digitBits];
        for (int shift = lowBits; shift < lowBits + span; shift += digitBits) {
            findStarts(from, size, least << lowBits, shift, starts);
            deal(from, to, size, least << lowBits, shift, starts);
            long[] spare = from;
            from = to;
            to = spare;
        }
        return from;
    }

    private static void deal(long[] from, long[] to, int size, long origin, int shift, int[] starts) {
        for (int i = 0; i < size; i++) {
            to[starts[(int) (from[i] - origin >>> shift) & starts.length - 1]++] = from[i];
        }
    }

    private static void findStarts(long[] keys, int size, long origin, int shift, int[] starts) {
        Arrays.fill(starts, 0);
        for (int i = 0; i < size; i++) {
            starts[(int) (keys[i] - origin >>> shift) & (starts.length - 1)]++;
        }
        for (int digit = 0, sum = 0; digit < starts.length; digit++) {
            int count = starts[digit];
            starts[digit] = sum;
            sum += count;
        }
    }
}
