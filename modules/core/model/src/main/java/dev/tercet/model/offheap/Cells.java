package dev.tercet.model.offheap;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * An array of numbers that starts as zeros, and lies either in memory or in a mapped file. A file's pages may come back
 * from the disk at any read. So each line of a file has a checksum, which stays in memory, and every read verifies its
 * line or fails with CORRUPT. One thread writes, and others may read meanwhile.
 */
public final class Cells {
    /** A size must be a multiple of this. It is a line of the processor's cache, so a check fetches nothing more. */
    public static final int LINE_BYTES = 64;

    public static final Cells EMPTY = inMemory(MemorySegment.NULL);

    private static final int LINE_WORDS = LINE_BYTES / Long.BYTES;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR.withOrder(ByteOrder.LITTLE_ENDIAN);

    /**
     * A constant segment and constant handles compile to a bare load or store. Any other segment takes so many
     * instructions that the processor cannot look ahead to the next cache miss.
     */
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final VarHandle LONG_AT = LONG.withByteAlignment(1).varHandle();
    private static final VarHandle INT_AT = INT.withByteAlignment(1).varHandle();
    private static final VarHandle CHAR_AT = CHAR.withByteAlignment(1).varHandle();

    private final MemorySegment bytes;
    private final @Nullable MemorySegment checksums;
    private final Runnable onDamage;
    private final long address;

    /** The size, if the cells may be reached by their address. It is 0 for those on the heap or in a file. */
    private final long directBytes;

    /** Odd during a write. It lets a reader tell damage from a line that is just being changed. */
    private long version;

    private Cells(MemorySegment bytes, @Nullable MemorySegment checksums, Runnable onDamage) {
        this.bytes = bytes;
        this.checksums = checksums;
        this.onDamage = onDamage;
        this.address = bytes.address();
        this.directBytes = checksums == null && bytes.isNative() ? bytes.byteSize() : 0;
    }

    /** Memory off the heap must not be freed while the cells are in use. Nothing checks that. */
    public static Cells inMemory(MemorySegment bytes) {
        return new Cells(bytes, null, () -> {});
    }

    /**
     * @param checksums {@link #checksumBytes} of zeroed memory
     * @param onDamage is run by the reader that finds any, before it fails
     */
    public static Cells inFile(MemorySegment bytes, MemorySegment checksums, Runnable onDamage) {
        return new Cells(bytes, checksums, onDamage);
    }

    public static long wholeLines(long bytes) {
        return Math.ceilDiv(bytes, LINE_BYTES) * LINE_BYTES;
    }

    public static long checksumBytes(long bytes) {
        return bytes / LINE_BYTES * Integer.BYTES;
    }

    public long byteSize() {
        return bytes.byteSize();
    }

    /** Whole lines, which from now on may be used only through the slice. */
    public Cells slice(long offset, long size) {
        return new Cells(
                bytes.asSlice(offset, size),
                checksums == null ? null : checksums.asSlice(checksumBytes(offset), checksumBytes(size)),
                onDamage);
    }

    /** Copies the others to the start of these, and returns these. */
    public Cells copyFrom(Cells others) {
        if (checksums == null && others.checksums == null) {
            bytes.copyFrom(others.bytes);
        } else {
            for (long index = 0; index < others.byteSize() / Long.BYTES; index++) {
                setLong(index, others.getLong(index));
            }
        }
        return this;
    }

    public long getLong(long index) {
        return isDirect(index, Long.BYTES)
                ? (long) LONG_AT.get(ALL, address + index * Long.BYTES)
                : indirectLong(index);
    }

    public int getInt(long index) {
        return isDirect(index, Integer.BYTES)
                ? (int) INT_AT.get(ALL, address + index * Integer.BYTES)
                : indirectInt(index);
    }

    public char getChar(long index) {
        return isDirect(index, Character.BYTES)
                ? (char) CHAR_AT.get(ALL, address + index * Character.BYTES)
                : indirectChar(index);
    }

    public void setLong(long index, long value) {
        if (isDirect(index, Long.BYTES)) {
            LONG_AT.set(ALL, address + index * Long.BYTES, value);
        } else if (checksums == null) {
            bytes.setAtIndex(LONG, index, value);
        } else {
            change(checksums, index, -1L, 0, value);
        }
    }

    /** It verifies nothing, since no value leaves these cells, and the next read still finds any damage. */
    public void addLong(long index, long amount) {
        setLong(index, amount + (isDirect(index, Long.BYTES) ? getLong(index) : bytes.getAtIndex(LONG, index)));
    }

    public void setInt(long index, int value) {
        if (isDirect(index, Integer.BYTES)) {
            INT_AT.set(ALL, address + index * Integer.BYTES, value);
        } else if (checksums == null) {
            bytes.setAtIndex(INT, index, value);
        } else {
            change(checksums, index >>> 1, 0xffffffffL, (index & 1) * Integer.SIZE, value);
        }
    }

    public void setChar(long index, char value) {
        if (isDirect(index, Character.BYTES)) {
            CHAR_AT.set(ALL, address + index * Character.BYTES, value);
        } else if (checksums == null) {
            bytes.setAtIndex(CHAR, index, value);
        } else {
            change(checksums, index >>> 2, 0xffffL, (index & 3) * Character.SIZE, value);
        }
    }

    /** 0 unless it may be reached that way. */
    long addressOfWord(long index) {
        return isDirect(index, Long.BYTES) ? address + index * Long.BYTES : 0;
    }

    static long wordAt(long address) {
        return (long) LONG_AT.get(ALL, address);
    }

    /** An index that is out of bounds takes the other way too, where the segment refuses it. */
    private boolean isDirect(long index, int width) {
        return Long.compareUnsigned(index, directBytes >>> Integer.numberOfTrailingZeros(width)) < 0;
    }

    private long indirectLong(long index) {
        return checksums == null ? bytes.getAtIndex(LONG, index) : verified(checksums, index);
    }

    private int indirectInt(long index) {
        return checksums == null
                ? bytes.getAtIndex(INT, index)
                : (int) (verified(checksums, index >>> 1) >>> (index & 1) * Integer.SIZE);
    }

    private char indirectChar(long index) {
        return checksums == null
                ? bytes.getAtIndex(CHAR, index)
                : (char) (verified(checksums, index >>> 2) >>> (index & 3) * Character.SIZE);
    }

    /** The word is read once, so the value that is returned is the one that was verified. */
    private long verified(MemorySegment sums, long index) {
        long line = index / LINE_WORDS;
        int place = (int) (index % LINE_WORDS);
        while (true) {
            long before = version;
            VarHandle.loadLoadFence();
            long wanted = 0;
            int sum = 0;
            for (int i = 0; i < LINE_WORDS; i++) {
                long word = bytes.getAtIndex(LONG, line * LINE_WORDS + i);
                wanted = i == place ? word : wanted;
                sum += term(i, word);
            }
            if (sum == sums.getAtIndex(INT, line)) {
                return wanted;
            }
            VarHandle.loadLoadFence();
            if (before % 2 == 0 && before == version) {
                onDamage.run();
                throw new TercetException(ErrorCode.CORRUPT, "a scratch file fails its checksum");
            }
            Thread.onSpinWait();
        }
    }

    /** The checksum moves by as much as the line does. So damage needs no check here: it stays, and a read finds it. */
    private void change(MemorySegment sums, long index, long mask, long shift, long value) {
        long line = index / LINE_WORDS;
        int place = (int) (index % LINE_WORDS);
        long old = bytes.getAtIndex(LONG, index);
        long word = (old & ~(mask << shift)) | (value & mask) << shift;
        int sum = sums.getAtIndex(INT, line) - term(place, old) + term(place, word);
        version++;
        VarHandle.storeStoreFence();
        bytes.setAtIndex(LONG, index, word);
        sums.setAtIndex(INT, line, sum);
        VarHandle.storeStoreFence();
        version++;
    }

    /** A multiplicative hash with another odd factor for each place. Zero adds nothing, and any one bit changes it. */
    private static int term(int place, long word) {
        return (int) (word * (GOLDEN_RATIO * (2 * place + 1)) >>> Integer.SIZE);
    }
}
