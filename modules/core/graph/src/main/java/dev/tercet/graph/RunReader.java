package dev.tercet.graph;

import dev.tercet.model.Numbers;

/** A cursor over the runs of {@link RunWriter}. It fails with CORRUPT rather than read past their end. */
final class RunReader {
    private static final int MAX_WIDTH = 30;

    /** Longer than the runs by a word, so that every field can be read as a whole word. */
    private byte[] bytes = {};

    private int end;
    private int nextAt;
    private long first;
    private int followers;
    private int width;
    private int lowerAt;
    private int upperAt;

    /** Takes a copy of the runs, and stands before the first. */
    void load(long address, int length) {
        if (length + Long.BYTES > bytes.length) {
            bytes = new byte[2 * length + Long.BYTES];
        }
        Raw.read(address, bytes, length);
        end = length;
        nextAt = 0;
    }

    /** Moves to the next run, if there is one. */
    boolean next() {
        if (nextAt == end) {
            return false;
        }
        int at = nextAt;
        long head = word(at);
        first = head & Sharding.KEY_MASK;
        width = (int) (head >>> Sharding.KEY_BITS) & RunWriter.ALONE;
        if (width == RunWriter.ALONE) {
            followers = 0;
            nextAt = at + RunWriter.HEAD_BYTES;
            upperAt = nextAt;
        } else {
            followers = bytes[at + RunWriter.HEAD_BYTES] & 0xff;
            lowerAt = at + RunWriter.COLUMNS_AT;
            upperAt = lowerAt + RunWriter.columnBytes(followers * width);
            nextAt = upperAt + (bytes[at + RunWriter.HEAD_BYTES + 1] & 0xff);
            Corrupt.unless(width <= MAX_WIDTH, "a run's numbers are too wide");
        }
        Corrupt.unless(nextAt <= end, "a run is cut short");
        return true;
    }

    int count() {
        return 1 + followers;
    }

    /** A number above all of this run's, and not above any of the later runs'. */
    long limit() {
        return nextAt == end ? Long.MAX_VALUE : word(nextAt) & Sharding.KEY_MASK;
    }

    /** The number's place in the run, or -1. It searches the run without unpacking it. */
    int indexOf(long number) {
        if (number <= first) {
            return number == first ? 0 : -1;
        }
        // The followers with the same upper bits as the number are the ones that follow so many zeros.
        long zeros = number - first >>> width;
        int index = 0;
        for (int bit = 0; bit < upperBits(); bit += Long.SIZE) {
            long ones = upperWord(bit);
            long zerosLeft = zeros - (bit - index);
            if (zerosLeft > Long.bitCount(~ones)) {
                index += Long.bitCount(ones);
                continue;
            }
            long earlier = zerosLeft <= 0 ? 0 : ones & Long.expand(1L << zerosLeft - 1, ~ones) - 1;
            index += Long.bitCount(earlier);
            for (ones ^= earlier; ones != 0 && index < followers; ones &= ones - 1, index++) {
                long follower = follower(index, bit + Long.numberOfTrailingZeros(ones));
                if (follower >= number) {
                    return follower == number ? 1 + index : -1;
                }
            }
        }
        return -1;
    }

    /** Appends the run's numbers, which must all be above the list's last. */
    void unpack(LongList list) {
        list.reserve(count());
        long[] values = list.values;
        int start = list.size + 1;
        long descents = first - (list.size == 0 ? 0 : values[list.size - 1]) - 1;
        long previous = first;
        values[list.size] = first;
        int index = 0;
        for (int bit = 0; bit < upperBits(); bit += Long.SIZE) {
            long ones = upperWord(bit);
            int indexAfter = index + Long.bitCount(ones);
            Corrupt.unless(indexAfter <= followers, "a run has more numbers than it says");
            for (; index < indexAfter; ones &= ones - 1, index++) {
                long number = follower(index, bit + Long.numberOfTrailingZeros(ones));
                values[start + index] = number;
                descents |= number - previous - 1;
                previous = number;
            }
        }
        Corrupt.unless(index == followers && descents >= 0 && previous <= Numbers.MAX, "a run's numbers are invalid");
        list.size += count();
    }

    private long follower(int index, int upperPosition) {
        int bit = index * width;
        long lower = word(lowerAt + (bit >>> 3)) >>> (bit & 7) & (1L << width) - 1;
        return first + ((long) (upperPosition - index) << width | lower);
    }

    private int upperBits() {
        return Byte.SIZE * (nextAt - upperAt);
    }

    private long upperWord(int bit) {
        return word(upperAt + (bit >>> 3)) & -1L >>> Math.max(0, bit + Long.SIZE - upperBits());
    }

    private long word(int at) {
        return (long) RunWriter.WORD.get(bytes, at);
    }
}
