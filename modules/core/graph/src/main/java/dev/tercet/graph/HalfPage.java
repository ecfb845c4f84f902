package dev.tercet.graph;

/**
 * The layout of one of the {@link HalfPages}, which exists only in memory. It lists a page's edges at their smaller ends,
 * in the order of their <em>larger</em> ends. So all rows share a few runs, and a short row pays for no heads of its own.
 *
 * <pre>
 * copy   = head (8) | runs (2) | least age (1) | run* | the end of the upper columns (2) | key* | upper column* | cell*
 * head   = least key (bits 0-49) | bits for a key (50-55), a row (56-59) and an age (60-63)
 * run    = where its upper column and its cells begin, in bits (2 each) | first number (bits 0-49), width (50-55)
 * key    = a row's distance from the least key
 * cell   = an age's distance from the least | the row's place among the keys | the lower bits of the number's distance
 * </pre>
 *
 * A run is in the Elias-Fano code. Numbers whose distances have the same upper bits form a <i>bucket</i>, and the upper
 * column has a one for each number and a zero after each bucket. Fields are read as whole words, so {@link #PADDING}
 * must follow a copy.
 */
final class HalfPage {
    static final int PADDING = Long.BYTES;
    static final int RUNS_AT = 11;
    static final int RUN_BYTES = 11;
    static final int FIRST_IN_RUN = 4;
    static final int COUNT_AT = Long.BYTES;
    static final int LEAST_AGE_AT = 10;
    static final int ROW_BITS_SHIFT = 56;
    static final int AGE_BITS_SHIFT = 60;

    /** The cells of a larger bucket are sorted. Numbers that lie close together may all share one. */
    static final int UNSORTED_CELLS = 8;

    /** What {@link #bucketOf} gives for a number that no row has. */
    static final long NO_BUCKET = 0;

    private static final int FIELD_BITS = Character.SIZE;

    private HalfPage() {}

    /**
     * Finds the only cells that may have the number, without reading them. The result has three fields of 16 bits: the
     * bit at which they begin, how many they are, and the byte at which their run is described.
     */
    static long bucketOf(long copy, long number) {
        int runs = field(copy + COUNT_AT);
        long run = copy + RUNS_AT;
        for (int length = runs; length > 1; length -= length >>> 1) {
            long step = (long) RUN_BYTES * (length >>> 1);
            run += step & (Raw.get(run + step + FIRST_IN_RUN) & Sharding.KEY_MASK) - number - 1 >> 63;
        }
        long head = Raw.get(run + FIRST_IN_RUN);
        long distance = number - (head & Sharding.KEY_MASK);
        if (runs == 0 || distance < 0) {
            return NO_BUCKET;
        }
        long zeros = distance >>> widthOf(head);
        int upperAt = field(run);
        int upperEnd = field(run + RUN_BYTES);
        int start = afterZeros(copy, upperAt, upperEnd, zeros);
        if (start >= upperEnd) {
            return NO_BUCKET;
        }
        int size = 0;
        for (int ones = Wire.MAX_BITS; ones == Wire.MAX_BITS; size += ones) {
            ones = Long.numberOfTrailingZeros(~bits(copy, start + size, Wire.MAX_BITS));
        }
        int cellBits = widthOf(head) + valueBits(Raw.get(copy));
        long cellsAt = field(run + Character.BYTES) + (start - upperAt - zeros) * cellBits;
        return size == 0 ? NO_BUCKET : cellsAt | (long) size << FIELD_BITS | run - copy << 2 * FIELD_BITS;
    }

    /** The address of a bucket's first cell. */
    static long cellsOf(long copy, long bucket) {
        return copy + ((char) bucket >>> 3);
    }

    /** The entry's state (see {@link Value}), without its date. */
    static long stateIn(long copy, long bucket, long key, long number) {
        long head = Raw.get(copy);
        long runHead = Raw.get(copy + (bucket >>> 2 * FIELD_BITS) + FIRST_IN_RUN);
        int width = widthOf(runHead);
        int ageBits = (int) (head >>> AGE_BITS_SHIFT);
        int valueBits = valueBits(head);
        int cellBits = width + valueBits;
        int keyBits = widthOf(head);
        long keysAt = Byte.SIZE * (RUNS_AT + (long) RUN_BYTES * field(copy + COUNT_AT) + Character.BYTES);
        long lower = number - (runHead & Sharding.KEY_MASK) & (1L << width) - 1;
        long keyDistance = key - (head & Sharding.KEY_MASK);
        long at = (char) bucket;
        boolean isSorted = (char) (bucket >>> FIELD_BITS) > UNSORTED_CELLS;
        for (int length = (char) (bucket >>> FIELD_BITS); length > 0; ) {
            // It passes one cell at a time, or half of those that are sorted.
            int skipped = isSorted ? length >>> 1 : 0;
            long cell = bits(copy, at + (long) skipped * cellBits, cellBits);
            long row = (cell & (1L << valueBits) - 1) >>> ageBits;
            long byKey = bits(copy, keysAt + row * keyBits, keyBits) - keyDistance;
            long byNumber = (cell >>> valueBits) - lower;
            if ((byNumber | byKey) == 0) {
                return Value.gain((Raw.get(copy + LEAST_AGE_AT) & Ages.MASK) + (cell & (1L << ageBits) - 1));
            }
            if (isSorted && 2 * byNumber + (byKey >> 63) >= 0) {
                length = skipped;
            } else {
                at += (skipped + 1L) * cellBits;
                length -= skipped + 1;
            }
        }
        return Value.NONE;
    }

    /** The place after so many zeros of an upper column, which is at least its end if it has no more. */
    private static int afterZeros(long copy, int from, int end, long zeros) {
        long left = zeros;
        int at = from;
        for (; left > 0 && at < end; at += Wire.MAX_BITS) {
            long gaps = ~bits(copy, at, Wire.MAX_BITS) & (1L << Wire.MAX_BITS) - 1;
            if (left <= Long.bitCount(gaps)) {
                return at + 1 + Long.numberOfTrailingZeros(Long.expand(1L << left - 1, gaps));
            }
            left -= Long.bitCount(gaps);
        }
        return at;
    }

    private static int widthOf(long head) {
        return (int) (head >>> Sharding.KEY_BITS) & 63;
    }

    private static int valueBits(long head) {
        return (int) (head >>> AGE_BITS_SHIFT) + ((int) (head >>> ROW_BITS_SHIFT) & 15);
    }

    private static int field(long address) {
        return (char) Raw.get(address);
    }

    private static long bits(long copy, long at, int width) {
        return Raw.get(copy + (at >>> 3)) >>> (at & 7) & (1L << width) - 1;
    }
}
