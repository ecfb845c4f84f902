package dev.tercet.graph;

import dev.tercet.model.CreditRows;
import dev.tercet.model.Credits;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects a half-epoch's credits. They are summed when they are sorted for the tallies. Before that, a table that fits
 * in the processor's cache adds up the triangles of those subscribers who are credited again and again. Each subscriber
 * has one possible cell there, and pushes out whoever had it.
 */
final class CreditSums {
    private static final int MOST_CELLS = 1 << 15;

    private static final int COUNT_BITS = Long.SIZE - Sharding.KEY_BITS;

    /** A cell with this many triangles is emptied before it takes more. */
    private static final int MANY = 1 << COUNT_BITS - 1;

    private static final int CREDITS_AT_ONCE = 512;

    private final long multiplier;
    private final CreditRows rows;

    /** Credits on their way to the table. They go there together, so that their cache misses overlap. */
    private final long[] waiting = new long[CREDITS_AT_ONCE];

    private int waitingCount;

    /** Each is a credit: a subscriber, and its triangles in the lowest bits. */
    private long[] cells = new long[1];

    private long mostRows = Long.MAX_VALUE;
    private Consumer<CreditRows> overflow = _ -> {};

    private long triangles;
    private long edges;

    CreditSums(long multiplier, int mostLooseRows) {
        this.multiplier = multiplier;
        this.rows = new CreditRows(mostLooseRows);
    }

    /** @param strands how many share its limit */
    void overflowInto(CreditOverflow target, int strands) {
        mostRows = target.shareOf(strands);
        overflow = target::drain;
    }

    /** Makes room for the credits of so many changing entries. */
    void expect(int entries) {
        emptyCells();
        cells = new long[Math.clamp(entries, 1, MOST_CELLS)];
        rows.expect(2L * entries);
    }

    void addEdges(int count) {
        edges += count;
    }

    void addTriangles(int count) {
        triangles += count;
    }

    void addContacts(long subscriber, int count) {
        rows.add(subscriber, 0, count);
    }

    void addClosed(long subscriber, int count) {
        if (count >= MANY) {
            rows.add(subscriber, count, 0);
        } else {
            enqueue(subscriber << COUNT_BITS | count);
        }
    }

    /** One triangle for each. */
    void addClosed(LongList subscribers) {
        long[] all = subscribers.values;
        for (int from = 0, count; from < subscribers.size; from += count) {
            count = Math.min(subscribers.size - from, waiting.length - waitingCount);
            for (int i = 0, to = waitingCount; i < count; i++) {
                waiting[to + i] = all[from + i] << COUNT_BITS | 1;
            }
            waitingCount += count;
            if (waitingCount == waiting.length) {
                addWaiting();
            }
        }
    }

    /** The last call. */
    Credits toCredits(int sign) {
        emptyCells();
        return new Credits(sign * triangles, sign * edges, sign, List.of(rows));
    }

    private void enqueue(long credit) {
        waiting[waitingCount++] = credit;
        if (waitingCount == waiting.length) {
            addWaiting();
        }
    }

    private void addWaiting() {
        int pushedOut = 0;
        for (int i = 0; i < waitingCount; i++) {
            long credit = waiting[i];
            int cell = (int) (((credit >>> COUNT_BITS) * multiplier >>> Integer.SIZE) * cells.length >>> Integer.SIZE);
            long held = cells[cell];
            // All ones if the cell has another subscriber, or many triangles. A branch would often be mispredicted.
            long other = -((held ^ credit) >>> COUNT_BITS - 1) >> 63;
            waiting[pushedOut] = held;
            pushedOut -= (int) other;
            cells[cell] = credit + (held & MANY - 1 & ~other);
        }
        toRows(waiting, pushedOut);
        waitingCount = 0;
        if (rows.rowsAtMost() > mostRows) {
            overflow.accept(rows);
        }
    }

    private void emptyCells() {
        addWaiting();
        toRows(cells, cells.length);
        cells = new long[1];
    }

    private void toRows(long[] credits, int size) {
        for (int i = 0; i < size; i++) {
            rows.add(credits[i] >>> COUNT_BITS, credits[i] & 2 * MANY - 1, 0);
        }
    }
}
