package dev.tercet.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Makes a {@link HalfPage} from a whole one. A lookup may wait for that, so it counts where it could sort. */
final class Halver {
    /** Numbers are first divided into <i>blocks</i> by their length and so many more bits. That parts the countries. */
    private static final int BLOCK_BITS = 5;

    private static final int BLOCKS = Sharding.KEY_BITS << BLOCK_BITS;

    /** A page has under 512 rows, and a cell is read as one word. */
    private static final int MAX_WIDTH = Wire.MAX_BITS - 9 - Ages.BITS;

    /** The numbers of one or more neighbouring blocks. */
    private record Run(long first, long last, int size, int width) {
        Run(long first, long last, int size) {
            this(first, last, size, Math.clamp(bitsOf((last - first) / size) - 1, 0, MAX_WIDTH));
        }

        int buckets() {
            return (int) (last - first >>> width) + 1;
        }

        /** Without the rows and ages. */
        long bits() {
            return Byte.SIZE * HalfPage.RUN_BYTES + (long) size * (width + 1) + buckets();
        }
    }

    private final long[] words = new long[Page.BYTES / Long.BYTES + 2];
    private final Sharding sharding;
    private final RunReader reader = new RunReader();
    private final LongList row = new LongList();
    private final LongList keys = new LongList();
    private final LongList numbers = new LongList();

    /** By number: its row's place among the keys, above its age. */
    private final LongList values = new LongList();

    private final long[] taken = new long[BLOCKS / Long.SIZE];
    private final long[] leastIn = new long[BLOCKS];
    private final long[] greatestIn = new long[BLOCKS];

    /** By block: first how many numbers it has, and then its run. */
    private final int[] ofBlock = new int[BLOCKS];

    private int leastAge;
    private int ageBits;
    private int rowBits;

    Halver(Sharding sharding) {
        this.sharding = sharding;
    }

    /** Returns the words of the copy, or none if it would be larger than the page. */
    long[] halve(long whole) {
        readLargerEnds(whole);
        List<Run> runs = formRuns();
        int keyBits = keys.size == 0 ? 0 : bitsOf(keys.values[keys.size - 1] - keys.values[0]);
        int keysAt = Byte.SIZE * (HalfPage.RUNS_AT + HalfPage.RUN_BYTES * runs.size() + Character.BYTES);
        long upperAt = keysAt + (long) keyBits * keys.size;
        long cellsAt = upperAt + numbers.size;
        long cellBits = (long) numbers.size * (rowBits + ageBits);
        for (Run run : runs) {
            cellsAt += run.buckets();
            cellBits += (long) run.size * run.width;
        }
        int length = (int) Math.ceilDiv(cellsAt + cellBits, Byte.SIZE);
        if (length > Page.BYTES) {
            return new long[0];
        }
        Arrays.fill(words, 0);
        long leastKey = keys.size == 0 ? 0 : keys.values[0];
        add(0, leastKey | (long) keyBits << Sharding.KEY_BITS);
        add(HalfPage.ROW_BITS_SHIFT, rowBits);
        add(HalfPage.AGE_BITS_SHIFT, ageBits);
        add(Byte.SIZE * HalfPage.COUNT_AT, runs.size());
        add(Byte.SIZE * HalfPage.LEAST_AGE_AT, leastAge);
        for (int i = 0; i < keys.size; i++) {
            add(keysAt + (long) keyBits * i, keys.values[i] - leastKey);
        }
        writeRuns(runs, upperAt, cellsAt);
        return Arrays.copyOf(words, Math.ceilDiv(length, Long.BYTES));
    }

    private void readLargerEnds(long whole) {
        keys.size = numbers.size = values.size = 0;
        leastAge = Ages.MASK;
        int greatestAge = 0;
        for (int place = 0, rows = Page.rows(whole); place < rows; place++) {
            long subscriber = sharding.number(Page.key(whole, place));
            row.size = 0;
            Page.loadRuns(whole, place, reader);
            while (reader.next()) {
                if (reader.limit() > subscriber) {
                    reader.unpack(row);
                }
            }
            int from = LongList.lowerBound(row.values, 0, row.size, subscriber + 1);
            if (from == row.size) {
                continue;
            }
            int agesAt = Page.agesAt(whole, place);
            int agesEnd = Page.agesAt(whole, place + 1);
            values.reserve(row.size);
            for (int i = from; i < row.size; i++) {
                int age = Page.age(whole, agesAt, agesEnd, row.size - i);
                leastAge = Math.min(leastAge, age);
                greatestAge = Math.max(greatestAge, age);
                values.values[values.size++] = (long) keys.size << Ages.BITS | age;
            }
            numbers.addAll(row.values, from, row.size);
            keys.add(Page.key(whole, place));
        }
        ageBits = bitsOf(Math.max(0, greatestAge - leastAge));
        rowBits = bitsOf(Math.max(0, keys.size - 1));
    }

    /** A block joins the run before it if that takes fewer bits. */
    private List<Run> formRuns() {
        Arrays.fill(taken, 0);
        for (int i = 0; i < numbers.size; i++) {
            long number = numbers.values[i];
            int block = blockOf(number);
            if ((taken[block >>> 6] >>> block & 1) == 0) {
                taken[block >>> 6] |= 1L << block;
                ofBlock[block] = 0;
                leastIn[block] = greatestIn[block] = number;
            }
            ofBlock[block]++;
            leastIn[block] = Math.min(leastIn[block], number);
            greatestIn[block] = Math.max(greatestIn[block], number);
        }
        List<Run> runs = new ArrayList<>();
        BitSet blocks = BitSet.valueOf(taken);
        for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
            Run next = new Run(leastIn[block], greatestIn[block], ofBlock[block]);
            if (!runs.isEmpty()) {
                Run joined = new Run(runs.getLast().first, next.last, runs.getLast().size + next.size);
                if (joined.bits() <= runs.getLast().bits() + next.bits()) {
                    runs.removeLast();
                    next = joined;
                }
            }
            ofBlock[block] = runs.size();
            runs.add(next);
        }
        return runs;
    }

    private void writeRuns(List<Run> runs, long upperAt, long cellsAt) {
        int[] firstBuckets = new int[runs.size() + 1];
        for (int run = 0; run < runs.size(); run++) {
            firstBuckets[run + 1] = firstBuckets[run] + runs.get(run).buckets();
        }
        int[] buckets = new int[numbers.size];
        // By bucket: first the size of the one before, then where its next cell goes, and at last where it ends.
        int[] places = new int[firstBuckets[runs.size()] + 1];
        long[] cells = values.values;
        for (int i = 0; i < buckets.length; i++) {
            int index = ofBlock[blockOf(numbers.values[i])];
            Run run = runs.get(index);
            long distance = numbers.values[i] - run.first;
            long lower = distance & (1L << run.width) - 1;
            buckets[i] = firstBuckets[index] + (int) (distance >>> run.width);
            places[buckets[i] + 1]++;
            cells[i] = (lower << rowBits | cells[i] >>> Ages.BITS) << ageBits | Value.age(cells[i]) - leastAge;
        }
        for (int bucket = 1; bucket < places.length; bucket++) {
            places[bucket] += places[bucket - 1];
        }
        long[] sorted = numbers.values;
        for (int i = 0; i < buckets.length; i++) {
            int place = places[buckets[i]]++;
            sorted[place] = cells[i];
            long bit = upperAt + place + buckets[i];
            words[(int) (bit >>> 6)] |= 1L << bit;
        }
        for (int bucket = 0, start = 0; start < buckets.length; start = places[bucket++]) {
            if (places[bucket] - start > HalfPage.UNSORTED_CELLS) {
                Arrays.sort(sorted, start, places[bucket]);
            }
        }
        long at = cellsAt;
        for (int index = 0, next = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            long runAt = Byte.SIZE * (HalfPage.RUNS_AT + (long) HalfPage.RUN_BYTES * index);
            add(runAt, upperAt + next + firstBuckets[index] | at << Character.SIZE);
            add(runAt + Byte.SIZE * HalfPage.FIRST_IN_RUN, run.first | (long) run.width << Sharding.KEY_BITS);
            for (int end = next + run.size; next < end; next++, at += run.width + rowBits + ageBits) {
                add(at, sorted[next]);
            }
        }
        add(Byte.SIZE * (HalfPage.RUNS_AT + (long) HalfPage.RUN_BYTES * runs.size()), cellsAt);
    }

    /** Writes a field over zeros. Whole words are faster than bytes here, since each is read again for the next field. */
    private void add(long at, long value) {
        int word = (int) (at >>> 6);
        words[word] |= value << at;
        words[word + 1] |= value >>> 1 >>> ~at;
    }

    private static int blockOf(long number) {
        int zeros = Long.numberOfLeadingZeros(number);
        return Long.SIZE - 1 - zeros << BLOCK_BITS | (int) (number << zeros + 1 >>> Long.SIZE - BLOCK_BITS);
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
