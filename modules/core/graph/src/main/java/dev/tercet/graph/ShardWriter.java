package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.nio.ByteBuffer;

/** Streams a shard's entries into a new file. It holds one page and the fences in memory. */
public final class ShardWriter {
    private final FileIdentity identity;
    private final PageSink sink;
    private final long[] run = new long[RunWriter.MAX_NUMBERS];
    private final byte[] runAges = new byte[RunWriter.MAX_NUMBERS];
    private final AgeColumn ages = new AgeColumn();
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

    public ShardWriter(FileIdentity identity, PageSink sink) {
        this.identity = identity;
        this.sink = sink;
    }

    /** Entries must come in ascending order of key, and then of neighbour. */
    public void add(long nextKey, long neighbour) {
        add(nextKey, neighbour, Ages.NONE);
    }

    void add(long nextKey, long neighbour, int age) {
        boolean sameRow = runSize > 0 && nextKey == key;
        boolean fits = sameRow ? neighbour > run[runSize - 1] : nextKey > key && nextKey <= Sharding.KEY_MASK;
        if (!fits || !Numbers.isValid(neighbour)) {
            throw new IllegalArgumentException("an entry of shard " + identity.shard() + " is invalid or out of order");
        }
        if (!sameRow || !RunWriter.canFollow(run[runSize - 1], neighbour, runSize)) {
            flushRun();
        }
        key = nextKey;
        runAges[runSize] = (byte) age;
        run[runSize++] = neighbour;
        entries++;
        checksum += Digest.hash(key, neighbour) + Digest.hashOfAge(key, neighbour, age);
    }

    /** Writes the fences and the trailer. */
    public Digest finish() {
        flushRun();
        if (directory.size > 0) {
            flushPage();
        }
        Trailer trailer = new Trailer(identity, pages, new Digest(entries, checksum));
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
            while (to > from && RunWriter.bytesOf(run, from, to) + ages.bytesWith(runAges, from, to, !listed) > room) {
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
        ages.add(runAges, from, to, !listed);
    }

    private void flushPage() {
        fences.add(directory.values[0] & Sharding.KEY_MASK);
        fences.add(Fences.tail(leadingNeighbour, leadingEntries));
        append(Page.of(directory, runs, ages));
        directory.size = 0;
        runs.clear();
        ages.clear();
        leadingEntries = 0;
    }

    private void append(ByteBuffer page) {
        sink.append(Page.seal(page, identity.salt(pages++)));
    }
}
