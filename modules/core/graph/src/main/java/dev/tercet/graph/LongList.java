package dev.tercet.graph;

import java.util.Arrays;

/** A growable list, whose fields are open to inner loops. */
final class LongList {
    long[] values;
    int size;

    LongList() {
        this(16);
    }

    LongList(int capacity) {
        values = new long[capacity];
    }

    void add(long value) {
        reserve(1);
        values[size++] = value;
    }

    void addAll(long[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, values, size, to - from);
        size += to - from;
    }

    void reserve(int more) {
        if (size + more > values.length) {
            grow(more);
        }
    }

    /** Apart from the check, so that the compiler finds that small enough to inline. */
    private void grow(int more) {
        values = Arrays.copyOf(values, Math.max(size + more, 2 * values.length));
    }

    long[] toArray() {
        return Arrays.copyOf(values, size);
    }

    /** Keeps those of its ascending values that are after one number and not after another. */
    void keepBetween(long after, long through) {
        int from = firstAfter(values, 0, size, after);
        size = firstAfter(values, from, size, through) - from;
        System.arraycopy(values, from, values, 0, size);
    }

    /** Like {@link #lowerBound}, for the first greater value. The given one may be the largest long. */
    static int firstAfter(long[] sorted, int from, int to, long value) {
        return value == Long.MAX_VALUE ? to : lowerBound(sorted, from, to, value + 1);
    }

    /** Of a range of ascending numbers, adds those that this ascending list lacks, and removes those that it has. */
    void flip(long[] numbers, int from, int to) {
        reserve(to - from);
        int end = size + to - from;
        int written = end;
        int unread = size;
        boolean areFar = size > 32L * (to - from);
        for (int i = to - 1; i >= from; i--) {
            if (areFar) {
                int moved = unread - lowerBound(values, 0, unread, numbers[i] + 1);
                unread -= moved;
                written -= moved;
                System.arraycopy(values, unread, values, written, moved);
            }
            while (unread > 0 && values[unread - 1] > numbers[i]) {
                values[--written] = values[--unread];
            }
            if (unread > 0 && values[unread - 1] == numbers[i]) {
                unread--;
            } else {
                values[--written] = numbers[i];
            }
        }
        if (written > unread) {
            System.arraycopy(values, written, values, unread, end - written);
        }
        size = unread + end - written;
    }

    /** The first index in an ascending range whose value is at least the given one, or else the range's end. */
    static int lowerBound(long[] sorted, int from, int to, long value) {
        if (from == to) {
            return to;
        }
        int base = from;
        // Arithmetic instead of a branch, which the processor would mispredict half the time.
        for (int length = to - from; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            base += half & (int) (sorted[base + half - 1] - value >> 63);
        }
        return base + (int) (sorted[base] - value >>> 63);
    }
}
