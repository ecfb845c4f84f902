package dev.tercet.graph;

import dev.tercet.model.Numbers;

/**
 * A cursor over the runs of {@link RunWriter}, where they lie in a page. It fails with CORRUPT rather than read past their
 * end. A field is read as the word that <em>ends</em> with it, since at least a word of the page comes before any run.
 */
final class RunReader {
    private static final int MAX_WIDTH = 30;

    private long end;
    private long nextAt;
    private long first;
    private int followers;
    private int width;
    private long lowerAt;
    private long upperAt;

    /** Stands before the first run. The page must stay where it is while the runs are read. */
    void load(long address, int length) {
        nextAt = address;
        end = address + length;
    }

    /** Moves to the next run, if there is one. */
    boolean next() {
        if (nextAt == end) {
            return false;
        }
        long head = head();
        first = head & Sharding.KEY_MASK;
        // All ones unless the run ends with its head. A branch would often be mispredicted.
        int hasColumns = (int) (head >>> Sharding.KEY_BITS) - RunWriter.ALONE >> 31;
        width = (int) (head >>> Sharding.KEY_BITS) & hasColumns;
        lowerAt = nextAt + RunWriter.HEAD_BYTES + (RunWriter.COLUMNS_AT - RunWriter.HEAD_BYTES & hasColumns);
        Corrupt.unless(lowerAt <= end, "a run is cut short");
        int sizes = (int) bytesBefore(lowerAt, 2) & hasColumns;
        followers = sizes & 0xff;
        upperAt = lowerAt + RunWriter.columnBytes(followers * width);
        nextAt = upperAt + (sizes >>> Byte.SIZE);
        Corrupt.unless(width <= MAX_WIDTH, "a run's numbers are too wide");
        Corrupt.unless(nextAt <= end, "a run is cut short");
        return true;
    }

    int count() {
        return 1 + followers;
    }

    /** A number above all of this run's, and not above any of the later runs'. */
    long limit() {
        return nextAt == end ? Long.MAX_VALUE : head() & Sharding.KEY_MASK;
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

    private long head() {
        Corrupt.unless(nextAt + RunWriter.HEAD_BYTES <= end, "a run is cut short");
        return bytesBefore(nextAt + RunWriter.HEAD_BYTES, RunWriter.HEAD_BYTES);
    }

    private long follower(int index, int upperPosition) {
        int start = index * width;
        int word = RunWriter.columnBytes(start + width) - Long.BYTES;
        long lower = Raw.get(lowerAt + word) >>> start - Byte.SIZE * word & (1L << width) - 1;
        return first + ((long) (upperPosition - index) << width | lower);
    }

    private int upperBits() {
        return Byte.SIZE * (int) (nextAt - upperAt);
    }

    private long upperWord(int bit) {
        int bytes = Math.min(Long.SIZE, upperBits() - bit) >>> 3;
        return bytesBefore(upperAt + (bit >>> 3) + bytes, bytes);
    }

    private static long bytesBefore(long address, int bytes) {
        return Raw.get(address - Long.BYTES) >>> Long.SIZE - Byte.SIZE * bytes;
    }
}
