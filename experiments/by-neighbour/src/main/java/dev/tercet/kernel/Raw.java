package dev.tercet.kernel;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unchecked little-endian access to native memory by address. */
final class Raw {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    // Handles, because a segment's own accessors add layers that use up the compiler's inlining budget.
    private static final VarHandle LONG =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
    private static final VarHandle INT =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
    private static final VarHandle BYTE = ValueLayout.JAVA_BYTE.varHandle();

    private Raw() {}

    static long getLong(long address) {
        return (long) LONG.get(ALL, address);
    }

    static void putLong(long address, long value) {
        LONG.set(ALL, address, value);
    }

    static int getInt(long address) {
        return (int) INT.get(ALL, address);
    }

    static void putInt(long address, int value) {
        INT.set(ALL, address, value);
    }

    static byte getByte(long address) {
        return (byte) BYTE.get(ALL, address);
    }

    static void putByte(long address, byte value) {
        BYTE.set(ALL, address, value);
    }

    /** Selects the low {@code width} bytes of a word, for a width of 1 to 8. */
    static long mask(int width) {
        return -1L >>> (Long.SIZE - Byte.SIZE * width);
    }

    /** Reads a whole word to get {@code width} bytes, so every block ends in a word of padding. */
    static long get(long address, int width) {
        return getLong(address) & mask(width);
    }

    /** Two overlapping stores where they fit: reading a word that was just partly written stalls the processor. */
    static void put(long address, int width, long value) {
        if (width >= Integer.BYTES) {
            putInt(address, (int) value);
            putInt(address + width - Integer.BYTES, (int) (value >>> Byte.SIZE * (width - Integer.BYTES)));
        } else {
            putLong(address, getLong(address) & ~mask(width) | value);
        }
    }

    static void read(long address, byte[] to, int offset, int bytes) {
        MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, to, offset, bytes);
    }

    static void write(byte[] from, int offset, long address, int bytes) {
        MemorySegment.copy(from, offset, ALL, ValueLayout.JAVA_BYTE, address, bytes);
    }

    /** The ranges may overlap. */
    static void move(long from, long to, long bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }
}
