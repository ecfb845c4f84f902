package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unchecked access to native memory by address. Offsets that come from a file are checked by {@link Page} first. */
final class Raw {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    // A handle, because a segment's own accessors add layers that use up the compiler's inlining budget.
    private static final VarHandle LONG = WORD.varHandle();

    private static final VarHandle INT =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();

    private Raw() {}

    static long get(long address) {
        return (long) LONG.get(ALL, address);
    }

    static void set(long address, long value) {
        LONG.set(ALL, address, value);
    }

    static int getInt(long address) {
        return (int) INT.get(ALL, address);
    }

    static void setInt(long address, int value) {
        INT.set(ALL, address, value);
    }

    static void read(long address, byte[] into, int bytes) {
        MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, into, 0, bytes);
    }

    static void read(long address, long[] into, int from, int words) {
        MemorySegment.copy(ALL, WORD, address, into, from, words);
    }

    static void write(byte[] from, long address, int bytes) {
        MemorySegment.copy(from, 0, ALL, ValueLayout.JAVA_BYTE, address, bytes);
    }

    static void write(long[] words, long address) {
        MemorySegment.copy(words, 0, ALL, WORD, address, words.length);
    }

    static MemorySegment segment(long address, long bytes) {
        return ALL.asSlice(address, bytes);
    }

    static void copy(long from, long to, long bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }
}
