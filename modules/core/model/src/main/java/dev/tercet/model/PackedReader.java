package dev.tercet.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads what {@link PackedWriter} wrote. Fails with CORRUPT rather than read past the end. */
public final class PackedReader {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private final int end;
    private int position;

    public PackedReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public PackedReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.end = offset + length;
    }

    public boolean hasMore() {
        return position < end;
    }

    int remaining() {
        return end - position;
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < 63 && position < end; shift += 7) {
            byte next = bytes[position++];
            value |= (long) (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw damaged();
    }

    /** @param width from 0 to 7 */
    public long fixed(int width) {
        long word = peek();
        skip(width);
        return word & (1L << Byte.SIZE * width) - 1;
    }

    /** The next eight bytes, of which those past the end may be anything. */
    long peek() {
        return position <= bytes.length - Long.BYTES ? (long) LONGS.get(bytes, position) : lastBytes();
    }

    private long lastBytes() {
        long word = 0;
        for (int at = bytes.length - 1; at >= position; at--) {
            word = word << Byte.SIZE | bytes[at] & 0xff;
        }
        return word;
    }

    /** Steps over the next bytes, and returns a reader of only those. */
    public PackedReader slice(long length) {
        return new PackedReader(bytes, skip(length), (int) length);
    }

    /** Another reader of the bytes that are left. */
    public PackedReader copy() {
        return new PackedReader(bytes, position, end - position);
    }

    int skip(long length) {
        if (length > end - position) {
            throw damaged();
        }
        position += (int) length;
        return position - (int) length;
    }

    private static TercetException damaged() {
        return new TercetException(ErrorCode.CORRUPT, "packed numbers are cut short or too long");
    }
}
