package dev.tercet.tally;

import dev.tercet.model.Numbers;
import dev.tercet.model.offheap.Cells;
import dev.tercet.tally.Tombstones.Tombstone;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;

/**
 * A fixed number of {@link Tombstones}, in the order in which they were added. Each is in two hash chains, by its number
 * and by its id. A link is a place plus one, or 0 at the end of a chain.
 *
 * <pre>
 * page = (number | changed | id | links by number and by id (4 bytes each))* | heads of both chains (4 bytes each)*
 * </pre>
 *
 * One thread writes, and others may read meanwhile. Nothing moves: a forgotten tombstone only loses its number.
 */
final class TombstonePage {
    static final int BY_NUMBER = 0;
    static final int BY_ID = 1;

    private static final int NUMBER = 0;
    private static final int CHANGED = 1;
    private static final int ID = 2;
    private static final int LINKS = 3;
    private static final int FIELDS = 4;

    private final Cells cells;
    private final long seed;
    private final long start;
    private final int capacity;
    private volatile int size;
    private volatile long oldest = Long.MAX_VALUE;
    private volatile long newest = Long.MIN_VALUE;

    /** @param start how many tombstones were added before this page's first */
    TombstonePage(Pool memory, long seed, long start, int capacity) {
        this.cells = memory.allocate((FIELDS + 1L) * Long.BYTES * capacity);
        this.seed = seed;
        this.start = start;
        this.capacity = capacity;
    }

    Cells cells() {
        return cells;
    }

    long start() {
        return start;
    }

    int size() {
        return size;
    }

    boolean isFull() {
        return size == capacity;
    }

    /** The largest long once all are forgotten. */
    long oldest() {
        return oldest;
    }

    long newest() {
        return newest;
    }

    void add(Tombstone tombstone) {
        int place = size;
        long byNumber = head(BY_NUMBER, tombstone.number());
        long byId = head(BY_ID, tombstone.id());
        cells.setLong(field(place, NUMBER), tombstone.number());
        cells.setLong(field(place, CHANGED), tombstone.changed());
        cells.setLong(field(place, ID), tombstone.id());
        cells.setInt(link(place, BY_NUMBER), cells.getInt(byNumber));
        cells.setInt(link(place, BY_ID), cells.getInt(byId));
        VarHandle.releaseFence();
        cells.setInt(byNumber, place + 1);
        cells.setInt(byId, place + 1);
        oldest = Math.min(oldest, tombstone.changed());
        newest = Math.max(newest, tombstone.changed());
        size = place + 1;
    }

    /** Shows all that have this number or id, and perhaps a few others. */
    void search(int chain, long key, Consumer<Tombstone> found) {
        int next = cells.getInt(head(chain, key));
        VarHandle.acquireFence();
        for (; next > 0; next = cells.getInt(link(next - 1, chain))) {
            show(next - 1, found);
        }
    }

    /** Shows those in a range of all that were ever added. */
    void showRange(long from, long to, Consumer<Tombstone> found) {
        for (long place = Math.max(0, from - start); place < Math.min(size, to - start); place++) {
            show((int) place, found);
        }
    }

    void forgetThrough(long epoch) {
        if (oldest > epoch) {
            return;
        }
        long oldestLeft = Long.MAX_VALUE;
        for (int place = 0; place < size; place++) {
            long changed = cells.getLong(field(place, CHANGED));
            if (cells.getLong(field(place, NUMBER)) == Records.VACANT) {
                continue;
            }
            if (changed <= epoch) {
                cells.setLong(field(place, NUMBER), Records.VACANT);
            } else {
                oldestLeft = Math.min(oldestLeft, changed);
            }
        }
        oldest = oldestLeft;
    }

    private void show(int place, Consumer<Tombstone> found) {
        long number = cells.getLong(field(place, NUMBER));
        if (number != Records.VACANT) {
            found.accept(
                    new Tombstone(number, (int) cells.getLong(field(place, ID)), cells.getLong(field(place, CHANGED))));
        }
    }

    private static long field(int place, int field) {
        return (long) place * FIELDS + field;
    }

    /** Counted in ints, like a head. */
    private static long link(int place, int chain) {
        return 2 * field(place, LINKS) + chain;
    }

    private long head(int chain, long key) {
        return 2 * (field(capacity, 0) + Math.floorMod(Numbers.hash(key, seed), capacity)) + chain;
    }
}
