package dev.tercet.model;

import java.util.Arrays;

/** Puts row numbers in the order of their keys, by radix sort. */
public final class KeyOrder {
    private KeyOrder() {}

    /**
     * Sorts the first {@code size} keys, none negative, and returns where each one came from. Equal keys keep their
     * order.
     */
    public static int[] sort(long[] keys, int size) {
        int digitBits = size < 1024 ? 6 : 11;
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
            findStarts(from, size, shift, starts);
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
     * Sorts the first {@code size} words, as unsigned numbers, by all but their lowest bits. Returns the array that has
     * them, which may be another.
     */
    public static long[] sortAbove(long[] words, int size, int lowBits) {
        return sortAbove(words, size, lowBits, new long[size]);
    }

    /** The same, where the other array is the caller's. */
    public static long[] sortAbove(long[] words, int size, int lowBits, long[] other) {
        long varying = 0;
        for (int i = 0; i < size; i++) {
            varying |= words[i] ^ words[0];
        }
        varying &= -1L << lowBits;
        if (varying == 0) {
            return words;
        }
        int span = Long.SIZE - Long.numberOfLeadingZeros(varying) - Long.numberOfTrailingZeros(varying);
        int digitBits = Math.ceilDiv(span, Math.ceilDiv(span, size < 1024 ? 6 : 12));
        int mask = (1 << digitBits) - 1;
        long[] from = words;
        long[] to = other;
        int[] starts = new int[mask + 1];
        while (varying != 0) {
            int shift = Long.numberOfTrailingZeros(varying);
            varying &= ~((long) mask << shift);
            findStarts(from, size, shift, starts);
            for (int i = 0; i < size; i++) {
                to[starts[(int) (from[i] >>> shift) & mask]++] = from[i];
            }
            long[] spare = from;
            from = to;
            to = spare;
        }
        return from;
    }

    private static void findStarts(long[] keys, int size, int shift, int[] starts) {
        Arrays.fill(starts, 0);
        for (int i = 0; i < size; i++) {
            starts[(int) (keys[i] >>> shift) & (starts.length - 1)]++;
        }
        for (int digit = 0, sum = 0; digit < starts.length; digit++) {
            int count = starts[digit];
            starts[digit] = sum;
            sum += count;
        }
    }
}
