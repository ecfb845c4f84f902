package dev.tercet.graph;

import dev.tercet.model.CreditRows;
import dev.tercet.model.Credits;
import java.util.List;

/**
 * Collects a half-epoch's credits. They are summed when they are sorted for the tallies. Before that, a table that fits
 * in the processor's cache adds up the triangles of those subscribers who are credited again and again. Each subscriber
 * has one possible cell there, and pushes out whoever had it.
 */
final class CreditSums {
    private static final int MOST_CELLS = 1 << 15;

    private final long multiplier;
    private final CreditRows rows;

    /** Pairs of a subscriber and its triangles. */
    private long[] cells = new long[2];

    private long triangles;
    private long edges;

    CreditSums(long multiplier, int mostLooseRows) {
        this.multiplier = multiplier;
        this.rows = new CreditRows(mostLooseRows);
    }

    /** Makes room for the credits of so many changing entries. */
    void expect(int entries) {
        emptyCells();
        cells = new long[2 * Math.clamp(entries, 1, MOST_CELLS)];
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
        int cell = 2 * (int) ((subscriber * multiplier >>> Integer.SIZE) * (cells.length / 2) >>> Integer.SIZE);
        // All ones if the cell has another subscriber. A branch here would often be mispredicted.
        long other = -(cells[cell] ^ subscriber) >> 63;
        rows.add(cells[cell], cells[cell + 1] & other, 0);
        cells[cell] = subscriber;
        cells[cell + 1] = (cells[cell + 1] & ~other) + count;
    }

    /** The last call. */
    Credits toCredits(int sign) {
        emptyCells();
        return new Credits(sign * triangles, sign * edges, sign, List.of(rows));
    }

    private void emptyCells() {
        for (int cell = 0; cell < cells.length; cell += 2) {
            rows.add(cells[cell], cells[cell + 1], 0);
        }
        cells = new long[2];
    }
}
