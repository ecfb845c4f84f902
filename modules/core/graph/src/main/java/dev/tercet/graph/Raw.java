package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/** Unchecked access to native memory by address. No address that is used here comes from a file or a message. */
final class Raw {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    // Handles, because a segment's own accessors add layers that use up the compiler's inlining budget.
    private static final VarHandle LONG = ValueLayout.JAVA_LONG_UNALIGNED.varHandle();

    private Raw() {}

    static long get(long address) {
        return (long) LONG.get(ALL, address);
    }

    static void set(long address, long value) {
        LONG.set(ALL, address, value);
    }

    static void read(long address, long[] into, int at, int words) {
        MemorySegment.copy(ALL, ValueLayout.JAVA_LONG_UNALIGNED, address, into, at, words);
    }

    static void write(long[] from, int words, long address) {
        MemorySegment.copy(from, 0, ALL, ValueLayout.JAVA_LONG_UNALIGNED, address, words);
    }

    static void copy(long from, long to, long words) {
        MemorySegment.copy(ALL, from, ALL, to, words * Long.BYTES);
    }
}
