package dev.tercet.graph;

import dev.tercet.model.offheap.Memory;
import java.util.Arrays;

/**
 * What a shard's changes from its file's epoch to another have done to it: the same edits as in a {@link Delta}, but
 * immutable, in the order of their keys, and in a fraction of the memory. Any number of threads may read it.
 *
 * <p>It is one block of {@link PackedRow}s, of less than 2 GiB. Keys are spread evenly, so their upper bits choose a
 * <i>bucket</i> of a few rows, and an index says where each bucket begins. The keys of hubs' slices may lie outside the
 * shard's range, and have one bucket at each end.
 */
public final class Layer implements AutoCloseable {
    /** It leads from the shard's file to the end of an epoch. After a rewind, that may be the earlier of the two. */
    public record Span(FileIdentity file, Digest before, long epoch, Digest after) {}

    private static final int MOST_ROWS_PER_BUCKET = 4;
    /** Of a longer bucket only so much is fetched ahead. */
    private static final int PREFETCHED_BYTES = 512;

    final Span span;
    final int baseDate;
    /** Where the rows begin and end. */
    final long start;

    final long end;

    private final LayerBlock block;
    private final Memory memory = new Memory();
    private final long firstKey;
    private final int shift;
    private final long buckets;
    private long index;

    /**
     * Takes over the block, unless it fails.
     *
     * @throws dev.tercet.model.TercetException CORRUPT unless the block holds so many rows, with ascending keys
     */
    Layer(Span span, int baseDate, LayerBlock block, int rows) {
        this.span = span;
        this.baseDate = baseDate;
        this.block = block;
        start = block.start();
        end = block.end();
        Sharding sharding = span.file.sharding();
        firstKey = sharding.firstKey(span.file.shard());
        long keys = sharding.firstKey(span.file.shard() + 1) - firstKey;
        shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(keys * MOST_ROWS_PER_BUCKET / Math.max(1, rows));
        buckets = Math.ceilDiv(keys, 1L << shift) + 2;
        index = memory.allocate(indexBytes());
        if (!buildIndex(rows)) {
            memory.free(index, indexBytes());
            throw Corrupt.because("the rows of a layer of shard " + span.file.shard() + " are not well formed");
        }
    }

    /** Of a shard that stands at its file. */
    static Layer empty(ShardFile file) {
        Span span = new Span(file.identity(), file.digest(), file.identity().epoch(), file.digest());
        return new Layer(span, 0, new LayerBlock(0), 0);
    }

    public Span span() {
        return span;
    }

    boolean isEmpty() {
        return start == end;
    }

    long bytes() {
        return isEmpty() ? 0 : block.bytes() + memory.inUseBytes();
    }

    /** Sets the array to what {@link #find} gives for the first few keys. */
    void findAll(long[] keys, int count, Prefetch prefetch, long[] found) {
        if (isEmpty()) {
            Arrays.fill(found, 0, count, PackedRow.EMPTY);
            return;
        }
        for (int i = 0; i < count; i++) {
            found[i] = bucketOf(keys[i]);
            prefetch.touch(index + (Integer.BYTES * found[i]));
        }
        for (int i = 0; i < count; i++) {
            long first = firstRow(found[i]);
            prefetch.add(first, Math.min(first + PREFETCHED_BYTES, firstRow(found[i] + 1)));
        }
        prefetch.run();
        for (int i = 0; i < count; i++) {
            found[i] = find(keys[i]);
        }
    }

    /** The key's row, which is {@link PackedRow#EMPTY} if it has none. */
    long find(long key) {
        long row = rowFrom(key);
        return row < end && PackedRow.key(row) == key ? row : PackedRow.EMPTY;
    }

    /** Flips the row's differences in an ascending list, for the neighbours after one and through another. */
    void overlay(long row, long after, long through, LongList list, LongList scratch) {
        if (row != PackedRow.EMPTY) {
            int from = firstAfter(row, after);
            scratch.size = 0;
            PackedRow.appendFlipped(row, from, firstAfter(row, through), scratch);
            list.flip(scratch.values, 0, scratch.size);
        }
    }

    /** A neighbour through which the row has at most so many after the given one, or the largest long. */
    long endOfPiece(long row, long after, int most) {
        int from = firstAfter(row, after);
        return PackedRow.size(row) - from > most ? PackedRow.neighbour(row, from + most - 1) : Long.MAX_VALUE;
    }

    /** Flips those in a range of the probe's numbers that the row adds or removes. */
    void search(long row, Probe probe, int from, int to) {
        for (int i = from, cell = 0, size = PackedRow.size(row); i < to && cell < size; i++) {
            cell = PackedRow.lowerBound(row, cell, probe.numbers.values[i]);
            if (Value.flips(editIfListed(row, cell, probe.numbers.values[i]))) {
                probe.flip(i);
            }
        }
    }

    /** Applies the row's edits to the states of a range of ascending neighbours. */
    void edit(long row, long[] neighbours, int from, int to, long[] states) {
        for (int i = from, cell = 0, size = PackedRow.size(row); i < to && cell < size; i++) {
            cell = PackedRow.lowerBound(row, cell, neighbours[i]);
            states[i] = Value.then(states[i], editIfListed(row, cell, neighbours[i]));
        }
    }

    /** Adds the keys in a range, ascending. If there are more than wanted, it ends the range sooner, and says where. */
    long appendKeys(long first, long last, int wanted, LongList keys) {
        int found = 0;
        for (long row = rowFrom(first); row < end && PackedRow.key(row) <= last; row = PackedRow.end(row)) {
            if (found++ == wanted) {
                return PackedRow.key(row) - 1;
            }
            keys.add(PackedRow.key(row));
        }
        return last;
    }

    @Override
    public void close() {
        if (index != 0) {
            memory.free(index, indexBytes());
            index = 0;
            block.close();
        }
    }

    private long editIfListed(long row, int cell, long neighbour) {
        boolean isListed = cell < PackedRow.size(row) && PackedRow.neighbour(row, cell) == neighbour;
        return isListed ? PackedRow.edit(row, cell, baseDate) : 0;
    }

    private static int firstAfter(long row, long neighbour) {
        if (neighbour == 0) {
            return 0;
        }
        return neighbour == Long.MAX_VALUE ? PackedRow.size(row) : PackedRow.lowerBound(row, 0, neighbour + 1);
    }

    /** The first row whose key is at least this one, or else the end. */
    private long rowFrom(long key) {
        long row = firstRow(bucketOf(key));
        while (row < end && PackedRow.key(row) < key) {
            row = PackedRow.end(row);
        }
        return row;
    }

    private long bucketOf(long key) {
        return Math.max(0, Math.min(buckets - 1, (key - firstKey >> shift) + 1));
    }

    private long firstRow(long bucket) {
        return start + Raw.getInt(index + Integer.BYTES * bucket);
    }

    private long indexBytes() {
        return Integer.BYTES * (buckets + 1);
    }

    /** Walks the heads, and says whether they are well formed. */
    private boolean buildIndex(int rows) {
        long previous = -1;
        long net = 0;
        long row = start;
        for (int i = 0; i < rows; i++) {
            if (row == end || !PackedRow.fits(row, end) || PackedRow.key(row) <= previous) {
                return false;
            }
            previous = PackedRow.key(row);
            net += PackedRow.netChange(row);
            row = PackedRow.end(row);
            // The last of a bucket's rows says where the next bucket begins.
            Raw.setInt(index + Integer.BYTES * (bucketOf(previous) + 1), (int) (row - start));
        }
        int offset = 0;
        for (long at = index; at < index + indexBytes(); at += Integer.BYTES) {
            offset = Math.max(offset, Raw.getInt(at));
            Raw.setInt(at, offset);
        }
        return row == end && net == span.after.entries() - span.before.entries();
    }
}
