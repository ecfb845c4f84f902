package dev.tercet.kernel;

import java.util.Arrays;

/** A list of (key, value) pairs whose array is reused from batch to batch. */
final class Pairs {
    private static final int ALWAYS_KEPT_LONGS = 1 << 16;

    long[] longs = {};
    /** Twice the number of pairs. */
    int length;

    void add(long key, long value) {
        if (length == longs.length) {
            reserve(2);
        }
        longs[length] = key;
        longs[length + 1] = value;
        length += 2;
    }

    void addAll(long[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, longs, length, to - from);
        length += to - from;
    }

    void reserve(int moreLongs) {
        if (length + moreLongs > longs.length) {
            longs = Arrays.copyOf(longs, Math.max(length + moreLongs, length / 4 * 6 + 16));
        }
    }

    long[] toArray() {
        return Arrays.copyOf(longs, length);
    }

    /** Also lets the array go if an unusual batch left it far too big. */
    void clear() {
        if (longs.length > Math.max(ALWAYS_KEPT_LONGS, 16L * length)) {
            longs = new long[0];
        }
        length = 0;
    }
}
