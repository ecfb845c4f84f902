package dev.tercet.kernel;

import java.util.Arrays;

/**
 * Brings a list of addresses into cache. Java has no prefetch instruction, but the processor overlaps the misses of a
 * tight loop of independent loads, which makes each about twenty times cheaper.
 */
final class Prefetch {
    private static final int LINE_BYTES = 64;
    private static final int USUAL_LINES = 6;

    /** Keeps the compiler from dropping the loads. */
    long sink;

    private long[] addresses = new long[64];
    private int size;

    void add(long address) {
        reserve(1);
        addresses[size++] = address;
    }

    /** Adds every cache line from the first address to the last, both included. */
    void addRange(long first, long last) {
        long line = first & -LINE_BYTES;
        int lines = (int) ((last - line) >>> 6) + 1;
        reserve(lines + USUAL_LINES);
        // Writing a fixed number, and keeping only some, spares a mispredicted branch for each short range.
        for (int i = 0; i < USUAL_LINES; i++) {
            addresses[size + i] = line + (long) i * LINE_BYTES;
        }
        for (int i = USUAL_LINES; i < lines; i++) {
            addresses[size + i] = line + (long) i * LINE_BYTES;
        }
        size += lines;
    }

    /** Loads what was added, which must not have been freed since. */
    void run() {
        long sum = 0;
        for (int i = 0; i < size; i++) {
            sum += Raw.getByte(addresses[i]);
        }
        sink = sum;
        size = 0;
    }

    private void reserve(int more) {
        if (size + more > addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * (size + more));
        }
    }
}
