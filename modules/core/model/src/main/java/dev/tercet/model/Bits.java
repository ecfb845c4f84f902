package dev.tercet.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A stream of values of up to 50 bits each, lowest bit first.
 *
 * <pre>
 * number = width (6 bits) | value (width bits)
 * column = width (6) | exceptions (7) | [extra width (6) if exceptions] | each value's low bits | exception*
 * exception = position (7) | the value's remaining bits (extra width)
 * </pre>
 */
final class Bits {
    static final int MAX_WIDTH = 50;
    static final int MAX_COLUMN = 128;

    private static final int WIDTH_BITS = 6;
    private static final int POSITION_BITS = 7;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Bits() {}

    static int width(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    static TercetException corrupt(String what) {
        return new TercetException(ErrorCode.CORRUPT, "packed edges are damaged: " + what);
    }

    static final class Writer {
        private final byte[] bytes;
        private final int[] valuesByWidth = new int[MAX_WIDTH + 1];
        private int sizeBytes;
        private long pending;
        private int pendingBits;

        Writer(int capacityBytes) {
            bytes = new byte[capacityBytes + Long.BYTES];
        }

        /** The value must fit in the width. */
        void write(long value, int width) {
            pending |= value << pendingBits;
            pendingBits += width;
            LONGS.set(bytes, sizeBytes, pending);
            sizeBytes += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }

        void writeNumber(long value) {
            write(width(value), WIDTH_BITS);
            write(value, width(value));
        }

        /** Takes the width that makes the column shortest. */
        void writeColumn(long[] values, int count, int minWidth) {
            Arrays.fill(valuesByWidth, 0);
            long all = 0;
            for (int i = 0; i < count; i++) {
                valuesByWidth[width(values[i])]++;
                all |= values[i];
            }
            int widest = Math.max(minWidth, width(all));
            int width = widest;
            int exceptions = 0;
            int fewestBits = count * widest;
            for (int candidate = widest - 1, wider = 0; candidate >= minWidth && wider < count; candidate--) {
                wider += valuesByWidth[candidate + 1];
                int bits = WIDTH_BITS + count * candidate + wider * (POSITION_BITS + widest - candidate);
                if (bits < fewestBits) {
                    fewestBits = bits;
                    width = candidate;
                    exceptions = wider;
                }
            }
            write(width, WIDTH_BITS);
            write(exceptions, POSITION_BITS);
            if (exceptions > 0) {
                write(widest - width, WIDTH_BITS);
            }
            for (int i = 0; i < count; i++) {
                write(values[i] & (1L << width) - 1, width);
            }
            for (int i = 0; exceptions > 0; i++) {
                if (values[i] >>> width != 0) {
                    write(i, POSITION_BITS);
                    write(values[i] >>> width, widest - width);
                    exceptions--;
                }
            }
        }

        /** Returns what was written as a section, and starts afresh. */
        byte[] takeSection(int tag) {
            byte[] section = Sections.of(tag, bytes, sizeBytes + (pendingBits + 7) / 8);
            sizeBytes = 0;
            pending = 0;
            pendingBits = 0;
            return section;
        }
    }

    /** Fails with CORRUPT rather than read past its end. */
    static final class Reader {
        private final byte[] bytes;
        private final long endBit;
        private long bit;

        Reader(byte[] bytes, int offset, int length) {
            this.bytes = bytes;
            bit = 8L * offset;
            endBit = bit + 8L * length;
        }

        long read(int width) {
            return peek(advance(width)) & (1L << width) - 1;
        }

        long readNumber() {
            return read(readWidth(MAX_WIDTH));
        }

        void readColumn(long[] values, int count) {
            int width = readWidth(MAX_WIDTH);
            long exceptions = read(POSITION_BITS);
            int extraWidth = exceptions > 0 ? readWidth(MAX_WIDTH - width) : 0;
            long mask = (1L << width) - 1;
            long at = advance(count * width);
            for (int i = 0; i < count; i++, at += width) {
                values[i] = peek(at) & mask;
            }
            for (; exceptions > 0; exceptions--) {
                int position = (int) read(POSITION_BITS);
                if (position >= count) {
                    throw corrupt("an exception lies outside its column");
                }
                values[position] |= read(extraWidth) << width;
            }
        }

        boolean isAtEnd() {
            return endBit - bit < 8;
        }

        private int readWidth(int max) {
            int width = (int) read(WIDTH_BITS);
            if (width > max) {
                throw corrupt("a value is too wide");
            }
            return width;
        }

        private long advance(int bits) {
            if (bits > endBit - bit) {
                throw corrupt("they are cut short");
            }
            bit += bits;
            return bit - bits;
        }

        private long peek(long at) {
            int index = (int) (at >>> 3);
            return (index <= bytes.length - Long.BYTES ? (long) LONGS.get(bytes, index) : tail(index)) >>> (at & 7);
        }

        private long tail(int index) {
            long word = 0;
            for (int i = bytes.length - 1; i >= index; i--) {
                word = word << 8 | bytes[i] & 0xff;
            }
            return word;
        }
    }
}
