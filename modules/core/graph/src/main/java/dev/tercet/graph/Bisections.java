package dev.tercet.graph;

import java.util.Arrays;

/**
 * Bisects many lists of a {@link Delta}'s cells in step, and without branches, so that their cache misses overlap. The
 * first step leaves each search a power of two of its cells. Searches with as many left then take the same step, which
 * makes for a loop of a few instructions.
 */
final class Bisections {
    static final int MOST = 128;

    private final long[] lists = new long[MOST];
    private final int[] lengths = new int[MOST];
    private final int[] indexes = new int[MOST];

    /** By the logarithm of the length: how many searches there are, and then where they end in the next four arrays. */
    private final int[] levels = new int[Integer.SIZE];

    private final long[] cells = new long[MOST];
    private final long[] firstStepsBytes = new long[MOST];
    private final long[] asked = new long[MOST];
    private final int[] askedIndexes = new int[MOST];
    private int size;
    private int allLengths;

    /** Of all lists that have been added. */
    int cellBytes;

    boolean isFull() {
        return size == MOST;
    }

    /** The list must not be empty. */
    void add(long list, int length, int index) {
        lists[size] = list;
        lengths[size] = length;
        indexes[size++] = index;
        levels[levelOf(length)]++;
        allLengths |= length;
    }

    /** Flips the marks of those numbers that their lists flip, and forgets all searches. */
    void finish(long[] numbers, byte[] marks) {
        if (size == 0) {
            return;
        }
        int top = levelOf(allLengths);
        for (int level = top, start = 0; level >= 0; level--) {
            start += levels[level];
            levels[level] = start - levels[level];
        }
        takeFirstSteps(numbers);
        for (int level = top; level > 0; level--) {
            halve(levels[level], (long) cellBytes << level - 1);
        }
        for (int i = 0, end = size; i < end; i++) {
            marks[askedIndexes[i]] ^= oneIfFlips(cells[i], asked[i]);
        }
        Arrays.fill(levels, 0);
        size = allLengths = 0;
    }

    /** It also puts the longest searches first. */
    private void takeFirstSteps(long[] numbers) {
        for (int i = 0, end = size; i < end; i++) {
            int level = levelOf(lengths[i]);
            int place = levels[level]++;
            long number = numbers[indexes[i]];
            asked[place] = number;
            askedIndexes[place] = indexes[i];
            cells[place] = lists[i];
            firstStepsBytes[place] = (long) cellBytes * (lengths[i] - (1 << level));
        }
        for (int i = 0, end = size; i < end; i++) {
            cells[i] = advance(cells[i], firstStepsBytes[i], asked[i]);
        }
    }

    private void halve(int searches, long stepBytes) {
        for (int i = 0; i < searches; i++) {
            cells[i] = advance(cells[i], stepBytes, asked[i]);
        }
    }

    /** The later cell, unless its neighbour is above the number. */
    static long advance(long cell, long stepBytes, long number) {
        return cell + (stepBytes & ~(number - Delta.neighbourAt(cell + stepBytes) >> 63));
    }

    static byte oneIfFlips(long cell, long number) {
        return (byte) ((Delta.neighbourAt(cell) ^ number) - 1 >>> 63 & Delta.flipAt(cell));
    }

    private static int levelOf(int length) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length);
    }
}
