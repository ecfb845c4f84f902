package dev.tercet.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of messages and changes, in little-endian order. It has no checksum, since the log or feed that carries
 * it has one. The bytes end in a word of zeros, so that every field can be read as a whole word.
 *
 * <pre>
 * list = the lengths of its numbers' gaps, 4 bits each | those gaps, 0 to 7 bytes each
 * gap  = twice the step from the previous number, or from 0; less 1 if it is a step down
 * </pre>
 *
 * With the lengths apart from the gaps, neither packing nor unpacking has to branch. A long row is unpacked once for each
 * of its new edges. So where many of its numbers lie in one region's range, they form a <i>block</i>, which the compiler packs
 * and unpacks several numbers at a time.
 *
 * <pre>
 * row   = list, if it has under 32 numbers; or else piece*
 * piece = length (4) | list | length (4) | block
 * block = its first number (7), unless it is empty | each number's distance from that (4 each)
 * </pre>
 */
final class Wire {
    static final int VERSION = 2;
    static final int PADDING = Long.BYTES;
    static final int MAX_BITS = 56;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LEAST_BLOCK = 32;

    /** Numbers that lie closer together take far fewer bytes in a list. */
    private static final long LEAST_BLOCK_GAP = 1 << 15;

    private Wire() {}

    static long get(byte[] bytes, int at, int width) {
        return (long) WORD.get(bytes, at) & -1L >>> Long.SIZE - Byte.SIZE * width;
    }

    static void setInt(byte[] bytes, int at, int value) {
        INT.set(bytes, at, value);
    }

    /** How many bits a number needs. */
    static int bitsOf(int number) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(number);
    }

    /** A field of up to {@link #MAX_BITS} that begins at any bit. */
    static long bits(byte[] bytes, long at, int width) {
        return (long) WORD.get(bytes, (int) (at >>> 3)) >>> (at & 7) & (1L << width) - 1;
    }

    /** Writes such a field over zeros. */
    static void addBits(byte[] bytes, long at, long value) {
        int index = (int) (at >>> 3);
        WORD.set(bytes, index, (long) WORD.get(bytes, index) | value << (at & 7));
    }

    static final class Writer {
        private byte[] bytes;
        private int size;

        Writer(int capacity) {
            bytes = new byte[capacity];
        }

        int size() {
            return size;
        }

        void clear() {
            size = 0;
        }

        Writer field(long value, int width) {
            reserve(Long.BYTES);
            WORD.set(bytes, size, value);
            size += width;
            return this;
        }

        /** Seven bits to a byte, lowest first. It must not be negative. */
        Writer varint(int value) {
            return value < 0x80
                    ? field(value, 1)
                    : field(value & 0x7f | 0x80, 1).varint(value >>> 7);
        }

        /** The reader must know the list's length. */
        Writer list(long[] numbers, int from, int to) {
            reserve(Long.BYTES * (to - from + 1));
            byte[] out = bytes;
            int lengthsAt = size;
            int at = size + (to - from + 1) / 2;
            long previous = 0;
            for (int i = from; i < to; i += 2) {
                long first = gap(previous, numbers[i]);
                previous = numbers[Math.min(i + 1, to - 1)];
                long second = gap(numbers[i], previous);
                int firstLength = length(first);
                int secondLength = length(second);
                WORD.set(out, at, first);
                WORD.set(out, at + firstLength, second);
                at += firstLength + secondLength;
                out[lengthsAt++] = (byte) (firstLength | secondLength << 4);
            }
            size = at;
            return this;
        }

        /** The reader must know the row's length. */
        Writer row(LongList ascending) {
            long[] numbers = ascending.values;
            int count = ascending.size;
            if (count < LEAST_BLOCK) {
                return list(numbers, 0, count);
            }
            for (int from = 0, end; from < count; from = end) {
                int start = nextBlock(numbers, from, count);
                end = start == count
                        ? count
                        : LongList.firstAfter(numbers, start, count, numbers[start] + Integer.MAX_VALUE);
                field(start - from, Integer.BYTES).list(numbers, from, start).field(end - start, Integer.BYTES);
                if (end > start) {
                    block(numbers, start, end - start);
                }
            }
            return this;
        }

        private static int nextBlock(long[] numbers, int from, int to) {
            for (int start = from; start + LEAST_BLOCK <= to; start++) {
                long span = numbers[start + LEAST_BLOCK - 1] - numbers[start];
                if (span >= LEAST_BLOCK * LEAST_BLOCK_GAP && span <= Integer.MAX_VALUE) {
                    return start;
                }
            }
            return to;
        }

        private void block(long[] numbers, int from, int count) {
            long first = numbers[from];
            field(first, Message.NUMBER_BYTES).reserve(Integer.BYTES * count);
            byte[] out = bytes;
            for (int i = 0, at = size; i < count; i++) {
                INT.set(out, at + Integer.BYTES * i, (int) (numbers[from + i] - first));
            }
            size += Integer.BYTES * count;
        }

        Writer append(Writer other, int from, int to) {
            reserve(to - from);
            System.arraycopy(other.bytes, from, bytes, size, to - from);
            size += to - from;
            return this;
        }

        Writer bytes(byte[] more, int length) {
            reserve(length);
            System.arraycopy(more, 0, bytes, size, length);
            size += length;
            return this;
        }

        /** The last call. Returns the bytes and the padding, with no copy if the capacity was just that. */
        byte[] seal() {
            field(0, PADDING);
            return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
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

        private static long gap(long previous, long number) {
            long step = number - previous;
            return step << 1 ^ step >> 63;
        }

        private static int length(long gap) {
            return Long.SIZE + 7 - Long.numberOfLeadingZeros(gap) >>> 3;
        }
    }

    /** It fails with CORRUPT rather than read past the end. */
    static final class Reader {
        private static final long[] MASKS = new long[8];

        static {
            Arrays.setAll(MASKS, length -> (1L << Byte.SIZE * length) - 1);
        }

        private final byte[] bytes;
        private final int end;
        private int at;

        Reader(byte[] bytes) {
            this(bytes, 0, bytes.length);
        }

        Reader(byte[] bytes, int offset, int length) {
            this.bytes = bytes;
            at = offset;
            end = offset + length - PADDING;
            Corrupt.unless(field(1) == VERSION, "a message is in an unknown format");
        }

        int position() {
            return at;
        }

        int remaining() {
            return end - at;
        }

        Reader seek(int position) {
            at = position;
            return this;
        }

        long field(int width) {
            Corrupt.unless(width <= end - at, "a message is cut short");
            at += width;
            return get(bytes, at - width, width);
        }

        int varint() {
            long value = 0;
            for (long shift = 0, next = 0x80; next >= 0x80; shift += 7) {
                next = field(1);
                value |= (next & 0x7f) << shift;
                Corrupt.unless(
                        shift < Integer.SIZE && value <= Integer.MAX_VALUE, "a number in a message is too large");
            }
            return (int) value;
        }

        /** The next bytes, followed by a word of zeros. */
        byte[] padded(int length) {
            Corrupt.unless(length <= end - at, "a message is cut short");
            byte[] copy = new byte[length + PADDING];
            System.arraycopy(bytes, at, copy, 0, length);
            at += length;
            return copy;
        }

        /** Appends a list of this length. */
        void list(long length, LongList list) {
            Corrupt.unless(length <= 2L * (end - at), "a message is cut short");
            int count = (int) length;
            list.reserve(count + 1);
            long[] numbers = list.values;
            int lengthsAt = at;
            int next = at + (count + 1) / 2;
            long number = 0;
            for (int i = list.size, last = list.size + count; i < last; i += 2) {
                int firstLength = bytes[lengthsAt] & 7;
                int secondLength = bytes[lengthsAt++] >>> 4 & 7;
                int secondAt = next + firstLength;
                Corrupt.unless(secondAt + secondLength <= end, "a message is cut short");
                numbers[i] = number += step((long) WORD.get(bytes, next) & MASKS[firstLength]);
                numbers[i + 1] = number += step((long) WORD.get(bytes, secondAt) & MASKS[secondLength]);
                next = secondAt + secondLength;
            }
            list.size += count;
            at = next;
        }

        /** Appends a row of this length. */
        void row(long length, LongList list) {
            row(length, null, list);
        }

        /** @param sought if it is given, all numbers that are appended are {@linkplain RowSet#oneIfLikely likely} in its row */
        void row(long length, @Nullable Sought sought, LongList list) {
            if (length < LEAST_BLOCK) {
                list(length, sought, list);
                return;
            }
            long left = length;
            while (left > 0) {
                long inList = field(Integer.BYTES);
                if (inList > 0) {
                    list(inList, sought, list);
                }
                long inBlock = field(Integer.BYTES);
                if (inBlock > 0) {
                    block(field(Message.NUMBER_BYTES), inBlock, sought, list);
                }
                left -= inList + inBlock;
            }
            Corrupt.unless(left == 0, "a row is longer than it says");
        }

        private void list(long length, @Nullable Sought sought, LongList list) {
            int from = list.size;
            list(length, list);
            if (sought != null) {
                sought.nearRow().keepLikely(list, from);
            }
        }

        private void block(long first, long length, @Nullable Sought sought, LongList list) {
            Corrupt.unless(Integer.BYTES * length <= end - at, "a message is cut short");
            int count = (int) length;
            list.reserve(count);
            if (sought == null) {
                wholeBlock(first, count, list);
            } else if (sought.mayLieBetween(first, first + (int) INT.get(bytes, at + Integer.BYTES * (count - 1)))) {
                siftedBlock(first, count, sought.nearRow(), list);
            }
            at += Integer.BYTES * count;
        }

        private void wholeBlock(long first, int count, LongList list) {
            byte[] in = bytes;
            long[] numbers = list.values;
            for (int i = 0, from = at, to = list.size; i < count; i++) {
                numbers[to + i] = first + (int) INT.get(in, from + Integer.BYTES * i);
            }
            list.size += count;
        }

        private void siftedBlock(long first, int count, RowSet set, LongList list) {
            byte[] in = bytes;
            long[] numbers = list.values;
            int size = list.size;
            for (int from = at, end = at + Integer.BYTES * count; from < end; from += Integer.BYTES) {
                long number = first + (int) INT.get(in, from);
                numbers[size] = number;
                size += set.oneIfLikely(number);
            }
            list.size = size;
        }

        private static long step(long gap) {
            return gap >>> 1 ^ -(gap & 1);
        }
    }
}
