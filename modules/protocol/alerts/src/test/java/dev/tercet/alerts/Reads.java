package dev.tercet.alerts;

import java.util.Locale;

/** What the detector has asked a graph for. At the real rate, one scan meets 500,000 new edges. */
final class Reads {
    long newEdges;
    long clues;
    long rows;
    long contacts;
    long datedRows;

    long perScan(long amount) {
        return 500_000 * amount / Math.max(1, newEdges);
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "for 500,000 new edges %d clues, %d rows with %d contacts, and dates from %d rows",
                perScan(clues),
                perScan(rows),
                perScan(contacts),
                perScan(datedRows));
    }
}
