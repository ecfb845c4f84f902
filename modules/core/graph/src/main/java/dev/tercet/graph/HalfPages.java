package dev.tercet.graph;

import dev.tercet.model.offheap.Memory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Copies of a file's pages that list each edge only at its smaller end, which is where records are looked up. They answer
 * twice as many lookups as whole pages would in the same memory. A file never changes, so they cannot go out of date.
 *
 * <p>A copy is laid out as a {@link Page}, with the same rows and ages, but no dates and no padding. Pages are copied as lookups come
 * to them, until there is no more room.
 */
final class HalfPages implements AutoCloseable {
    private static final int MAX_SLAB_BITS = 21;
    private static final int MIN_SLAB_BITS = 13;

    /** The room grows in this many steps, so that whole pages give way no faster than their copies come. */
    private static final int STEPS = 6;

    private final Memory memory = new Memory();
    private final ShardFile file;
    private final int slabBits;
    private final LongList slabs = new LongList(0);

    /** By page: where its copy starts, counted through all slabs, or 0. Empty while there is no room. */
    private long[] places = {};

    /** The first word is left out, since no copy may start at 0. */
    private long usedBytes = Long.BYTES;

    private long mostSlabs;

    private final RunReader reader = new RunReader();
    private final RunWriter writer = new RunWriter();
    private final LongList run = new LongList(0);
    private byte[] copy = {};

    HalfPages(ShardFile file) {
        this.file = file;
        int fileBits = Long.SIZE - Long.numberOfLeadingZeros((long) file.dataPages() * Page.BYTES);
        slabBits = Math.clamp(fileBits - 6, MIN_SLAB_BITS, MAX_SLAB_BITS);
    }

    boolean isOn() {
        return mostSlabs > 0;
    }

    /** Closes these, and returns empty ones for a rewritten file, which have the same room from the start. */
    HalfPages handOver(ShardFile rewritten) {
        long bytes = mostBytes();
        close();
        HalfPages next = new HalfPages(rewritten);
        next.resize(bytes, 1);
        return next;
    }

    /** Takes one step toward this size, and returns the most that it will hold until the next. */
    long resize(long mostBytes) {
        return resize(mostBytes, STEPS);
    }

    private long mostBytes() {
        return isOn() ? (long) places.length * Long.BYTES + (mostSlabs << slabBits) : 0;
    }

    private long resize(long mostBytes, int steps) {
        long indexBytes = (long) file.dataPages() * Long.BYTES;
        long allowed = Math.max(0, mostBytes - indexBytes) >>> slabBits;
        mostSlabs = Math.min(allowed, Math.max(mostSlabs, slabs.size + Math.ceilDiv(allowed, steps)));
        if (slabs.size > mostSlabs) {
            while (slabs.size > mostSlabs) {
                memory.free(slabs.values[--slabs.size], 1L << slabBits);
            }
            usedBytes = Math.max(Long.BYTES, mostSlabs << slabBits);
            for (int page = 0; page < places.length; page++) {
                places[page] = places[page] < usedBytes ? places[page] : 0;
            }
        }
        if (places.length == 0 || !isOn()) {
            places = new long[isOn() ? file.dataPages() : 0];
        }
        return mostBytes();
    }

    /** The address of the page's copy, or 0. */
    long find(int page) {
        return places[page] == 0 ? 0 : address(places[page]);
    }

    /** Copies a page that has no copy yet, if there is room. */
    void offer(int page, long whole) {
        long left = -usedBytes & (1L << slabBits) - 1;
        long place = usedBytes + (left < Page.BYTES ? left : 0);
        if (place >>> slabBits >= mostSlabs) {
            return;
        }
        int bytes = halve(whole);
        if (place >>> slabBits == slabs.size) {
            slabs.add(memory.allocate(1L << slabBits));
        }
        if (bytes > Page.BYTES) {
            // A full page without ages leaves out their ends. Unless it is kept as it is, every read halves it again.
            bytes = Page.BYTES;
            Raw.read(whole, copy, bytes);
        }
        Raw.write(copy, address(place), bytes);
        places[page] = place;
        usedBytes = place + (bytes + Long.BYTES - 1 & -Long.BYTES);
    }

    @Override
    public void close() {
        resize(0);
    }

    private long address(long place) {
        return slabs.values[(int) (place >>> slabBits)] + (place & (1L << slabBits) - 1);
    }

    /** Fills {@link #copy}, and returns its length. A row keeps its last neighbour in any case, and so its place. */
    private int halve(long whole) {
        int rows = Page.rows(whole);
        copy = copy.length > 0 ? copy : new byte[4 * Page.BYTES];
        ByteBuffer out = ByteBuffer.wrap(copy).order(ByteOrder.LITTLE_ENDIAN).position(Page.DIRECTORY_AT);
        writer.clear();
        for (int row = 0; row < rows; row++) {
            long subscriber = file.identity().sharding().number(Page.key(whole, row));
            out.putLong(Page.directoryWord(Page.key(whole, row), writer.size));
            Page.loadRuns(whole, row, reader);
            while (reader.next()) {
                if (reader.limit() > subscriber) {
                    run.size = 0;
                    reader.unpack(run);
                    int from = LongList.lowerBound(run.values, 0, run.size, subscriber);
                    writer.writeRun(run.values, Math.min(from, run.size - 1), run.size);
                }
            }
        }
        out.putChar(Page.CRC_BYTES, Page.rowsWithoutDates(whole))
                .putChar(Page.CRC_BYTES + Character.BYTES, (char) writer.size);
        out.put(writer.bytes, 0, writer.size);
        int agesAt = Page.runsAt(whole, rows);
        int endsBytes = Page.skipsAges(whole) ? 0 : Character.BYTES * rows;
        byte[] ages = new byte[Math.max(endsBytes, Page.agesAt(whole, rows) - agesAt)];
        Raw.read(whole + agesAt, ages, Math.min(ages.length, Page.BYTES - agesAt));
        return out.put(ages).position();
    }
}
