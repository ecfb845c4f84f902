package dev.tercet.tally;

import dev.tercet.model.KeyOrder;
import dev.tercet.model.offheap.Prefetch;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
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

    /** The first subscriber with this id to have any counts or changes after the epoch. Safe during a commit. */
    long owner(int id, long after) {
        long present = records.get(id, Records.NUMBER);
        VarHandle.acquireFence();
        return tombstones.first(id, after).map(Tombstones.Tombstone::number).orElse(present);
    }

    /**
     * Turns credits, keyed by number, into a {@link Block}, whose bytes do not depend on their order. There are none
     * if it would have no row. It does not change the shard.
     */
    byte[] prepare(long epoch, Rows credits) {
        int[] erased = addRowsOfErased(credits);
        if (credits.size == 0) {
            return new byte[0];
        }
        int[] ids = index.findAll(credits.numbers, credits.size);
        long[] newcomers = giveIds(credits, ids);
        Columns columns = new Columns(credits, ids);
        Prefetch prefetch = new Prefetch(columns.size);
        for (int start = 0; start < columns.size; start += Prefetch.BATCH) {
            int end = Math.min(columns.size, start + Prefetch.BATCH);
            records.fetch(prefetch, columns.ids, start, end);
            linkBack(epoch, columns, start, end, newcomers.length > 0);
        }
        return Block.encode(columns, records.size(), newcomers, erased);
    }

    void commit(long epoch, Block block) {
        int[] newcomers = apply(epoch, block, emptied::add);
        for (int id : newcomers) {
            vacant.clear(id);
        }
        index.add(newcomers);
    }

    /**
     * Changes only the records, and skips those that already include this epoch. A snapshot has such records, since it
     * is taken while epochs are applied.
     */
    void replay(long epoch, Block block) {
        apply(epoch, block, _ -> {});
    }

    /** Returns the newcomers' ids. */
    private int[] apply(long epoch, Block block, IntConsumer onEmptied) {
        if (block.idsBefore() != records.size()) {
            throw Checksums.corrupt("the tally's log at epoch " + epoch + " does not follow from its table");
        }
        for (int end = block.idsAfter(); records.size() < end; ) {
            records.add(Records.VACANT);
        }
        int[] newcomers = new int[block.newcomers()];
        int next = 0;
        Prefetch prefetch = new Prefetch(block.rows());
        for (Batch batch = new Batch(block); batch.next(); ) {
            records.fetch(prefetch, batch.ids, 0, batch.size);
            for (int i = 0; i < batch.size; i++) {
                int id = (int) batch.ids[i];
                boolean isDue = records.get(id, Records.CHANGED) < epoch;
                if (batch.backs[i] == 0 && newcomers.length > 0) {
                    if (isDue) {
                        handOver(id, block.newcomer(next));
                    }
                    newcomers[next++] = id;
                }
                long triangles = batch.closed[i] - batch.opened[i];
                if (isDue) {
                    records.credit(id, epoch, triangles, batch.contacts[i]);
                }
                // One test for both amounts, since either alone goes both ways at random.
                if ((-triangles | -batch.contacts[i]) >= 0 && records.isZero(id)) {
                    onEmptied.accept(id);
                }
            }
        }
        return newcomers;
    }

    /** Follows the last {@link #replay}. Those whose counts have been zero since the epoch have left. */
    void finishLoading(long leftThrough) {
        for (int id = 0; id < records.size(); id++) {
            if (records.isZero(id) && records.get(id, Records.CHANGED) <= leftThrough) {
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
            if (records.get(id, Records.CHANGED) != epoch) {
                continue;
            }
            if (epoch > through) {
                return epoch;
            }
            index.remove(records.get(id, Records.NUMBER));
            vacate(id);
        }
        return Long.MAX_VALUE;
    }

    /** Returns their ids. Whoever is not in the table has closed nothing in any window, and is kept out of it. */
    private int[] addRowsOfErased(Rows credits) {
        List<Long> known =
                credits.erased.stream().filter(number -> find(number) >= 0).toList();
        known.forEach(number -> credits.add(number, 0, 0, 0));
        return known.stream().mapToInt(this::find).toArray();
    }

    /** Fills in the ids that are missing: the free ones, in the order of the numbers. Returns those numbers. */
    private long[] giveIds(Rows credits, int[] ids) {
        int missing = 0;
        for (int id : ids) {
            missing += id >>> 31;
        }
        long[] numbers = new long[missing];
        int[] rows = new int[missing];
        for (int row = 0, next = 0; next < missing; row++) {
            numbers[next] = credits.numbers[row];
            rows[next] = row;
            next += ids[row] >>> 31;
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

    /** Fills in some rows' backs, and checks their amounts against the present counts. */
    private void linkBack(long epoch, Columns columns, int start, int end, boolean hasNewcomers) {
        for (int row = start; row < end; row++) {
            int id = (int) columns.ids[row];
            boolean isNewcomer = hasNewcomers && (id >= records.size() || vacant.get(id));
            if (columns.opened[row] > 0 || columns.contacts[row] < 0) {
                requireNotNegative(isNewcomer ? Counts.ZERO : records.counts(id), columns, row);
            }
            columns.backs[row] = isNewcomer ? 0 : Math.min(Block.MAX_BACK, epoch - records.get(id, Records.CHANGED));
        }
    }

    private static void requireNotNegative(Counts before, Columns rows, int row) {
        if (before.triangles() + rows.closed[row] < rows.opened[row] || before.edges() + rows.contacts[row] < 0) {
            throw Checksums.corrupt("a credit would take a subscriber's counts below zero");
        }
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
        long former = records.get(id, Records.NUMBER);
        if (former != Records.VACANT) {
            tombstones.add(new Tombstones.Tombstone(former, id, records.get(id, Records.CHANGED)));
            VarHandle.releaseFence();
        }
        records.set(id, Records.NUMBER, number);
    }
}
