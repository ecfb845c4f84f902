package dev.tercet.model;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Appends small non-negative numbers to a growing array, for {@link PackedReader}. */
public final class PackedWriter {
    private byte[] bytes;
    private int size;

    public PackedWriter(int capacity) {
        bytes = new byte[capacity];
    }

    /** Seven bits a byte, lowest first. */
    public PackedWriter varint(long value) {
        reserve(10);
        long rest = value;
        while (rest >>> 7 != 0) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
        return this;
    }

    /** The lowest {@code width} bytes, lowest first. */
    public PackedWriter fixed(long value, int width) {
        reserve(Long.BYTES);
        PackedReader.LONGS.set(bytes, size, value);
        size += width;
        return this;
    }

    /** The first few, with eight bytes each. */
    PackedWriter words(long[] words, int count) {
        reserve(Long.BYTES * count);
        ByteBuffer.wrap(bytes)
                .position(size)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .put(words, 0, count);
        size += Long.BYTES * count;
        return this;
    }

    /** The bytes that {@link #fixed} needs for it. */
    public static int widthOf(long value) {
        return Long.SIZE + 7 - Long.numberOfLeadingZeros(value) >>> 3;
    }

    public PackedWriter append(PackedWriter other) {
        reserve(other.size);
        System.arraycopy(other.bytes, 0, bytes, size, other.size);
        size += other.size;
        return this;
    }

    public int size() {
        return size;
    }

    /** Of what has been written so far. */
    public PackedReader reader() {
        return new PackedReader(bytes, 0, size);
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** What they have written, one after the other. */
    public static byte[] join(List<PackedWriter> pieces) {
        PackedWriter all =
                new PackedWriter(pieces.stream().mapToInt(PackedWriter::size).sum());
        pieces.forEach(all::append);
        return all.bytes;
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            grow(more);
        }
    }

    /** Apart from the check, so that the compiler finds that small enough to inline. */
    private void grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
}
