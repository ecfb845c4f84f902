package dev.tercet.graph;

/**
 * Brings native memory into the processor's cache. Java has no prefetch instruction, but the processor overlaps the
 * misses of a tight loop of independent loads.
 */
final class Prefetch {
    private static final int LINE_BYTES = 64;
    private static final int USUAL_LINES = 4;
    /** Beyond this the processor's own prefetcher takes over. */
    private static final int MAX_LINES = 32;

    private final LongList addresses = new LongList();

    /** Only written to, so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    void add(long address) {
        addresses.add(address);
    }

    /** Loads at once, which is cheaper in a loop that does little else. */
    void touch(long address) {
        loaded += Raw.get(address);
    }

    /** The range may be empty. */
    void add(long start, long end) {
        long line = start & -LINE_BYTES;
        int lines = (int) Math.min(MAX_LINES, end - line + LINE_BYTES - 1 >>> 6);
        addresses.reserve(MAX_LINES);
        long[] values = addresses.values;
        // Writing a fixed number, and keeping only some, spares a mispredicted branch for each short range.
        for (int i = 0; i < USUAL_LINES; i++) {
            values[addresses.size + i] = line + (long) i * LINE_BYTES;
        }
        for (int i = USUAL_LINES; i < lines; i++) {
            values[addresses.size + i] = line + (long) i * LINE_BYTES;
        }
        addresses.size += lines;
    }

    /** Loads what was added, which must not have been freed since. */
    void run() {
        long sum = 0;
        for (int i = 0; i < addresses.size; i++) {
            sum += Raw.get(addresses.values[i]);
        }
        loaded = sum;
        addresses.size = 0;
    }
}
