package dev.tercet.tally;

import static java.util.Objects.requireNonNull;

import dev.tercet.model.offheap.Cells;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A queue of the subscribers of a {@link Shard} whose counts have fallen to zero, by the epoch at which they did. Some
 * may have changed again since. After a mass expiry it holds nearly everybody, so it is kept in the {@link Pool}.
 */
final class Emptied {
    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int SMALLEST_PAGE = 16;

    /** A new page adds this share to the queue. */
    private static final int GROWTH_DIVISOR = 4;

    private final Pool memory;
    private final Records records;
    private final Deque<Cells> pages = new ArrayDeque<>();
    /** The place of the first entry in the first page, and that after the last entry in the last page. */
    private long head;

    private long tail;
    private long size;

    Emptied(Pool memory, Records records) {
        this.memory = memory;
        this.records = records;
    }

    boolean isEmpty() {
        return size == 0;
    }

    long firstEpoch() {
        return pages.getFirst().getLong(2 * head);
    }

    int firstId() {
        return (int) pages.getFirst().getLong(2 * head + 1);
    }

    /** Its last change must be no earlier than that of any other. */
    void add(int id) {
        if (pages.isEmpty() || tail == capacityOf(pages.getLast())) {
            addPage(size / GROWTH_DIVISOR);
        }
        put(tail++, id);
    }

    /** Fills an empty queue from ids in any order, which it goes through twice. */
    void fill(Supplier<IntStream> ids) {
        NavigableMap<Long, long[]> nextPlaces = new TreeMap<>();
        ids.get().forEach(id -> nextPlaces.computeIfAbsent(epochOf(id), _ -> new long[1])[0]++);
        long total = 0;
        for (long[] next : nextPlaces.values()) {
            long count = next[0];
            next[0] = total;
            total += count;
        }
        if (total > 0) {
            addPage(total);
            ids.get().forEach(id -> put(requireNonNull(nextPlaces.get(epochOf(id)))[0]++, id));
            tail = total;
        }
    }

    void removeFirst() {
        if (--size == 0 || ++head == capacityOf(pages.getFirst())) {
            memory.free(pages.removeFirst());
            head = 0;
        }
    }

    private void addPage(long entries) {
        pages.add(memory.allocate(ENTRY_BYTES * Math.max(SMALLEST_PAGE, entries)));
        tail = 0;
    }

    private void put(long place, int id) {
        pages.getLast().setLong(2 * place, epochOf(id));
        pages.getLast().setLong(2 * place + 1, id);
        size++;
    }

    private long epochOf(int id) {
        return records.changed(id);
    }

    private static long capacityOf(Cells page) {
        return page.byteSize() / ENTRY_BYTES;
    }
}
