package dev.tercet.tally;

import dev.tercet.model.offheap.Cells;
import dev.tercet.model.offheap.Prefetch;
import java.util.Arrays;

/**
 * One shard's subscribers, by id: 0, 1, 2 and so on.
 *
 * <pre>
 * record = number | triangles | contacts | the epoch of the last change      (8 bytes each)
 * </pre>
 *
 * One thread writes. A record never moves, so other threads may read those that were added earlier meanwhile.
 */
final class Records {
    static final int NUMBER = 0;
    static final int TRIANGLES = 1;
    static final int CONTACTS = 2;
    static final int CHANGED = 3;
    static final int FIELDS = 4;
    static final int BYTES = FIELDS * Long.BYTES;

    /** The number in a record that belongs to nobody. */
    static final long VACANT = 0;

    private static final int PAGE_BITS = 11;
    private static final int PAGE_RECORDS = 1 << PAGE_BITS;

    private final Pool memory;
    private volatile Cells[] pages = {Cells.EMPTY};
    private int capacity;
    private int size;

    Records(Pool memory) {
        this.memory = memory;
    }

    int size() {
        return size;
    }

    long bytes() {
        return (long) capacity * BYTES;
    }

    long get(int id, int field) {
        return pages[id >>> PAGE_BITS].getLong(index(id, field));
    }

    /** Brings a batch of records into the cache. Any id will do, even -1 or one that has no record yet. */
    void fetch(Prefetch prefetch, long[] ids, int start, int end) {
        Cells[] all = pages;
        for (int i = start; i < end; i++) {
            int id = (int) ids[i];
            if (Integer.compareUnsigned(id, size) < 0) {
                prefetch.add(all[id >>> PAGE_BITS], index(id, NUMBER) * Long.BYTES);
            }
        }
        prefetch.run();
    }

    void set(int id, int field, long value) {
        pages[id >>> PAGE_BITS].setLong(index(id, field), value);
    }

    Counts counts(int id) {
        return new Counts(get(id, TRIANGLES), get(id, CONTACTS));
    }

    boolean isZero(int id) {
        return get(id, CONTACTS) == 0 && get(id, TRIANGLES) == 0;
    }

    void credit(int id, long epoch, long triangles, long contacts) {
        Cells page = pages[id >>> PAGE_BITS];
        page.addLong(index(id, TRIANGLES), triangles);
        page.addLong(index(id, CONTACTS), contacts);
        page.setLong(index(id, CHANGED), epoch);
    }

    int add(long number) {
        if (size == capacity) {
            grow();
        }
        set(size, NUMBER, number);
        set(size, CHANGED, Long.MIN_VALUE);
        return size++;
    }

    /** The first page doubles until it is whole. After that nothing is ever copied. */
    private void grow() {
        if (capacity < PAGE_RECORDS) {
            capacity = Math.max(4, 2 * capacity);
            pages = new Cells[] {memory.keep(bytes()).copyFrom(pages[0])};
        } else {
            Cells[] more = Arrays.copyOf(pages, pages.length + 1);
            more[pages.length] = memory.keep((long) PAGE_RECORDS * BYTES);
            capacity += PAGE_RECORDS;
            pages = more;
        }
    }

    private static long index(int id, int field) {
        return (long) (id & (PAGE_RECORDS - 1)) * FIELDS + field;
    }
}
