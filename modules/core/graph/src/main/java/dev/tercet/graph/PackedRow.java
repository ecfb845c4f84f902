package dev.tercet.graph;

import dev.tercet.model.Dates;
import dev.tercet.model.offheap.Memory;

/**
 * One row of a {@link Layer}, given by its native address. Its bytes depend only on its edits and the layer's base date,
 * so a merge copies the rows that it does not touch. Everything is little-endian, and the least bit comes first.
 *
 * <pre>
 * row   = head (8) | count | cells, without gaps | zero bits up to a whole byte
 * head  = key (bits 0-49) | bits for a neighbour (50-55) | bits for a code (56-61) | has ages (62) | 0
 * count = cells (1, from 1 to 127) | gains less losses (1, signed)      or      0 (2) | the same two (4 each)
 * cell  = neighbour | code
 * code  = age (8 bits, if the row has ages) | FLIPS | SETS_DATE | date
 * date  = 0 for none, or 1 + twice its distance from the base date, less 1 if it is earlier
 * </pre>
 *
 * Fields are read and written as whole words, so {@link #PADDING} must follow the last row.
 */
final class PackedRow {
    static final int PADDING = 32;

    /** A row without cells, for keys that a layer lacks. */
    static final long EMPTY = new Memory().allocate(PADDING);

    private static final int MAX_SHORT = 127;
    private static final int SHORT_CELLS_AT = 10;
    private static final int LONG_CELLS_AT = 18;
    private static final int CODE_BITS_SHIFT = 56;
    private static final int HAS_AGES_SHIFT = 62;
    private static final int MAX_CODE_BITS = Value.DATE_SHIFT + Integer.SIZE;
    private static final long UNDATED = (1L << Value.DATE_SHIFT) - 1;

    private PackedRow() {}

    static long key(long row) {
        return Raw.get(row) & Sharding.KEY_MASK;
    }

    static int size(long row) {
        return isShort(row) ? shortSize(row) : Raw.getInt(row + SHORT_CELLS_AT);
    }

    /** Gains less losses. */
    static int netChange(long row) {
        return isShort(row) ? (byte) (Raw.getInt(row + Long.BYTES) >> Byte.SIZE) : Raw.getInt(row + LONG_CELLS_AT - 4);
    }

    /** Where the next row begins. */
    static long end(long row) {
        return cells(row) + ((long) size(row) * cellBits(Raw.get(row)) + 7 >>> 3);
    }

    /** Whether the head and count allow a row that ends by this address. Nothing that reads it then goes beyond. */
    static boolean fits(long row, long limit) {
        long head = Raw.get(row);
        return head >= 0
                && neighbourBits(head) > 0
                && neighbourBits(head) <= Sharding.KEY_BITS
                && codeBits(head) <= MAX_CODE_BITS
                && size(row) > 0
                && end(row) <= limit;
    }

    static long neighbour(long row, int index) {
        long head = Raw.get(row);
        return bits(cells(row), (long) index * cellBits(head), neighbourBits(head));
    }

    static long edit(long row, int index, int baseDate) {
        long head = Raw.get(row);
        long at = (long) index * cellBits(head) + neighbourBits(head);
        return editOf(bits(cells(row), at, codeBits(head)) << skippedBits(head), baseDate);
    }

    /** The first cell from this one on whose neighbour is at least the given one, or else the row's size. */
    static int lowerBound(long row, int from, long neighbour) {
        long head = Raw.get(row);
        long cells = cells(row);
        int base = from;
        for (int length = size(row) - from; length > 0; ) {
            int half = length >>> 1;
            long middle = bits(cells, (long) (base + half) * cellBits(head), neighbourBits(head));
            // Arithmetic instead of a branch, which the processor would mispredict half the time.
            base += length - half & (int) (middle - neighbour >> 63);
            length = half;
        }
        return base;
    }

    /** Sets the lists to the ascending neighbours of a range of the cells, and the edit of each. */
    static void read(long row, int from, int to, int baseDate, LongList neighbours, LongList edits) {
        long head = Raw.get(row);
        long cells = cells(row);
        int size = to - from;
        neighbours.size = edits.size = 0;
        neighbours.reserve(size);
        edits.reserve(size);
        for (int i = 0; i < size; i++) {
            long at = (long) (from + i) * cellBits(head);
            neighbours.values[i] = bits(cells, at, neighbourBits(head));
            edits.values[i] =
                    editOf(bits(cells, at + neighbourBits(head), codeBits(head)) << skippedBits(head), baseDate);
        }
        neighbours.size = edits.size = size;
    }

    /** Appends the neighbours that a range of the cells add or remove. */
    static void appendFlipped(long row, int from, int to, LongList list) {
        long head = Raw.get(row);
        long cells = cells(row);
        int cellBits = cellBits(head);
        int neighbourBits = neighbourBits(head);
        int flipAt = neighbourBits + Ages.BITS - skippedBits(head);
        if (flipAt >= cellBits) {
            return;
        }
        list.reserve(to - from);
        long[] neighbours = list.values;
        int size = list.size;
        for (long at = (long) from * cellBits, end = (long) to * cellBits; at < end; at += cellBits) {
            neighbours[size] = bits(cells, at, neighbourBits);
            size += (int) bits(cells, at + flipAt, 1);
        }
        list.size = size;
    }

    static long mostBytes(int size) {
        return LONG_CELLS_AT + (long) size * Math.ceilDiv(Sharding.KEY_BITS + MAX_CODE_BITS, Byte.SIZE);
    }

    /** Writes rows from their pieces. The head depends on all of those, so each is first measured, and later appended. */
    static final class Writer {
        private final int baseDate;
        private int size;
        private int net;
        private long allCodes;
        private long lastNeighbour;
        private long head;
        private long at;
        private long pending;
        private int pendingBits;

        Writer(int baseDate) {
            this.baseDate = baseDate;
        }

        void measure(LongList neighbours, LongList edits) {
            for (int i = 0; i < edits.size; i++) {
                long edit = edits.values[i];
                // Of the edits that flip their entry, the gains are those that set a date.
                net += (int) (edit >>> Ages.BITS & 1) * ((int) (edit >>> Ages.BITS & 2) - 1);
                allCodes |= codeOf(edit, baseDate);
                lastNeighbour = neighbours.values[i];
            }
            size += edits.size;
        }

        /** The cells that have been measured. */
        int size() {
            return size;
        }

        /** For a row of at least one cell. */
        void begin(long row, long key) {
            long hasAges = Value.age(allCodes) == Ages.NONE ? 0 : 1;
            head = key
                    | (long) bitsOf(lastNeighbour | 1) << Sharding.KEY_BITS
                    | (long) bitsOf(allCodes >>> (hasAges == 0 ? Ages.BITS : 0)) << CODE_BITS_SHIFT
                    | hasAges << HAS_AGES_SHIFT;
            Raw.set(row, head);
            Raw.setInt(row + Long.BYTES, size > MAX_SHORT ? 0 : size | net << Byte.SIZE);
            if (size > MAX_SHORT) {
                Raw.set(row + SHORT_CELLS_AT, size | (long) net << Integer.SIZE);
            }
            at = cells(row);
        }

        void append(LongList neighbours, LongList edits) {
            for (int i = 0; i < edits.size; i++) {
                put(neighbours.values[i], neighbourBits(head));
                put(codeOf(edits.values[i], baseDate) >>> skippedBits(head), codeBits(head));
            }
        }

        /** Returns the row's end, and is then ready for the next row. */
        long finish() {
            long end = at + (pendingBits + 7 >>> 3);
            allCodes = pending = 0;
            size = net = pendingBits = 0;
            return end;
        }

        private void put(long field, int bits) {
            pending |= field << pendingBits;
            pendingBits += bits;
            Raw.set(at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
    }

    private static long codeOf(long edit, int baseDate) {
        long step = (long) Value.date(edit) - baseDate;
        long date = Value.date(edit) == Dates.NONE ? 0 : 1 + (step << 1 ^ step >> 63);
        return date << Value.DATE_SHIFT | edit & UNDATED;
    }

    private static long editOf(long code, int baseDate) {
        long folded = (code >>> Value.DATE_SHIFT) - 1;
        long date = baseDate + (folded >>> 1 ^ -(folded & 1)) & Integer.MAX_VALUE & ~(folded >> 63);
        return date << Value.DATE_SHIFT | code & UNDATED;
    }

    private static long bits(long address, long at, int width) {
        return Raw.get(address + (at >>> 3)) >>> (at & 7) & (1L << width) - 1;
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }

    private static int shortSize(long row) {
        return Raw.getInt(row + Long.BYTES) & 0xff;
    }

    private static boolean isShort(long row) {
        return shortSize(row) != 0;
    }

    private static long cells(long row) {
        return row + (isShort(row) ? SHORT_CELLS_AT : LONG_CELLS_AT);
    }

    private static int neighbourBits(long head) {
        return (int) (head >>> Sharding.KEY_BITS) & 63;
    }

    private static int codeBits(long head) {
        return (int) (head >>> CODE_BITS_SHIFT) & 63;
    }

    private static int cellBits(long head) {
        return neighbourBits(head) + codeBits(head);
    }

    /** The bits of the age, if the row leaves them out. */
    private static int skippedBits(long head) {
        return (int) (~head >>> HAS_AGES_SHIFT & 1) * Ages.BITS;
    }
}
