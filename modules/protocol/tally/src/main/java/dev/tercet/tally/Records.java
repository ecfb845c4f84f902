package dev.tercet.tally;

import dev.tercet.model.offheap.Cells;
import dev.tercet.model.offheap.Prefetch;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * One shard's subscribers, by id: 0, 1, 2 and so on. A record has two words.
 *
 * <pre>
 * number (50 bits) | contacts (14)            the epoch of the last change (42 bits) | triangles (22)
 * number (50 bits) | all ones                 the place of those three in the list of wide records
 * </pre>
 *
 * Only a subscriber with thousands of contacts needs the second form, so that list stays short. An id keeps its place
 * there until the table is loaded again.
 *
 * <p>One thread writes. A record never moves, so other threads may read the numbers and contacts of those that were
 * added earlier meanwhile.
 */
final class Records {
    static final int BYTES = 2 * Long.BYTES;

    /** The number in a record that belongs to nobody. */
    static final long VACANT = 0;

    private static final int CONTACT_BITS = 14;
    private static final long WIDE = (1L << CONTACT_BITS) - 1;
    private static final int TRIANGLE_BITS = 22;
    private static final long TRIANGLE_MASK = (1L << TRIANGLE_BITS) - 1;

    private static final int WIDE_TRIANGLES = 0;
    private static final int WIDE_CONTACTS = 1;
    private static final int WIDE_CHANGED = 2;
    private static final int WIDE_FIELDS = 3;

    private static final int PAGE_BITS = 12;
    private static final int PAGE_RECORDS = 1 << PAGE_BITS;

    private final Pool memory;
    private volatile Cells[] pages = {Cells.EMPTY};
    private volatile long[] wide = {};
    private int wideEnd;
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

    long number(int id) {
        return head(id) >>> CONTACT_BITS;
    }

    long contacts(int id) {
        long contacts = head(id) & WIDE;
        return contacts == WIDE ? wideField(id, WIDE_CONTACTS) : contacts;
    }

    long triangles(int id) {
        return isWide(id) ? wideField(id, WIDE_TRIANGLES) : tail(id) & TRIANGLE_MASK;
    }

    /** The epoch of the last change, or 0 before the first. */
    long changed(int id) {
        return isWide(id) ? wideField(id, WIDE_CHANGED) : tail(id) >>> TRIANGLE_BITS;
    }

    Counts counts(int id) {
        return new Counts(triangles(id), contacts(id));
    }

    boolean isZero(int id) {
        return contacts(id) == 0 && triangles(id) == 0;
    }

    /** Brings a batch of records into the cache. Any id will do, even -1 or one that has no record yet. */
    void fetch(Prefetch prefetch, long[] ids, int start, int end) {
        Cells[] all = pages;
        for (int i = start; i < end; i++) {
            int id = (int) ids[i];
            if (Integer.compareUnsigned(id, size) < 0) {
                prefetch.add(all[id >>> PAGE_BITS], index(id) * Long.BYTES);
            }
        }
        prefetch.run();
    }

    void setNumber(int id, long number) {
        pages[id >>> PAGE_BITS].setLong(index(id), number << CONTACT_BITS | head(id) & WIDE);
    }

    /** Fails with CORRUPT if a count would fall below zero. */
    void credit(int id, long epoch, long trianglesMore, long contactsMore) {
        long triangles = triangles(id) + trianglesMore;
        long contacts = contacts(id) + contactsMore;
        if (triangles < 0 || contacts < 0) {
            throw Checksums.corrupt("a credit would take a subscriber's counts below zero");
        }
        Cells page = pages[id >>> PAGE_BITS];
        long head = head(id);
        if (fits(head, epoch, triangles, contacts)) {
            page.setLong(index(id), head + contactsMore);
            page.setLong(index(id) + 1, epoch << TRIANGLE_BITS | triangles);
            return;
        }
        int place = isWide(id) ? (int) tail(id) : newWidePlace();
        wide[place + WIDE_TRIANGLES] = triangles;
        wide[place + WIDE_CONTACTS] = contacts;
        wide[place + WIDE_CHANGED] = epoch;
        page.setLong(index(id) + 1, place);
        VarHandle.releaseFence();
        page.setLong(index(id), head | WIDE);
    }

    /**
     * The same for all the rows, whose backs it fills in.
     *
     * @param onEmptied is given the ids whose counts are then zero
     */
    void credit(long epoch, Columns rows, IntConsumer onEmptied) {
        Cells[] all = pages;
        for (int row = 0; row < rows.size; row++) {
            int id = (int) rows.ids[row];
            Cells page = all[id >>> PAGE_BITS];
            long head = page.getLong(index(id));
            long tail = page.getLong(index(id) + 1);
            long contacts = (head & WIDE) + rows.contacts[row];
            long triangles = (tail & TRIANGLE_MASK) + rows.closed[row] - rows.opened[row];
            long before = tail >>> TRIANGLE_BITS;
            if (fits(head, epoch, triangles, contacts) && (triangles | contacts) != 0) {
                page.setLong(index(id), head & ~WIDE | contacts);
                page.setLong(index(id) + 1, epoch << TRIANGLE_BITS | triangles);
            } else {
                before = changed(id);
                credit(id, epoch, rows.closed[row] - rows.opened[row], rows.contacts[row]);
                if (isZero(id)) {
                    onEmptied.accept(id);
                }
            }
            rows.backs[row] = Math.min(Block.MAX_BACK, epoch - before);
        }
    }

    int add(long number) {
        if (size == capacity) {
            grow();
        }
        setNumber(size, number);
        return size++;
    }

    /** Whether a record with this head can take these values in two words. It cannot if one is negative. */
    private static boolean fits(long head, long epoch, long triangles, long contacts) {
        return ((contacts | contacts + 1 | (head & WIDE) + 1) >>> CONTACT_BITS
                        | triangles >>> TRIANGLE_BITS
                        | epoch >>> Long.SIZE - TRIANGLE_BITS)
                == 0;
    }

    private int newWidePlace() {
        if (wideEnd == wide.length) {
            wide = Arrays.copyOf(wide, 2 * wideEnd + WIDE_FIELDS);
        }
        wideEnd += WIDE_FIELDS;
        return wideEnd - WIDE_FIELDS;
    }

    private long wideField(int id, int field) {
        VarHandle.acquireFence();
        int place = (int) tail(id);
        return wide[place + field];
    }

    private boolean isWide(int id) {
        return (head(id) & WIDE) == WIDE;
    }

    private long head(int id) {
        return pages[id >>> PAGE_BITS].getLong(index(id));
    }

    private long tail(int id) {
        return pages[id >>> PAGE_BITS].getLong(index(id) + 1);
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

    private static long index(int id) {
        return 2L * (id & PAGE_RECORDS - 1);
    }
}
