package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * The entries in which a shard differs from the layers below, off the heap. An insertion and a removal are stored
 * alike, and cancel each other. Once it no longer changes, any number of threads may read it.
 *
 * <pre>
 * slot = key + 1, or 0 if free (8 bytes) | the row's word offset (4) | its size (4)      by linear probing
 * row  = capacity (4) | insertions less removals (4) | ascending neighbours (8 each)
 * </pre>
 *
 * A row that outgrows its place moves to the end of the rows. When they are full, the live ones go to a larger block.
 */
final class Delta implements AutoCloseable {
    private static final int SLOT_BYTES = 16;
    private static final int OFFSET_AT = 8;
    private static final int SIZE_AT = 12;
    private static final int NET_AT = 4;
    private static final int MIN_SLOTS = 16;
    private static final int MIN_WORDS = 32;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED;

    private NativeBlock slots = emptySlots(MIN_SLOTS);
    private NativeBlock rows = new NativeBlock(MIN_WORDS, Long.BYTES);
    private int slotCount = MIN_SLOTS;
    private int rowCount;
    /** Word 0 is an empty row, to which all free slots point. */
    private int usedWords = 1;

    Delta() {
        rows.memory().set(LONG, 0, 0);
    }

    /** Exactly what it has taken from the allocator. */
    long bytes() {
        return slots.memory().byteSize() + rows.memory().byteSize();
    }

    /** Loads the slot at which a search for the key begins, for {@link Prefetcher}. */
    long touch(long key) {
        return slots.memory().get(LONG, firstSlot(key));
    }

    /** Insertions less removals. */
    int netChange(long key) {
        return rows.memory().get(INT, rowAt(find(key)) + NET_AT);
    }

    /** Sets the list to the row's differences. */
    void read(long key, LongList list) {
        copy(find(key), list);
    }

    void flip(long key, Probe probe) {
        long slot = find(key);
        int size = size(slot);
        if (size == 0) {
            return;
        }
        if (size <= (long) Probe.SEARCH_RATIO * Probe.SEARCH_RATIO * probe.numbers.size) {
            copy(slot, probe.unpacked);
            probe.flipListed(probe.unpacked.values, 0, size);
            return;
        }
        for (int index = 0; index < probe.numbers.size; index++) {
            if (contains(rowAt(slot), size, probe.numbers.values[index])) {
                probe.flip(index);
            }
        }
    }

    /** Records that these ascending neighbours all arrived (sign 1) or all departed (sign -1). */
    void change(long key, long[] neighbours, int from, int to, int sign) {
        long slot = findOrAdd(key);
        int size = size(slot);
        reserve(slot, size + to - from);
        long row = rowAt(slot);
        slots.memory().set(INT, slot + SIZE_AT, merge(row, size, neighbours, from, to));
        rows.memory().set(INT, row + NET_AT, rows.memory().get(INT, row + NET_AT) + sign * (to - from));
    }

    long[] sortedKeys() {
        LongList keys = new LongList();
        for (long slot = 0; slot < (long) slotCount * SLOT_BYTES; slot += SLOT_BYTES) {
            if (size(slot) > 0) {
                keys.add(slots.memory().get(LONG, slot) - 1);
            }
        }
        long[] sorted = keys.toArray();
        Arrays.sort(sorted);
        return sorted;
    }

    @Override
    public void close() {
        slots.close();
        rows.close();
    }

    /** Merges in place from the back, and returns the new size. Each pair that cancels leaves a gap to be closed. */
    private int merge(long row, int size, long[] neighbours, int from, int to) {
        MemorySegment memory = rows.memory();
        int end = size + to - from;
        int written = end;
        int unread = size;
        for (int i = to - 1; i >= from; i--) {
            while (unread > 0 && memory.get(LONG, cell(row, unread - 1)) > neighbours[i]) {
                memory.set(LONG, cell(row, --written), memory.get(LONG, cell(row, --unread)));
            }
            if (unread > 0 && memory.get(LONG, cell(row, unread - 1)) == neighbours[i]) {
                unread--;
            } else {
                memory.set(LONG, cell(row, --written), neighbours[i]);
            }
        }
        if (written > unread) {
            MemorySegment.copy(
                    memory, cell(row, written), memory, cell(row, unread), (long) Long.BYTES * (end - written));
        }
        return unread + end - written;
    }

    private boolean contains(long row, int size, long neighbour) {
        int index = 0;
        for (int length = size; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            index += rows.memory().get(LONG, cell(row, index + half - 1)) < neighbour ? half : 0;
        }
        return rows.memory().get(LONG, cell(row, index)) == neighbour;
    }

    private void copy(long slot, LongList list) {
        list.size = 0;
        list.reserve(size(slot));
        list.size = size(slot);
        MemorySegment.copy(rows.memory(), LONG, cell(rowAt(slot), 0), list.values, 0, list.size);
    }

    /** The key's slot, or the free one where it belongs. */
    private long find(long key) {
        MemorySegment memory = slots.memory();
        long slot = firstSlot(key);
        for (long found; (found = memory.get(LONG, slot)) != 0 && found != key + 1; ) {
            slot = slot + SLOT_BYTES == memory.byteSize() ? 0 : slot + SLOT_BYTES;
        }
        return slot;
    }

    /** By the key's low bits. By its top bits, a sorted batch would pile up at one end of a growing table. */
    private long firstSlot(long key) {
        return (key & slotCount - 1) * SLOT_BYTES;
    }

    private long findOrAdd(long key) {
        long slot = find(key);
        if (slots.memory().get(LONG, slot) != 0) {
            return slot;
        }
        if (4L * (rowCount + 1) > 3L * slotCount) {
            growSlots();
            slot = find(key);
        }
        rowCount++;
        slots.memory().set(LONG, slot, key + 1);
        return slot;
    }

    private void growSlots() {
        NativeBlock larger = emptySlots(2L * slotCount);
        try (NativeBlock old = slots) {
            slots = larger;
            slotCount = Math.multiplyExact(slotCount, 2);
            for (long slot = 0; slot < old.memory().byteSize(); slot += SLOT_BYTES) {
                long stored = old.memory().get(LONG, slot);
                if (stored != 0) {
                    MemorySegment.copy(old.memory(), slot, slots.memory(), find(stored - 1), SLOT_BYTES);
                }
            }
        }
    }

    private void reserve(long slot, int size) {
        if (size <= capacity(slot)) {
            return;
        }
        int capacity = size + size / 2;
        if ((usedWords + 1L + capacity) * Long.BYTES > rows.memory().byteSize()) {
            growRows(1 + capacity);
        }
        moveToEnd(slot, rows.memory(), capacity);
    }

    private void growRows(int moreWords) {
        long words = 1L + moreWords;
        for (long slot = 0; slot < slots.memory().byteSize(); slot += SLOT_BYTES) {
            words += rowAt(slot) == 0 ? 0 : 1 + capacity(slot);
        }
        NativeBlock larger = new NativeBlock(Math.toIntExact(words + words / 2), Long.BYTES);
        try (NativeBlock old = rows) {
            rows = larger;
            rows.memory().set(LONG, 0, 0);
            usedWords = 1;
            for (long slot = 0; slot < slots.memory().byteSize(); slot += SLOT_BYTES) {
                if (rowAt(slot) != 0) {
                    moveToEnd(slot, old.memory(), old.memory().get(INT, rowAt(slot)));
                }
            }
        }
    }

    private void moveToEnd(long slot, MemorySegment source, int capacity) {
        long row = (long) usedWords * Long.BYTES;
        MemorySegment.copy(source, rowAt(slot), rows.memory(), row, Long.BYTES * (1L + size(slot)));
        rows.memory().set(INT, row, capacity);
        slots.memory().set(INT, slot + OFFSET_AT, usedWords);
        usedWords += 1 + capacity;
    }

    private long rowAt(long slot) {
        return (long) slots.memory().get(INT, slot + OFFSET_AT) * Long.BYTES;
    }

    private int size(long slot) {
        return slots.memory().get(INT, slot + SIZE_AT);
    }

    private int capacity(long slot) {
        return rows.memory().get(INT, rowAt(slot));
    }

    private static long cell(long row, int index) {
        return row + Long.BYTES * (1L + index);
    }

    private static NativeBlock emptySlots(long count) {
        NativeBlock block = new NativeBlock(count, SLOT_BYTES);
        block.memory().fill((byte) 0);
        return block;
    }
}
