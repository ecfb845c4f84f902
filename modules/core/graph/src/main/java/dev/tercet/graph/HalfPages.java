package dev.tercet.graph;

import dev.tercet.model.offheap.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a file's pages that list each edge only at its smaller end, which is where records are looked up. They answer
 * over twice as many lookups as whole pages would in the same memory, and faster. A file never changes, so they cannot go
 * out of date.
 *
 * <p>Each is a {@link HalfPage}. Pages are copied as lookups come to them, until there is no more room.
 */
final class HalfPages implements AutoCloseable {
    private static final int MAX_SLAB_BITS = 21;
    private static final int MIN_SLAB_BITS = 13;

    /** The room grows in this many steps, so that whole pages give way no faster than their copies come. */
    private static final int STEPS = 6;

    /** The place of a page whose copy would be no smaller. */
    private static final long NOT_WORTH_IT = -1;

    /** The head, runs, keys and upper columns of a usual copy. */
    private static final int FRONT_BYTES = 256;

    private final Memory memory = new Memory();
    private final ShardFile file;
    private final int slabBits;
    private final LongList slabs = new LongList(0);

    /** By page: where its copy starts, counted through all slabs, or 0. Empty while there is no room. */
    private long[] places = {};

    /** The first word is left out, since no copy may start at 0. */
    private long usedBytes = Long.BYTES;

    private long mostSlabs;

    private @Nullable Halver halver;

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
            halver = null;
        }
        return mostBytes();
    }

    /**
     * Sets the states (see {@link Value}) of those in a range of sorted entries that the copies can answer for.
     *
     * @param others is given the places of the rest
     */
    void lookUp(Entries entries, int from, int to, long[] states, LongList others) {
        Fences fences = file.fences();
        Sharding sharding = file.identity().sharding();
        Prefetch prefetch = new Prefetch();
        others.reserve(to - from + 1);
        int[] asked = new int[Rows.BATCH];
        long[] copies = new long[Rows.BATCH];
        long[] buckets = new long[Rows.BATCH];
        for (int next = from; next < to; ) {
            int size = 0;
            for (; next < to && size < Rows.BATCH; next++) {
                long key = entries.key(next);
                int page = fences.pageOf(key, fences.pageBefore(key), entries.neighbour(next));
                long place = page < 0 || entries.neighbour(next) <= sharding.number(key) ? 0 : places[page];
                // Each entry is written to both lists, and kept by one, since the processor could not guess which.
                int hasCopy = (int) (-place >>> 63);
                asked[size] = next;
                copies[size] = place;
                size += hasCopy;
                others.values[others.size] = next;
                others.size += 1 - hasCopy;
            }
            for (int i = 0; i < size; i++) {
                copies[i] = address(copies[i]);
                prefetch.add(copies[i], copies[i] + FRONT_BYTES);
            }
            prefetch.run();
            for (int i = 0; i < size; i++) {
                buckets[i] = HalfPage.bucketOf(copies[i], entries.neighbour(asked[i]));
                prefetch.add(HalfPage.cellsOf(copies[i], buckets[i]));
            }
            prefetch.run();
            for (int i = 0; i < size; i++) {
                states[asked[i]] =
                        HalfPage.stateIn(copies[i], buckets[i], entries.key(asked[i]), entries.neighbour(asked[i]));
            }
        }
    }

    /**
     * Copies a page that has no copy yet, if there is room. Its slab has room for a whole page from there on.
     *
     * @return whether that took any work
     */
    boolean offer(int page, long whole) {
        long left = -usedBytes & (1L << slabBits) - 1;
        long place = usedBytes + (left < Page.BYTES + HalfPage.PADDING ? left : 0);
        if (place >>> slabBits >= mostSlabs || places[page] != 0) {
            return false;
        }
        halver = halver == null ? new Halver(file.identity().sharding()) : halver;
        int bytes = halver.halve(whole);
        if (bytes == 0) {
            places[page] = NOT_WORTH_IT;
            return true;
        }
        if (place >>> slabBits == slabs.size) {
            slabs.add(memory.allocate(1L << slabBits));
        }
        halver.writeTo(address(place), bytes);
        places[page] = place;
        usedBytes = place + bytes;
        return true;
    }

    @Override
    public void close() {
        resize(0);
    }

    private long address(long place) {
        return slabs.values[(int) (place >>> slabBits)] + (place & (1L << slabBits) - 1);
    }
}
