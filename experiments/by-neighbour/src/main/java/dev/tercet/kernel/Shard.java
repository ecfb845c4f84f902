package dev.tercet.kernel;

import dev.tercet.model.offheap.Memory;
import java.util.function.LongPredicate;

/**
 * The rows of one range of keys, packed in key order into a single block. One writer at a time.
 *
 * <pre>
 * | (start: 4, end: 4) for each bucket, and a last start | rows, gap | rows, gap | ... | tail gap | padding: 8 |
 * </pre>
 *
 * A row grows into its bucket's gap, and when that is used up, pushes the next buckets into theirs. When the block is
 * nearly full it is copied to a slightly bigger one with fresh gaps. So there are no pointers to short rows, no empty
 * slots and no free lists, and a look-up is two dependent cache misses.
 */
final class Shard {
    private static final int BUCKET_BYTES = 128;
    private static final int INDEX_BYTES = 8;
    /** More than one put can add, so a put always fits after a rebuild. */
    private static final int TAIL_BYTES = 512;

    private static final double GROWTH = 1.18;
    private static final double MAX_LOAD = 0.9;
    private static final double NEARLY = 0.96;

    private final Memory memory;
    private final BigRows bigRows;
    /** Shards fill at the same pace. Each has its own ladder of sizes, or they would all be copied in one epoch. */
    private double rungBytes;

    private long base;
    private int capacityBytes;
    private int buckets;
    private int rowBytes;
    private int maxRowBytes;

    Shard(Memory memory, BigRows bigRows, int index) {
        this.memory = memory;
        this.bigRows = bigRows;
        rungBytes = BUCKET_BYTES * Math.pow(GROWTH, (double) index / Keys.SHARDS);
        rebuild();
    }

    boolean isNearlyFull() {
        return rowBytes > NEARLY * maxRowBytes;
    }

    void prefetchIndex(long key, Prefetch prefetch) {
        prefetch.add(index(Keys.place(key, buckets)));
    }

    void prefetchBucket(long key, Prefetch prefetch) {
        int bucket = Keys.place(key, buckets);
        prefetch.addRange(base + start(bucket), base + end(bucket) + Long.BYTES - 1);
    }

    /** The address of the key's row, or 0. */
    long find(long key) {
        int bucket = Keys.place(key, buckets);
        long end = base + end(bucket);
        long row = seek(base + start(bucket), end, key);
        return row < end && Row.rest(Raw.getLong(row)) == Row.rest(key) ? row : 0;
    }

    /** Gives the key's long row a block with room for the entry, and returns it. */
    long growLong(long key, long entry) {
        long pointer = find(key) + Row.HEADER_BYTES;
        long block = bigRows.grow(Raw.getLong(pointer), entry);
        Raw.putLong(pointer, block);
        return block;
    }

    /**
     * Adds the entry to the key's row, or lowers the state of the one with its number, and returns the state before.
     * For a long row it only returns the block, which exceeds any state.
     */
    long putShort(long key, long entry) {
        int bucket = Keys.place(key, buckets);
        long end = base + end(bucket);
        long row = seek(base + start(bucket), end, key);
        long header = Raw.getLong(row);
        boolean exists = row < end && Row.rest(header) == Row.rest(key);
        int count = exists ? Row.count(header) : 0;
        int width = exists ? Row.width(header) : Entry.width(entry);
        long cells = row + Row.HEADER_BYTES;
        if (width == Row.POINTER_WIDTH) {
            return Raw.getLong(cells);
        }
        long cell = Row.scan(cells, count, width, entry);
        if (cell != 0) {
            return Entry.lower(cell, entry);
        }
        if (count == Row.MAX_SHORT) {
            long block = bigRows.copyOf(cells, count, width, count, entry);
            long pointing = Row.header(key, 1, Row.POINTER_WIDTH);
            resize(bucket, row + Row.bytes(header), Row.bytes(pointing) - Row.bytes(header));
            Raw.put(row, Row.HEADER_BYTES, pointing);
            Raw.putLong(cells, block);
            return block;
        }
        int newWidth = Math.max(width, Entry.width(entry));
        long grown = Row.header(key, count + 1, newWidth);
        int oldBytes = exists ? Row.bytes(header) : 0;
        if (!makeRoom(bucket, Row.bytes(grown) - oldBytes)) {
            rebuild();
            return putShort(key, entry);
        }
        resize(bucket, row + oldBytes, Row.bytes(grown) - oldBytes);
        Raw.put(row, Row.HEADER_BYTES, grown);
        if (newWidth > width) {
            for (int i = count - 1; i >= 0; i--) {
                Raw.put(cells + (long) i * newWidth, newWidth, Raw.get(cells + (long) i * width, width));
            }
        }
        Raw.put(cells + (long) count * newWidth, newWidth, entry);
        return Entry.ABSENT;
    }

    /** Offers the rows from this key on, in order, and returns the first that is refused, or 0. */
    long firstRefused(long key, LongPredicate taker) {
        for (int bucket = Keys.place(key, buckets); bucket < buckets; bucket++) {
            long end = base + end(bucket);
            for (long row = seek(base + start(bucket), end, key); row < end; row += Row.bytes(Raw.getLong(row))) {
                if (!taker.test(row)) {
                    return row;
                }
            }
        }
        return 0;
    }

    /** Gives an empty shard a copy of the rows in a block that has one bucket. */
    void fill(long block, int bytes) {
        if (rowBytes != 0) {
            throw new IllegalStateException("only an empty shard can be filled");
        }
        rowBytes = bytes;
        rebuildFrom(block, 1);
    }

    void free() {
        for (int bucket = 0; bucket < buckets; bucket++) {
            for (long row = base + start(bucket); row < base + end(bucket); row += Row.bytes(Raw.getLong(row))) {
                if (Row.block(row) != 0) {
                    bigRows.free(Row.block(row));
                }
            }
        }
        memory.free(base, capacityBytes);
    }

    private static long seek(long row, long end, long key) {
        for (long header; row < end && Row.rest(header = Raw.getLong(row)) < Row.rest(key); ) {
            row += Row.bytes(header);
        }
        return row;
    }

    /** Moves what the bucket has from this address on. */
    private void resize(int bucket, long from, int byBytes) {
        int end = end(bucket);
        Raw.move(from, from + byBytes, base + end - from);
        setBounds(bucket, start(bucket), end + byBytes);
        rowBytes += byBytes;
    }

    /** Widens the bucket's gap to this many bytes, unless it is time to rebuild. The bucket itself stays put. */
    private boolean makeRoom(int bucket, int bytes) {
        if (rowBytes > maxRowBytes) {
            return false;
        }
        int last = bucket;
        int missing = bytes;
        while (missing > gap(last)) {
            missing -= gap(last);
            if (++last == buckets) {
                return false;
            }
        }
        for (; last > bucket; last--) {
            int gapBefore = gap(last - 1);
            int start = start(last);
            int end = end(last);
            Raw.move(base + start, base + start + missing, end - start);
            setBounds(last, start + missing, end + missing);
            missing += gapBefore;
        }
        return true;
    }

    private void rebuild() {
        rebuildFrom(base, buckets);
    }

    private void rebuildFrom(long block, int blockBuckets) {
        while (rowBytes > MAX_LOAD * rungBytes) {
            rungBytes *= rungBytes < 1 << 16 ? GROWTH * GROWTH : GROWTH;
        }
        long oldBase = base;
        int oldCapacityBytes = capacityBytes;
        int roomBytes = Math.toIntExact((long) rungBytes);
        int newBuckets = Math.max(1, rowBytes / BUCKET_BYTES);
        int indexBytes = (newBuckets + 1) * INDEX_BYTES;
        int newCapacityBytes =
                Math.toIntExact((long) indexBytes + roomBytes + TAIL_BYTES + roomBytes / 512 + Long.BYTES);
        base = memory.allocate(newCapacityBytes);
        capacityBytes = newCapacityBytes;
        buckets = newBuckets;
        maxRowBytes = (int) Math.ceil(MAX_LOAD * rungBytes);
        spread(block, blockBuckets, indexBytes, roomBytes - rowBytes);
        Raw.putInt(index(buckets), capacityBytes - Long.BYTES);
        if (oldBase != 0) {
            memory.free(oldBase, oldCapacityBytes);
        }
    }

    /**
     * Rows keep their order whatever the number of buckets, so this is one pass from front to back. Half the spare room
     * is shared evenly, for new rows, and half by size, for the rows that are there.
     */
    private void spread(long oldBase, int oldBuckets, int start, int spareBytes) {
        int gapBytes = spareBytes / 2 / buckets;
        double gapPerByte = spareBytes / 2.0 / Math.max(1, rowBytes);
        int bucket = 0;
        int end = start;
        for (long index = oldBase; index < oldBase + (long) oldBuckets * INDEX_BYTES; index += INDEX_BYTES) {
            long oldEnd = oldBase + Raw.getInt(index + Integer.BYTES);
            for (long row = oldBase + Raw.getInt(index); row < oldEnd; ) {
                long header = Raw.getLong(row);
                for (int place = Keys.place(header, buckets); bucket < place; bucket++) {
                    setBounds(bucket, start, end);
                    start = end += gapBytes + (int) (gapPerByte * (end - start));
                }
                int bytes = Row.bytes(header);
                Raw.move(row, base + end, bytes);
                row += bytes;
                end += bytes;
            }
        }
        for (; bucket < buckets; bucket++) {
            setBounds(bucket, start, end);
            start = end += gapBytes + (int) (gapPerByte * (end - start));
        }
    }

    private long index(int bucket) {
        return base + (long) bucket * INDEX_BYTES;
    }

    private int start(int bucket) {
        return Raw.getInt(index(bucket));
    }

    private int end(int bucket) {
        return Raw.getInt(index(bucket) + Integer.BYTES);
    }

    private int gap(int bucket) {
        return start(bucket + 1) - end(bucket);
    }

    private void setBounds(int bucket, int start, int end) {
        Raw.putLong(index(bucket), (long) end << Integer.SIZE | start);
    }
}
