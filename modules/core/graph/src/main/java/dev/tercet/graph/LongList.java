package dev.tercet.graph;

import java.util.Arrays;

/** A growable list, whose fields are open to inner loops. */
final class LongList {
    long[] values = new long[16];
    int size;

    void add(long value) {
        reserve(1);
        values[size++] = value;
    }

    void reserve(int more) {
        if (size + more > values.length) {
            values = Arrays.copyOf(values, Math.max(size + more, 2 * values.length));
        }
    }

    long[] toArray() {
        return Arrays.copyOf(values, size);
    }

    /** Becomes the numbers that are in exactly one of two ascending lists. Of the second, only a range is used. */
    void setToDifference(long[] first, int firstSize, long[] second, int from, int to) {
        size = 0;
        reserve(firstSize + to - from);
        int next = 0;
        for (int i = from; i < to; i++) {
            while (next < firstSize && first[next] < second[i]) {
                values[size++] = first[next++];
            }
            if (next < firstSize && first[next] == second[i]) {
                next++;
            } else {
                values[size++] = second[i];
            }
        }
        System.arraycopy(first, next, values, size, firstSize - next);
        size += firstSize - next;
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
