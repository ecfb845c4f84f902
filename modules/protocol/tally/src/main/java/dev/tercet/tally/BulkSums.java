package dev.tercet.tally;

import dev.tercet.model.offheap.Cells;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * One shard's credits of an epoch that came in bulk, summed by id off the heap. It makes the block that {@link Shard#add}
 * would, and leaves the shard as it is. One thread at a time, inside an offload.
 */
final class BulkSums {
    private static final int CLOSED = 0;
    private static final int OPENED = 1;
    private static final int CONTACTS = 2;
    private static final int FIELDS = 3;
    private static final int BATCH_ROWS = 4_096;

    private final Shard shard;
    private final Pool memory;
    private final long epoch;
    private final int idsBefore;
    private final Rows waiting = new Rows(BATCH_ROWS);

    /** Only a new edge brings one, so the epoch's records bound them. */
    private final Rows newcomers = new Rows(0);

    private final BitSet credited = new BitSet();
    private Cells sums;

    BulkSums(Shard shard, Pool memory, long epoch) {
        this.shard = shard;
        this.memory = memory;
        this.epoch = epoch;
        this.idsBefore = shard.records().size();
        this.sums = allocate(idsBefore);
    }

    void add(long number, long closed, long opened, long contacts) {
        waiting.add(number, closed, opened, contacts);
        if (waiting.size == BATCH_ROWS) {
            addWaiting();
        }
    }

    void erase(long number) {
        waiting.erased.add(number);
        add(number, 0, 0, 0);
    }

    /** The last call. No bytes if the block would have no row. */
    byte[] toBlock() {
        addWaiting();
        long[] ids = new long[newcomers.size];
        Arrays.fill(ids, -1);
        long[] numbers = shard.giveIds(newcomers, ids);
        if (numbers.length > 0) {
            Cells fewer = sums;
            sums = allocate(idsBefore + numbers.length).copyFrom(fewer);
            memory.free(fewer);
        }
        BitSet newIds = new BitSet();
        for (int row = 0; row < ids.length; row++) {
            newIds.set((int) ids[row]);
            credit((int) ids[row], newcomers, row);
        }
        int[] idOfNewcomer = newIds.stream().toArray();
        int[] erased = waiting.erased.stream()
                .mapToInt(number -> {
                    int place = Arrays.binarySearch(numbers, number);
                    return place >= 0 ? idOfNewcomer[place] : shard.find(number);
                })
                .toArray();
        byte[] block = credited.isEmpty() ? new byte[0] : Block.encode(batches(newIds), idsBefore, numbers, erased);
        memory.free(sums);
        return block;
    }

    private Cells allocate(int ids) {
        return memory.allocate((ids + 1L) * FIELDS * Long.BYTES);
    }

    private void addWaiting() {
        long[] ids = new long[waiting.size];
        shard.findAll(waiting, ids);
        for (int row = 0; row < waiting.size; row++) {
            int amounts = waiting.amounts[row];
            if (ids[row] >= 0) {
                credit((int) ids[row], waiting, row);
            } else {
                newcomers.add(
                        waiting.numbers[row],
                        waiting.closed(amounts),
                        waiting.opened(amounts),
                        waiting.contacts(amounts));
            }
        }
        waiting.clear();
    }

    private void credit(int id, Rows rows, int row) {
        long at = (long) id * FIELDS;
        credited.set(id);
        sums.addLong(at + CLOSED, rows.closed(rows.amounts[row]));
        sums.addLong(at + OPENED, rows.opened(rows.amounts[row]));
        sums.addLong(at + CONTACTS, rows.contacts(rows.amounts[row]));
    }

    /** Each takes the place of the one before. */
    private Iterable<Columns> batches(BitSet newIds) {
        Columns batch = new Columns(BATCH_ROWS);
        return () -> IntStream.range(0, Math.ceilDiv(credited.length(), BATCH_ROWS))
                .mapToObj(index -> fill(batch, index * BATCH_ROWS, newIds))
                .iterator();
    }

    private Columns fill(Columns batch, int firstId, BitSet newIds) {
        int row = 0;
        for (int id = credited.nextSetBit(firstId);
                id >= 0 && id < firstId + BATCH_ROWS;
                id = credited.nextSetBit(id + 1), row++) {
            long at = (long) id * FIELDS;
            batch.ids[row] = id;
            batch.closed[row] = sums.getLong(at + CLOSED);
            batch.opened[row] = sums.getLong(at + OPENED);
            batch.contacts[row] = Block.zigzag(sums.getLong(at + CONTACTS));
            batch.backs[row] = newIds.get(id)
                    ? 0
                    : Math.min(Block.MAX_BACK, epoch - shard.records().changed(id));
        }
        batch.size = row;
        return batch;
    }
}
