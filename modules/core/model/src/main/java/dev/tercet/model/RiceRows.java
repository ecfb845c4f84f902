package dev.tercet.model;

/**
 * Rows in the order of their subscribers, as a stream of bits, lowest first. They take about two thirds of the bytes of
 * {@link CreditRows} and a little more time, so they are for what crosses between sites or is kept for long.
 *
 * <pre>
 * row = gap from the previous subscriber, less one | contacts + 1 | triangles, + 1 if there are contacts
 * gap = as many zeros as its bits above the lowest k count | 1 | the lowest k bits
 *       or, if that would be six zeros or more:  000000 | its length (6 bits) | all its bits
 * </pre>
 *
 * That is a Rice code, whose k follows the lengths of the gaps before. The amounts are in Elias's gamma code: a zero for each
 * bit below the highest, a one, and those bits. Every row has a one, and the last byte is filled with zeros.
 */
public final class RiceRows {
    private static final int LONG_GAP_ZEROS = 6;
    private static final int LENGTH_BITS = 6;

    /** A load at any bit gives at least this many. */
    private static final int WORD_BITS = Long.SIZE - Byte.SIZE;

    /** The mean length of the gaps is kept times eight, and each new one has that weight in it. */
    private static final int MEAN_SHIFT = 3;

    private static final int FIRST_MEAN = 20 << MEAN_SHIFT;

    private RiceRows() {}

    /** Fails with CORRUPT if the bytes are not such rows. */
    public static void unpack(PackedReader in, CreditRows.Visitor visitor) {
        for (Reader rows = new Reader(in); rows.advance(); ) {
            visitor.row(rows.subscriber, rows.triangles, rows.contacts);
        }
    }

    private static int lowBits(int mean) {
        return mean >>> MEAN_SHIFT;
    }

    private static int nextMean(int mean, long gap) {
        return mean - lowBits(mean) + lengthOf(gap);
    }

    private static int lengthOf(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    private static long lowest(long value, int bits) {
        return value & (1L << bits) - 1;
    }

    /** Takes each subscriber once, in ascending order. A row that changes nothing is left out. */
    public static final class Writer implements CreditRows.Encoder {
        private final PackedWriter out;
        private long previous;
        private int mean = FIRST_MEAN;
        private long word;
        private int filled;

        public Writer(int bytesGuessed) {
            out = new PackedWriter(bytesGuessed + Long.BYTES);
        }

        @Override
        public void row(long subscriber, long triangles, long contacts) {
            if ((triangles | contacts) == 0) {
                return;
            }
            long gap = subscriber - previous - 1;
            int low = lowBits(mean);
            long high = gap >>> low;
            long second = contacts + 1;
            long third = triangles + (-contacts >>> 63);
            int gapBits = (int) high + 1 + low;
            int secondBits = 2 * lengthOf(second) - 1;
            int bits = gapBits + secondBits + 2 * lengthOf(third) - 1;
            if (high < LONG_GAP_ZEROS && bits <= WORD_BITS) {
                write(code((int) high, gap, low) | (gamma(second) | gamma(third) << secondBits) << gapBits, bits);
            } else {
                writeGap(gap, low);
                writeGamma(second);
                writeGamma(third);
            }
            previous = subscriber;
            mean = nextMean(mean, gap);
        }

        @Override
        public PackedWriter finish() {
            return out.fixed(word, filled > 0 ? 1 : 0);
        }

        /** So many zeros, a one, and the lowest bits of the value. */
        private static long code(int zeros, long value, int bits) {
            return (lowest(value, bits) << 1 | 1) << zeros;
        }

        private static long gamma(long value) {
            return code(lengthOf(value) - 1, value, lengthOf(value) - 1);
        }

        private void writeGap(long gap, int low) {
            if (gap >>> low < LONG_GAP_ZEROS) {
                write(code((int) (gap >>> low), gap, low), (int) (gap >>> low) + 1 + low);
            } else {
                write((long) lengthOf(gap) << LONG_GAP_ZEROS, LONG_GAP_ZEROS + LENGTH_BITS);
                write(gap, lengthOf(gap));
            }
        }

        private void writeGamma(long value) {
            int below = lengthOf(value) - 1;
            for (int bit = 0; bit <= 2 * below; bit++) {
                write(bit < below ? 0 : bit == below ? 1 : value >>> bit - below - 1 & 1, 1);
            }
        }

        private void write(long value, int bits) {
            word |= value << filled;
            filled += bits;
            out.fixed(word, filled >>> 3);
            word >>>= filled & ~7;
            filled &= 7;
        }
    }

    /** Stands at one row after another. */
    public static final class Reader {
        /** The subscriber after the last row. */
        public static final long END = Long.MAX_VALUE;

        private final PackedReader in;
        private int mean = FIRST_MEAN;

        /** The bits of the reader's next byte that have been read. */
        private int used;

        private long subscriber;
        private long triangles;
        private long contacts;

        public Reader(PackedReader in) {
            this.in = in;
        }

        public long subscriber() {
            return subscriber;
        }

        public long triangles() {
            return triangles;
        }

        public long contacts() {
            return contacts;
        }

        /** Returns false at the end. Nearly every row is read from one word. */
        public boolean advance() {
            long word = in.peek() >>> used;
            int low = lowBits(mean);
            int high = Long.numberOfTrailingZeros(word);
            long second = word >>> high + 1 + low;
            int secondZeros = Long.numberOfTrailingZeros(second);
            long third = second >>> 2 * secondZeros + 1;
            int thirdZeros = Long.numberOfTrailingZeros(third);
            int bits = high + low + 2 * (secondZeros + thirdZeros) + 3;
            if (high >= LONG_GAP_ZEROS || bits > WORD_BITS || in.remaining() < Long.BYTES) {
                return advanceByFields();
            }
            skip(bits);
            return take(
                    (long) high << low | lowest(word >>> high + 1, low),
                    1L << secondZeros | lowest(second >>> secondZeros + 1, secondZeros),
                    1L << thirdZeros | lowest(third >>> thirdZeros + 1, thirdZeros));
        }

        private boolean advanceByFields() {
            long word = in.peek() >>> used;
            if (in.remaining() <= 1 && lowest(word, Byte.SIZE * in.remaining() - used) == 0) {
                subscriber = END;
                return false;
            }
            int low = lowBits(mean);
            int high = Long.numberOfTrailingZeros(word);
            long gap = high < LONG_GAP_ZEROS
                    ? (long) high << low | read(high + 1 + low) >>> high + 1
                    : read((int) (read(LONG_GAP_ZEROS + LENGTH_BITS) >>> LONG_GAP_ZEROS));
            take(gap, readGamma(), readGamma());
            if (used > 0 && !in.hasMore()) {
                throw CreditRows.outOfRange();
            }
            return true;
        }

        private boolean take(long gap, long second, long third) {
            subscriber += gap + 1;
            mean = nextMean(mean, gap);
            contacts = second - 1;
            triangles = third - (-contacts >>> 63);
            if (!Numbers.isValid(subscriber)) {
                throw CreditRows.outOfRange();
            }
            return true;
        }

        private long readGamma() {
            int below = 0;
            while (read(1) == 0) {
                if (++below == Long.SIZE - 1) {
                    throw CreditRows.outOfRange();
                }
            }
            long value = 1L << below;
            for (int bit = 0; bit < below; bit++) {
                value |= read(1) << bit;
            }
            return value;
        }

        private long read(int bits) {
            long value = lowest(in.peek() >>> used, bits);
            skip(bits);
            return value;
        }

        private void skip(int bits) {
            in.skip(used + bits >>> 3);
            used = used + bits & 7;
        }
    }
}
