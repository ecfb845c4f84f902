package dev.tercet.graph;

import dev.tercet.model.KeyOrder;
import dev.tercet.model.offheap.Memory;
import java.util.Arrays;

/**
 * The entries in which a shard differs from the layers below, off the heap. An insertion and a removal are stored
 * alike, and cancel each other. Once it no longer changes, any number of threads may read it.
 *
 * <pre>
 * slot = key (bits 0-49), the tail's size (50-63) | the row's word offset (0-31), its size (32-63)     by linear probing
 * row  = insertions less removals | body: ascending neighbours | tail: ascending neighbours            8 bytes each
 * </pre>
 *
 * Only a long row has a tail. It is one more layer, which takes the row's changes until a merge is worth its cost.
 *
 * <p>A slot is given by its address, which holds until the delta next changes. A free slot reads as an empty row.
 */
final class Delta implements AutoCloseable {
    private static final int SLOT_BYTES = 16;
    private static final int MIN_SLOTS = 8;
    private static final int MAX_PLAIN_ROW = 512;
    private static final int MAX_TAIL = (1 << Long.SIZE - Sharding.KEY_BITS) - 1;
    private static final int BATCH = 64;
    /** One free slot, or one empty row, for all deltas that have nothing yet. */
    private static final long NOTHING = new Memory().allocate(SLOT_BYTES);

    private final Memory memory = new Memory();
    private long slots = NOTHING;
    private int slotCount = 1;
    private int rowCount;
    private long rows = NOTHING;
    private int rowWords = 1;
    /** Word 0 is an empty row, to which all free slots point. */
    private int usedWords = 1;
    /** By {@link #sizeClass}: the offset of a place that a row has left, whose first word has the next such offset. */
    private final int[] vacated = new int[2 * Integer.SIZE];

    long bytes() {
        return memory.inUseBytes();
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /** A search often runs on into the next cache line. */
    void prefetchSlot(long key, Prefetch prefetch) {
        prefetch.add(firstSlot(key));
        prefetch.add(firstSlot(key + 3));
    }

    /** The key's slot, or the free one where it belongs. */
    long find(long key) {
        for (long place = key; ; place++) {
            long slot = firstSlot(place);
            // Negative only if the slot is taken and has another key: one branch to mispredict instead of two.
            if ((-(keyAt(slot) ^ key) & -(long) offset(slot)) >= 0) {
                return slot;
            }
        }
    }

    /** Insertions less removals. */
    long netChange(long slot) {
        return Raw.get(row(slot));
    }

    void prefetchRow(long slot, Prefetch prefetch) {
        long end = cell(slot, size(slot));
        if (size(slot) > MAX_PLAIN_ROW) {
            prefetch.add(row(slot));
            prefetch.add(end - (long) Long.BYTES * tailSize(slot), end);
        } else {
            prefetch.add(row(slot), end);
        }
    }

    void prefetchRows(long[] keys, int from, int to, Prefetch prefetch) {
        for (int i = from; i < to; i++) {
            prefetchSlot(keys[i], prefetch);
        }
        prefetch.run();
        for (int i = from; i < to; i++) {
            prefetchRow(find(keys[i]), prefetch);
        }
        prefetch.run();
    }

    /** Flips the row's differences in an ascending list. */
    void overlay(long slot, LongList list, LongList scratch) {
        int body = size(slot) - tailSize(slot);
        overlay(cell(slot, 0), body, list, scratch);
        overlay(cell(slot, body), tailSize(slot), list, scratch);
    }

    /** Like {@link #overlay}, for the neighbours after one and through another. */
    void overlay(long slot, long after, long through, LongList list, LongList scratch) {
        int body = size(slot) - tailSize(slot);
        for (int[] layer : new int[][] {{0, body}, {body, size(slot)}}) {
            int from = firstAfter(slot, layer[0], layer[1], after);
            overlay(cell(slot, from), firstAfter(slot, from, layer[1], through) - from, list, scratch);
        }
    }

    /** A neighbour through which the row's body has at most so many after the given one, or the largest long. */
    long endOfPiece(long slot, long after, int most) {
        int body = size(slot) - tailSize(slot);
        int from = firstAfter(slot, 0, body, after);
        return body - from > most ? Raw.get(cell(slot, from + most - 1)) : Long.MAX_VALUE;
    }

    /** Has the probe search the row for a range of its numbers. */
    void search(long slot, Probe probe, int from, int to) {
        int body = size(slot) - tailSize(slot);
        probe.search(cell(slot, 0), body, from, to);
        probe.search(cell(slot, body), tailSize(slot), from, to);
    }

    /** In a delta of {@link Ages}: applies the row's differences to the ages of a range of ascending neighbours. */
    void adjustAges(long slot, long[] neighbours, int from, int to, byte[] ages) {
        int body = size(slot) - tailSize(slot);
        adjustAges(cell(slot, 0), body, neighbours, from, to, ages);
        adjustAges(cell(slot, body), tailSize(slot), neighbours, from, to, ages);
    }

    /** Records that these sorted entries all arrived (sign 1) or all departed (sign -1). */
    void flip(Entries entries, int sign) {
        Prefetch prefetch = new Prefetch();
        long[] found = new long[Math.min(BATCH, entries.size())];
        for (int start = 0, end; start < entries.size(); start = end) {
            end = entries.rowEnd(Math.min(entries.size(), start + BATCH) - 1);
            int count = Math.min(BATCH, end - start);
            while (4L * (rowCount + count) > 3L * slotCount) {
                growSlots();
            }
            for (int i = 0; i < count; i++) {
                prefetchSlot(entries.key(start + i), prefetch);
            }
            prefetch.run();
            for (int i = 0; i < count; i++) {
                found[i] = find(entries.key(start + i));
                prefetchRow(found[i], prefetch);
            }
            prefetch.run();
            for (int from = start, to; from < end; from = to) {
                to = entries.rowEnd(from);
                long key = entries.key(from);
                // A new row of this batch may have taken the slot that was free.
                long slot = keyAt(found[from - start]) == key ? found[from - start] : find(key);
                flip(slot, key, entries.neighbours.values, from, to);
                Raw.set(row(slot), netChange(slot) + (long) sign * (to - from));
            }
        }
    }

    /** Adds the keys in a range, in any order. If there are many more than wanted, it ends the range sooner, and says where. */
    long appendKeys(long first, long last, int wanted, LongList keys) {
        LongList found = new LongList();
        long end = last;
        for (int place = 0; place < slotCount; place++) {
            long key = keyAt(firstSlot(place));
            if (size(firstSlot(place)) > 0 && key >= first && key <= end) {
                found.add(key);
                if (found.size > 2L * wanted) {
                    Arrays.sort(found.values, 0, found.size);
                    found.size = wanted;
                    end = found.values[wanted - 1];
                }
            }
        }
        keys.addAll(found.values, 0, found.size);
        return end;
    }

    long[] sortedKeys() {
        LongList keys = new LongList();
        for (int place = 0; place < slotCount; place++) {
            if (size(firstSlot(place)) > 0) {
                keys.add(keyAt(firstSlot(place)));
            }
        }
        long[] sorted = keys.toArray();
        KeyOrder.sort(sorted, sorted.length);
        return sorted;
    }

    @Override
    public void close() {
        free(slots, (long) slotCount * SLOT_BYTES);
        free(rows, (long) rowWords * Long.BYTES);
        slots = rows = NOTHING;
        slotCount = rowWords = usedWords = 1;
        rowCount = 0;
        Arrays.fill(vacated, 0);
    }

    private int firstAfter(long slot, int from, int to, long neighbour) {
        int low = from;
        for (int high = to; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Raw.get(cell(slot, middle)) <= neighbour) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static void adjustAges(long cells, int count, long[] neighbours, int from, int to, byte[] ages) {
        for (int i = from, low = 0; i < to && low < count; i++) {
            // It gallops, since the neighbours may be a few or the whole row.
            for (long step = 1; step > 0; ) {
                boolean isBefore = low + step <= count
                        && Raw.get(cells + Long.BYTES * (low + step - 1)) >>> Ages.BITS < neighbours[i];
                low += isBefore ? (int) step : 0;
                step = isBefore ? 2 * step : step / 2;
            }
            for (long cell;
                    low < count && (cell = Raw.get(cells + (long) Long.BYTES * low)) >>> Ages.BITS == neighbours[i];
                    low++) {
                ages[i] ^= (byte) cell;
            }
        }
    }

    private void flip(long slot, long key, long[] neighbours, int from, int to) {
        int size = size(slot);
        if (offset(slot) == 0 || size + to - from >= words(size)) {
            rowCount += offset(slot) == 0 ? 1 : 0;
            move(slot, size + to - from);
        }
        int tail = tailSize(slot);
        int body = size - tail;
        if (size <= MAX_PLAIN_ROW && tail == 0) {
            body = merge(cell(slot, 0), body, neighbours, from, to);
        } else {
            tail = merge(cell(slot, body), tail, neighbours, from, to);
            // A change costs the tail's length, and a merge the body's, so their sum is least near a square root.
            if (tail > MAX_TAIL || (long) tail * tail > 16L * body) {
                long[] copy = new long[tail];
                Raw.read(cell(slot, body), copy, 0, tail);
                body = merge(cell(slot, 0), body, copy, 0, tail);
                tail = 0;
            }
        }
        Raw.set(slot, key | (long) tail << Sharding.KEY_BITS);
        place(slot, offset(slot), body + tail);
    }

    /** Merges in place from the back, and returns the new size. Each pair that cancels leaves a gap to be closed. */
    private static int merge(long cells, int size, long[] neighbours, int from, int to) {
        long end = cells + (long) Long.BYTES * (size + to - from);
        long written = end;
        long unread = cells + (long) Long.BYTES * size;
        for (int i = to - 1; i >= from; i--) {
            long last;
            // The word before the cells is still the row's own, so it is safe to read.
            while ((last = Raw.get(unread - Long.BYTES)) > neighbours[i] && unread > cells) {
                Raw.set(written -= Long.BYTES, last);
                unread -= Long.BYTES;
            }
            if (last == neighbours[i] && unread > cells) {
                unread -= Long.BYTES;
            } else {
                Raw.set(written -= Long.BYTES, neighbours[i]);
            }
        }
        if (written > unread) {
            Raw.copy(written, unread, (end - written) / Long.BYTES);
        }
        return (int) ((unread - cells + end - written) / Long.BYTES);
    }

    private static void overlay(long cells, int count, LongList list, LongList scratch) {
        if (count > 0) {
            LongList target = list.size == 0 ? list : scratch;
            target.size = 0;
            target.reserve(count);
            Raw.read(cells, target.values, 0, count);
            target.size = count;
            if (target == scratch) {
                list.flip(scratch.values, 0, count);
            }
        }
    }

    /** Gives the row a place for this many neighbours. */
    private void move(long slot, int size) {
        int words = words(size);
        int offset = vacated[sizeClass(words)];
        if (offset != 0) {
            vacated[sizeClass(words)] = (int) Raw.get(address(offset));
        } else {
            if (words > rowWords - usedWords) {
                growRows(words);
            }
            offset = usedWords;
            usedWords += words;
        }
        Raw.copy(row(slot), address(offset), 1L + size(slot));
        if (offset(slot) != 0) {
            int sizeClass = sizeClass(words(size(slot)));
            Raw.set(row(slot), vacated[sizeClass]);
            vacated[sizeClass] = offset(slot);
        }
        place(slot, offset, size(slot));
    }

    private void growSlots() {
        long old = slots;
        int oldCount = slotCount;
        int count = Math.max(MIN_SLOTS, Math.multiplyExact(slotCount, 2));
        slots = memory.allocate((long) count * SLOT_BYTES);
        slotCount = count;
        for (long slot = old; slot < old + (long) oldCount * SLOT_BYTES; slot += SLOT_BYTES) {
            if (offset(slot) != 0) {
                long target = find(keyAt(slot));
                Raw.set(target, Raw.get(slot));
                place(target, offset(slot), size(slot));
            }
        }
        free(old, (long) oldCount * SLOT_BYTES);
    }

    /** Adds room at the end, unless the block would be copied anyway, or over a third of it is vacant. */
    private void growRows(int moreWords) {
        long live = 1L + moreWords;
        for (int place = 0; place < slotCount; place++) {
            live += (long) Integer.signum(offset(firstSlot(place))) * words(size(firstSlot(place)));
        }
        long needed = (long) usedWords + moreWords;
        if (!Memory.isMapped((long) rowWords * Long.BYTES) || 2 * needed > 3 * live) {
            compactRows(Math.toIntExact(live + live / 2));
        } else {
            int words = Math.toIntExact(needed + needed / 4);
            rows = memory.grow(rows, (long) rowWords * Long.BYTES, (long) words * Long.BYTES);
            rowWords = words;
        }
    }

    /** Copies the live rows to a new block. */
    private void compactRows(int words) {
        long larger = memory.allocate((long) words * Long.BYTES);
        Prefetch prefetch = new Prefetch();
        usedWords = 1;
        for (int start = 0; start < slotCount; start += BATCH) {
            int end = Math.min(slotCount, start + BATCH);
            for (int place = start; place < end; place++) {
                prefetchRow(firstSlot(place), prefetch);
            }
            prefetch.run();
            for (int place = start; place < end; place++) {
                long slot = firstSlot(place);
                if (offset(slot) != 0) {
                    Raw.copy(row(slot), larger + (long) Long.BYTES * usedWords, 1L + size(slot));
                    place(slot, usedWords, size(slot));
                    usedWords += words(size(slot));
                }
            }
        }
        free(rows, (long) rowWords * Long.BYTES);
        rows = larger;
        rowWords = words;
        Arrays.fill(vacated, 0);
    }

    private void free(long block, long bytes) {
        if (block != NOTHING) {
            memory.free(block, bytes);
        }
    }

    /** The room that a row of this size has at least, with its first word: 2, 3, 4, 6, 8, 12, 16 and so on. */
    private static int words(int size) {
        int step = Math.max(1, Integer.highestOneBit(size) >>> 1);
        return Math.max(2, size + step & -step);
    }

    private static int sizeClass(int words) {
        return 2 * Integer.numberOfLeadingZeros(words) + Integer.bitCount(words) - 1;
    }

    /** Where a search for the key begins. By its top bits, a sorted batch would pile up at one end of a small table. */
    private long firstSlot(long key) {
        return slots + (key & slotCount - 1) * SLOT_BYTES;
    }

    private long address(int offset) {
        return rows + (long) Long.BYTES * offset;
    }

    private long row(long slot) {
        return address(offset(slot));
    }

    private long cell(long slot, int index) {
        return row(slot) + Long.BYTES * (1L + index);
    }

    private static long keyAt(long slot) {
        return Raw.get(slot) & Sharding.KEY_MASK;
    }

    private static int tailSize(long slot) {
        return (int) (Raw.get(slot) >>> Sharding.KEY_BITS);
    }

    private static int offset(long slot) {
        return (int) Raw.get(slot + Long.BYTES);
    }

    private static int size(long slot) {
        return (int) (Raw.get(slot + Long.BYTES) >>> Integer.SIZE);
    }

    private static void place(long slot, int offset, int size) {
        Raw.set(slot + Long.BYTES, (long) size << Integer.SIZE | offset);
    }
}
