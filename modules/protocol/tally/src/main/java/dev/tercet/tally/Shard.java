package dev.tercet.tally;

import dev.tercet.model.KeyOrder;
import dev.tercet.model.offheap.Prefetch;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A share of a tally's subscribers.
 *
 * <p>A subscriber whose counts have been zero for a fixed number of epochs <i>leaves</i>, and a newcomer takes the
 * lowest vacant id. Both follow from the credits alone, so all replicas give a subscriber the same id.
 */
final class Shard {
    private final Records records;
    private final Index index;
    private final Tombstones tombstones;
    private final BitSet vacant = new BitSet();
    private final Emptied emptied;

    Shard(Pool memory, long seed, int slots) {
        records = new Records(memory);
        index = new Index(memory, records, seed, slots);
        tombstones = new Tombstones(memory, seed);
        emptied = new Emptied(memory, records);
    }

    Records records() {
        return records;
    }

    Tombstones tombstones() {
        return tombstones;
    }

    long bytes() {
        return records.bytes() + index.bytes();
    }

    /** The subscriber's id, or -1. */
    int find(long number) {
        return index.find(number);
    }

    /** The same for each row. */
    void findAll(Rows rows, long[] ids) {
        index.findAll(rows.numbers, rows.size, ids);
    }

    /** The first subscriber with this id to have any counts or changes after the epoch. Safe during a commit. */
    long owner(int id, long after) {
        long present = records.number(id);
        VarHandle.acquireFence();
        return tombstones.first(id, after).map(Tombstones.Tombstone::number).orElse(present);
    }

    /**
     * Adds credits, keyed by number, and returns what has changed as a {@link Block}, whose bytes do not depend on their
     * order. A record comes from memory once, when it is found, and is still in the processor's cache when it changes.
     *
     * @param columns with room for the credits and the erased
     * @return no bytes if the block would have no row
     */
    byte[] add(long epoch, Rows credits, Columns columns) {
        credits.erased.forEach(number -> credits.add(number, 0, 0, 0));
        if (credits.size == 0) {
            return new byte[0];
        }
        int idsBefore = records.size();
        findAll(credits, columns.ids);
        long[] newcomers = giveIds(credits, columns.ids);
        int[] newIds = settle(newcomers);
        columns.sum(credits);
        records.credit(epoch, columns, emptied::add);
        for (int next = 0, row = 0; next < newIds.length; row++) {
            long isOld = columns.ids[row] - newIds[next] >> 63;
            columns.backs[row] &= isOld;
            next += (int) isOld + 1;
        }
        int[] erased = credits.erased.stream().mapToInt(this::find).toArray();
        return Block.encode(columns, idsBefore, newcomers, erased);
    }

    /** Makes the changes that another replica has worked out. */
    void commit(long epoch, Block block) {
        reserve(epoch, block);
        Columns batch = new Columns(Math.min(Prefetch.BATCH, block.rows()));
        int[] newcomers = new int[block.newcomers()];
        Prefetch prefetch = new Prefetch(block.rows());
        for (int start = 0, next = 0; start < block.rows(); start += batch.size) {
            block.unpack(start, batch);
            records.fetch(prefetch, batch.ids, 0, batch.size);
            int first = next;
            for (int row = 0; row < batch.size && next < newcomers.length; row++) {
                newcomers[next] = (int) batch.ids[row];
                next += (int) (batch.backs[row] - 1 >>> 63);
            }
            for (int i = first; i < next; i++) {
                handOver(newcomers[i], block.newcomer(i));
            }
            records.credit(epoch, batch, emptied::add);
        }
        admit(newcomers);
    }

    /**
     * Changes only the records, and skips those that already include this epoch. A snapshot has such records, since it
     * is taken while epochs are applied.
     */
    void replay(long epoch, Block block) {
        reserve(epoch, block);
        Columns batch = new Columns(Math.min(Prefetch.BATCH, block.rows()));
        Prefetch prefetch = new Prefetch(block.rows());
        for (int start = 0, next = 0; start < block.rows(); start += batch.size) {
            block.unpack(start, batch);
            records.fetch(prefetch, batch.ids, 0, batch.size);
            for (int row = 0; row < batch.size; row++) {
                int id = (int) batch.ids[row];
                boolean isNewcomer = batch.backs[row] == 0;
                if (records.changed(id) < epoch) {
                    if (isNewcomer) {
                        handOver(id, block.newcomer(next));
                    }
                    records.credit(id, epoch, batch.closed[row] - batch.opened[row], batch.contacts[row]);
                }
                next += isNewcomer ? 1 : 0;
            }
        }
    }

    /** Adds a vacant record for each id that the block is the first to use. */
    private void reserve(long epoch, Block block) {
        if (block.idsBefore() != records.size()) {
            throw Checksums.corrupt("the tally's log at epoch " + epoch + " does not follow from its table");
        }
        for (int end = block.idsAfter(); records.size() < end; ) {
            records.add(Records.VACANT);
        }
    }

    /** Follows the last {@link #replay}. Those whose counts have been zero since the epoch have left. */
    void finishLoading(long leftThrough) {
        for (int id = 0; id < records.size(); id++) {
            if (records.isZero(id) && records.changed(id) <= leftThrough) {
                vacate(id);
            }
        }
        emptied.fill(() -> IntStream.range(0, records.size()).filter(id -> records.isZero(id) && !vacant.get(id)));
        index.rebuild();
    }

    /**
     * Removes those whose counts have been zero since the epoch. Returns since when that is so for the next to go, or
     * the largest long if for none.
     */
    long removeEmptied(long through) {
        for (; !emptied.isEmpty(); emptied.removeFirst()) {
            int id = emptied.firstId();
            long epoch = emptied.firstEpoch();
            if (records.changed(id) != epoch) {
                continue;
            }
            if (epoch > through) {
                return epoch;
            }
            index.remove(records.number(id));
            vacate(id);
        }
        return Long.MAX_VALUE;
    }

    /** Fills in the ids that are missing: the free ones, in the order of the numbers. Returns those numbers. */
    long[] giveIds(Rows credits, long[] ids) {
        int missing = 0;
        for (int row = 0; row < credits.size; row++) {
            missing += (int) (ids[row] >>> 63);
        }
        long[] numbers = new long[missing];
        int[] rows = new int[missing];
        for (int row = 0, next = 0; next < missing; row++) {
            numbers[next] = credits.numbers[row];
            rows[next] = row;
            next += (int) (ids[row] >>> 63);
        }
        int[] order = missing == 0 ? rows : KeyOrder.sort(numbers, missing);
        int distinct = 0;
        for (int i = 0, id = -1; i < missing; i++) {
            if (distinct == 0 || numbers[i] != numbers[distinct - 1]) {
                numbers[distinct++] = numbers[i];
                id = nextFree(id + 1);
            }
            ids[rows[order[i]]] = id;
        }
        return Arrays.copyOf(numbers, distinct);
    }

    /** Gives the first free records to these numbers, and returns their ids. */
    private int[] settle(long[] newcomers) {
        int[] ids = new int[newcomers.length];
        for (int i = 0, id = -1; i < ids.length; i++) {
            ids[i] = id = nextFree(id + 1);
            if (id == records.size()) {
                records.add(newcomers[i]);
            } else {
                handOver(id, newcomers[i]);
            }
        }
        admit(ids);
        return ids;
    }

    private void admit(int[] newcomers) {
        for (int id : newcomers) {
            vacant.clear(id);
        }
        index.add(newcomers);
    }

    private int nextFree(int from) {
        int id = vacant.nextSetBit(from);
        return id >= 0 ? id : Math.max(from, records.size());
    }

    private void vacate(int id) {
        handOver(id, Records.VACANT);
        vacant.set(id);
    }

    /** The tombstone comes first, for the sake of {@link #owner}. */
    private void handOver(int id, long number) {
        long former = records.number(id);
        if (former != Records.VACANT) {
            tombstones.add(new Tombstones.Tombstone(former, id, records.changed(id)));
            VarHandle.releaseFence();
        }
        records.setNumber(id, number);
    }
}
