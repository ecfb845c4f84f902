package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Streams a shard's entries into a new file. It holds one page and the fences in memory. */
public final class ShardWriter {
    private final FileIdentity identity;
    private final PageSink sink;
    private final long[] run = new long[RunWriter.MAX_NUMBERS];
    private final long[] runValues = new long[RunWriter.MAX_NUMBERS];
    private final AgeColumn ages = new AgeColumn();
    private final DateColumn dates = new DateColumn();
    private final long[] single = new long[1];
    private final long[] singleValue = new long[1];
    private final LongList directory = new LongList();
    private final RunWriter runs = new RunWriter();
    private final LongList fences = new LongList();
    private int runSize;
    private long key = -1;
    private int pages;
    private long leadingNeighbour;
    private int leadingEntries;
    private long entries;
    private long checksum;
    private long datesHash;

    public ShardWriter(FileIdentity identity, PageSink sink) {
        this.identity = identity;
        this.sink = sink;
    }

    /** Entries must come in ascending order of key, and then of neighbour. */
    public void add(long nextKey, long neighbour) {
        add(nextKey, neighbour, Value.NONE);
    }

    /** The same with a {@link Value}. */
    public void add(long nextKey, long neighbour, long value) {
        single[0] = neighbour;
        singleValue[0] = value;
        add(nextKey, single, singleValue, 0, 1);
    }

    /** Adds the whole of a row, or its next piece. */
    public void add(long nextKey, long[] neighbours, int from, int to) {
        add(nextKey, neighbours, null, from, to);
    }

    /** @param values in the same places as the neighbours, if any has one */
    void add(long nextKey, long[] neighbours, long @Nullable [] values, int from, int to) {
        if (from == to) {
            return;
        }
        long previous = nextKey == key ? run[runSize - 1] : 0;
        long descents = nextKey - Math.max(0, key) | Sharding.KEY_MASK - nextKey | Numbers.MAX - neighbours[to - 1];
        for (int i = from; i < to; previous = neighbours[i++]) {
            descents |= neighbours[i] - previous - 1 | neighbours[i];
        }
        if (descents < 0) {
            throw new IllegalArgumentException("an entry of shard " + identity.shard() + " is invalid or out of order");
        }
        if (nextKey != key) {
            flushRun();
        }
        key = nextKey;
        for (int start = from, end; start < to; start = end) {
            if (runSize > 0 && !RunWriter.canFollow(run[runSize - 1], neighbours[start], runSize)) {
                flushRun();
            }
            end = RunWriter.endOfRun(neighbours, start, to, runSize);
            System.arraycopy(neighbours, start, run, runSize, end - start);
            if (values == null) {
                Arrays.fill(runValues, runSize, runSize + end - start, Value.NONE);
            } else {
                System.arraycopy(values, start, runValues, runSize, end - start);
            }
            runSize += end - start;
        }
        entries += to - from;
        checksum += Digest.sum(key, neighbours, from, to);
        checksum += values == null ? 0 : Digest.sumOfAges(key, neighbours, values, from, to);
    }

    /** Of the entries so far. */
    Digest digest() {
        return new Digest(entries, checksum);
    }

    /** Writes the fences and the trailer. */
    public Digest finish() {
        flushRun();
        if (directory.size > 0) {
            flushPage();
        }
        Trailer trailer = new Trailer(identity, pages, digest(), datesHash);
        for (int from = 0; from < fences.size; from += 2 * Fences.PER_PAGE) {
            ByteBuffer page = Page.blank();
            page.asLongBuffer().put(fences.values, from, Math.min(2 * Fences.PER_PAGE, fences.size - from));
            append(page);
        }
        append(trailer.toPage());
        return trailer.digest();
    }

    /** Splits the run where a page is full, so that no page is left with more than a few bytes unused. */
    private void flushRun() {
        int from = 0;
        while (from < runSize) {
            boolean listed = directory.size > 0 && (directory.values[directory.size - 1] & Sharding.KEY_MASK) == key;
            int room = Page.BYTES - Page.DIRECTORY_AT - Long.BYTES * (directory.size + (listed ? 0 : 1)) - runs.size;
            int to = runSize;
            ages.begin(runValues, from, to, !listed);
            dates.begin(runValues, from, to, !listed);
            while (to > from && !fits(from, to, room)) {
                to--;
            }
            if (to > from) {
                put(from, to, listed);
            }
            if (to < runSize) {
                flushPage();
            }
            from = to;
        }
        runSize = 0;
    }

    private boolean fits(int from, int to, int room) {
        int left = room - RunWriter.bytesOf(run, from, to) - ages.bytesThrough(to);
        return left >= 0 && dates.fits(runValues, to, left);
    }

    private void put(int from, int to, boolean listed) {
        if (directory.size == 0) {
            leadingNeighbour = run[from];
        }
        if (!listed) {
            directory.add(Page.directoryWord(key, runs.size));
        }
        if (directory.size == 1) {
            leadingEntries += to - from;
        }
        runs.writeRun(run, from, to);
        ages.add(runValues, to);
        dates.add(runValues, to);
    }

    private void flushPage() {
        fences.add(directory.values[0] & Sharding.KEY_MASK);
        fences.add(Fences.tail(leadingNeighbour, leadingEntries));
        ByteBuffer page = Page.of(directory, runs, ages, dates);
        append(page);
        datesHash += dates.isEmpty() ? 0 : Numbers.hash(page.getInt(0), pages);
        directory.size = 0;
        runs.clear();
        ages.clear();
        dates.clear();
        leadingEntries = 0;
    }

    private void append(ByteBuffer page) {
        sink.append(Page.seal(page, identity.salt(pages++)));
    }
}
