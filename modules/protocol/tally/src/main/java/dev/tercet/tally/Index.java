package dev.tercet.tally;

import dev.tercet.model.Numbers;
import dev.tercet.model.offheap.Cells;
import dev.tercet.model.offheap.Prefetch;
import java.util.function.IntUnaryOperator;

/**
 * An open-addressed table from a subscriber's number to its id in the {@link Records}.
 *
 * <pre>
 * slot = tag | id + 1, or 0 if free      (32 bits)
 * </pre>
 *
 * The id takes as many bits as the number of slots needs. The rest is a tag from the number's hash, which spares most
 * reads of a record that would not match. So a shard has room for 805 million subscribers or more, and a tally for 12
 * billion.
 */
final class Index {
    private final Pool memory;
    private final Records records;
    private final long seed;
    private Cells cells;
    private int slots;
    private int idMask;

    /** @param slots differs from shard to shard, so that they do not all double in the same epoch */
    Index(Pool memory, Records records, long seed, int slots) {
        this.memory = memory;
        this.records = records;
        this.seed = seed;
        this.slots = slots;
        this.idMask = maskFor(slots);
        cells = memory.allocate(bytes());
    }

    long bytes() {
        return (long) slots * Integer.BYTES;
    }

    /** The subscriber's id, or -1. */
    int find(long number) {
        return idIn(cell(slotOf(number)));
    }

    /** Like {@link #find}, for the first few numbers. A batch's slots are fetched together, and then its records. */
    void findAll(long[] numbers, int size, long[] ids) {
        Prefetch prefetch = new Prefetch(size);
        for (int start = 0; start < size; start += Prefetch.BATCH) {
            int end = Math.min(size, start + Prefetch.BATCH);
            for (int i = start; i < end; i++) {
                ids[i] = Numbers.hash(numbers[i], seed);
            }
            fetchHomes(prefetch, ids, start, end);
            for (int i = start; i < end; i++) {
                ids[i] = likelyId(ids[i]);
            }
            records.fetch(prefetch, ids, start, end);
            for (int i = start; i < end; i++) {
                if (ids[i] >= 0 && records.number((int) ids[i]) != numbers[i]) {
                    ids[i] = find(numbers[i]);
                }
            }
        }
    }

    /** Makes records findable that have just been given their numbers. */
    void add(int[] ids) {
        if (isCrowded()) {
            rebuild();
        } else {
            link(ids.length, i -> ids[i]);
        }
    }

    /** Makes all records findable, and nothing else. */
    void rebuild() {
        while (isCrowded()) {
            slots = Math.multiplyExact(slots, 2);
        }
        idMask = maskFor(slots);
        memory.free(cells);
        cells = memory.allocate(bytes());
        link(records.size(), id -> id);
    }

    /** Later cells of the same run move up into the gap, so that no search ends too early. */
    void remove(long number) {
        int gap = slotOf(number);
        for (int slot = next(gap); cell(slot) != 0; slot = next(slot)) {
            int home = home(hashOf(idIn(cell(slot))));
            if (Math.floorMod(slot - home, slots) >= Math.floorMod(slot - gap, slots)) {
                cells.setInt(gap, cell(slot));
                gap = slot;
            }
        }
        cells.setInt(gap, 0);
    }

    private boolean isCrowded() {
        return records.size() > slots - slots / 4;
    }

    /** The slot that has the number, or else the free one at which the search for it ends. */
    private int slotOf(long number) {
        long hash = Numbers.hash(number, seed);
        for (int slot = home(hash); ; slot = next(slot)) {
            int cell = cell(slot);
            if (cell == 0 || (isTagged(cell, hash) && records.number(idIn(cell)) == number)) {
                return slot;
            }
        }
    }

    /** Like {@link #find}, but trusts the tag, and so touches no record. */
    private int likelyId(long hash) {
        for (int slot = home(hash); ; slot = next(slot)) {
            int cell = cell(slot);
            if (cell == 0 || isTagged(cell, hash)) {
                return idIn(cell);
            }
        }
    }

    private void fetchHomes(Prefetch prefetch, long[] hashes, int start, int end) {
        for (int i = start; i < end; i++) {
            prefetch.add(cells, (long) home(hashes[i]) * Integer.BYTES);
        }
        prefetch.run();
    }

    /** Passes over the ids that are vacant. */
    private void link(int count, IntUnaryOperator idAt) {
        Prefetch prefetch = new Prefetch(count);
        int[] ids = new int[Math.min(Prefetch.BATCH, count)];
        long[] hashes = new long[ids.length];
        for (int next = 0; next < count; ) {
            int size = 0;
            for (; size < ids.length && next < count; next++) {
                ids[size] = idAt.applyAsInt(next);
                long number = records.number(ids[size]);
                hashes[size] = Numbers.hash(number, seed);
                size += number == Records.VACANT ? 0 : 1;
            }
            fetchHomes(prefetch, hashes, 0, size);
            for (int i = 0; i < size; i++) {
                int slot = home(hashes[i]);
                while (cell(slot) != 0) {
                    slot = next(slot);
                }
                cells.setInt(slot, tag(hashes[i]) | (ids[i] + 1));
            }
        }
    }

    private long hashOf(int id) {
        return Numbers.hash(records.number(id), seed);
    }

    private int cell(int slot) {
        return cells.getInt(slot);
    }

    private int home(long hash) {
        return (int) ((hash & 0xffffffffL) * slots >>> 32);
    }

    private int next(int slot) {
        return slot + 1 == slots ? 0 : slot + 1;
    }

    private static int maskFor(int slots) {
        return -1 >>> Integer.numberOfLeadingZeros(slots);
    }

    /** The hash's lowest 32 bits choose the slot and its highest few the shard, so the tag takes those in between. */
    private int tag(long hash) {
        return Integer.reverse((int) (hash >>> 32)) & ~idMask;
    }

    private boolean isTagged(int cell, long hash) {
        return (cell & ~idMask) == tag(hash);
    }

    private int idIn(int cell) {
        return (cell & idMask) - 1;
    }
}
