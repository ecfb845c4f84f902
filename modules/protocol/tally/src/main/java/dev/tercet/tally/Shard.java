package dev.tercet.tally;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tercet.model.Numbers;
import dev.tercet.model.offheap.NativePool;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A share of a tally's subscribers: their {@link Records}, and an open-addressed index from number to id.
 *
 * <pre>
 * slot = tag | id + 1, or 0 if free      (32 bits)
 * </pre>
 *
 * The id takes as many bits as the number of slots needs. The rest is a tag from the number's hash, which spares most
 * reads of a record that would not match. So a shard has room for 805 million subscribers or more, and a tally for 51
 * billion, which is more than fits in the largest memory budget that a node accepts.
 */
final class Shard {
    /** Lookups go in batches of this size, first all the slots and then all the records, so that cache misses overlap. */
    private static final int BATCH = 128;

    private final NativePool memory;
    private final Records records;
    private final long seed;
    private MemorySegment index;
    private int slots;
    private int idMask;
    private int indexed;

    /** @param slots differs from shard to shard, so that they do not all double in the same epoch */
    Shard(NativePool memory, long seed, int slots) {
        this.memory = memory;
        this.records = new Records(memory);
        this.seed = seed;
        this.slots = slots;
        this.idMask = maskFor(slots);
        index = memory.allocate((long) slots * Integer.BYTES);
    }

    Records records() {
        return records;
    }

    long bytes() {
        return records.bytes() + (long) slots * Integer.BYTES;
    }

    /** The subscriber's id, or -1. */
    int find(long number) {
        long hash = Numbers.hash(number, seed);
        for (int slot = home(hash); ; slot = next(slot)) {
            int cell = index.getAtIndex(JAVA_INT, slot);
            if (cell == 0) {
                return -1;
            }
            if (isTagged(cell, hash) && records.get(idIn(cell), Records.NUMBER) == number) {
                return idIn(cell);
            }
        }
    }

    /**
     * Turns credits, keyed by number, into a {@link Block}, whose bytes do not depend on their order. Changes nothing.
     */
    byte[] prepare(long epoch, Rows credits) {
        int[] ids = findAll(credits.keys, credits.size);
        int missing = 0;
        for (int id : ids) {
            missing += id >>> 31;
        }
        Rows known = new Rows(credits.size - missing);
        Rows unknown = new Rows(missing);
        for (int i = 0; i < credits.size; i++) {
            if (ids[i] >= 0) {
                known.add(ids[i], credits.closed[i], credits.contacts[i]);
            } else {
                unknown.add(credits.keys[i], credits.closed[i], credits.contacts[i]);
            }
        }
        Rows rows = credits;
        rows.size = 0;
        known.drainSorted(rows);
        int returning = rows.size;
        unknown.drainSorted(rows);
        long[] backs = new long[rows.size];
        for (int row = 0; row < returning; row++) {
            backs[row] = Math.min(Block.MAX_BACK, epoch - records.get((int) rows.keys[row], Records.CHANGED));
        }
        long[] newcomers = Arrays.copyOfRange(rows.keys, returning, rows.size);
        for (int i = 0; i < newcomers.length; i++) {
            rows.keys[returning + i] = (long) records.size() + i;
        }
        return Block.encode(rows, backs, records.size(), newcomers);
    }

    /** Skips records that already include this epoch. A snapshot has such records, since it is taken while epochs are applied. */
    void commit(long epoch, Block block) {
        if (block.firstNewcomer() != records.size()) {
            throw Checksums.corrupt("the tally's log at epoch " + epoch + " does not follow from its table");
        }
        for (int i = 0; i < block.newcomers(); i++) {
            records.add(block.newcomer(i));
        }
        indexNewRecords();
        long[] changed = new long[Math.min(BATCH, block.rows())];
        for (int start = 0; start < block.rows(); start += BATCH) {
            int end = Math.min(block.rows(), start + BATCH);
            for (int row = start; row < end; row++) {
                changed[row - start] = records.get(block.id(row), Records.CHANGED);
            }
            for (int row = start; row < end; row++) {
                if (changed[row - start] < epoch) {
                    records.credit(block.id(row), epoch, block.closed(row), block.contacts(row));
                }
            }
        }
    }

    /** Makes the records that were added since the last call findable. */
    void indexNewRecords() {
        int size = records.size();
        if (size > slots - slots / 4) {
            while (size > slots - slots / 4) {
                slots = Math.multiplyExact(slots, 2);
            }
            idMask = maskFor(slots);
            MemorySegment old = index;
            index = memory.allocate((long) slots * Integer.BYTES);
            memory.free(old);
            indexed = 0;
        }
        long[] hashes = new long[Math.min(BATCH, size - indexed)];
        int[] cells = new int[hashes.length];
        while (indexed < size) {
            int count = Math.min(BATCH, size - indexed);
            for (int i = 0; i < count; i++) {
                hashes[i] = Numbers.hash(records.get(indexed + i, Records.NUMBER), seed);
            }
            for (int i = 0; i < count; i++) {
                cells[i] = index.getAtIndex(JAVA_INT, home(hashes[i]));
            }
            for (int i = 0; i < count; i++) {
                link(hashes[i], cells[i] == 0 ? home(hashes[i]) : next(home(hashes[i])), indexed++);
            }
        }
    }

    private int[] findAll(long[] numbers, int size) {
        int[] ids = new int[size];
        long[] seen = new long[Math.min(BATCH, size)];
        for (int start = 0; start < size; start += BATCH) {
            int end = Math.min(size, start + BATCH);
            for (int i = start; i < end; i++) {
                ids[i] = index.getAtIndex(JAVA_INT, home(Numbers.hash(numbers[i], seed)));
            }
            for (int i = start; i < end; i++) {
                ids[i] = ids[i] == 0 ? -1 : likelyId(numbers[i]);
            }
            for (int i = start; i < end; i++) {
                seen[i - start] = ids[i] < 0 ? numbers[i] : records.get(ids[i], Records.NUMBER);
            }
            for (int i = start; i < end; i++) {
                if (seen[i - start] != numbers[i]) {
                    ids[i] = find(numbers[i]);
                }
            }
        }
        return ids;
    }

    /** Like {@link #find}, but trusts the tag, and so touches no record. */
    private int likelyId(long number) {
        long hash = Numbers.hash(number, seed);
        for (int slot = home(hash); ; slot = next(slot)) {
            int cell = index.getAtIndex(JAVA_INT, slot);
            if (cell == 0 || isTagged(cell, hash)) {
                return idIn(cell);
            }
        }
    }

    private void link(long hash, int firstSlot, int id) {
        int slot = firstSlot;
        while (index.getAtIndex(JAVA_INT, slot) != 0) {
            slot = next(slot);
        }
        index.setAtIndex(JAVA_INT, slot, tag(hash) | (id + 1));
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

    /** The hash's lowest 32 bits choose the slot and its highest 6 the shard, so the tag takes those in between. */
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
