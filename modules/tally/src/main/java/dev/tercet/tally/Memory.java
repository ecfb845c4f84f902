package dev.tercet.tally;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Zeroed memory that is freed together. Small pieces come from the heap, so that a small table costs next to nothing. */
final class Memory implements AutoCloseable {
    private static final long NATIVE_FROM_BYTES = 64 << 10;
    private static final int CACHE_LINE_BYTES = 64;

    private Arena arena;

    MemorySegment allocate(long bytes) {
        if (bytes < NATIVE_FROM_BYTES) {
            return MemorySegment.ofArray(new long[(int) (bytes + 7) / 8]);
        }
        if (arena == null) {
            arena = Arena.ofShared();
        }
        return arena.allocate(bytes, CACHE_LINE_BYTES);
    }

    @Override
    public void close() {
        if (arena != null) {
            arena.close();
            arena = null;
        }
    }
}
