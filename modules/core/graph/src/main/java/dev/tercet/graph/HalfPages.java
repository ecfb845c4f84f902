package dev.tercet.graph;

import dev.tercet.model.offheap.Memory;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a file's pages that list each edge only at its smaller end, which is where records are looked up. They answer
 * over twice as many lookups as whole pages would in the same memory, and faster. A file never changes, so they cannot go
 * out of date.
 *
 * <p>Each is a {@link HalfPage}. Most of the room is filled in order, by {@link Halving}s. Lookups copy the pages that they
 * come to first, and so choose what fills the rest.
 */
final class HalfPages implements AutoCloseable {
    private static final int MAX_SLAB_BITS = 21;
    private static final int MIN_SLAB_BITS = 13;

    /** The room grows in this many steps, so that whole pages give way no faster than their copies come. */
    private static final int STEPS = 6;

    /** If not all pages fit, one part in this many of the room is left to those that lookups come to. */
    private static final int CHOSEN_DIVISOR = 8;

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

    /** How far halvings may fill the slabs, once there is room for that. */
    private long unaskedBytes;

    /** The pages before this one have been given to a halving. */
    private int nextPage;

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
        unaskedBytes = (allowed << slabBits) - (allowed << slabBits) / CHOSEN_DIVISOR;
        if (slabs.size > mostSlabs) {
            nextPage = 0;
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
            nextPage = 0;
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
     * Copies a page that has no copy yet, if there is room.
     *
     * @return whether that took any work
     */
    boolean offer(int page, long whole) {
        if (!wants(page)) {
            return false;
        }
        halver = halver == null ? new Halver(file.identity().sharding()) : halver;
        put(page, halver.halve(whole));
        return true;
    }

    /** The next pages that have no copy, as far as they are sure to fit. */
    Optional<Halving> nextHalving(int mostPages) {
        long room = Math.min(mostPages, (Math.min(unaskedBytes, mostSlabs << slabBits) - usedBytes) / Page.BYTES);
        LongList pages = new LongList(0);
        for (; nextPage < places.length && pages.size < room; nextPage++) {
            if (places[nextPage] == 0) {
                pages.add(nextPage);
            }
        }
        return pages.size == 0 ? Optional.empty() : Optional.of(new Halving(this, file, pages));
    }

    boolean wants(int page) {
        return nextPlace() >>> slabBits < mostSlabs && places[page] == 0;
    }

    /** For a page that it {@link #wants}. */
    void put(int page, long[] copy) {
        if (copy.length == 0) {
            places[page] = NOT_WORTH_IT;
            return;
        }
        long place = nextPlace();
        if (place >>> slabBits == slabs.size) {
            slabs.add(memory.allocate(1L << slabBits));
        }
        Raw.write(copy, address(place));
        places[page] = place;
        usedBytes = place + (long) Long.BYTES * copy.length;
    }

    @Override
    public void close() {
        resize(0);
    }

    /** Its slab has room for a whole page from there on. */
    private long nextPlace() {
        long left = -usedBytes & (1L << slabBits) - 1;
        return usedBytes + (left < Page.BYTES + HalfPage.PADDING ? left : 0);
    }

    private long address(long place) {
        return slabs.values[(int) (place >>> slabBits)] + (place & (1L << slabBits) - 1);
    }
}
