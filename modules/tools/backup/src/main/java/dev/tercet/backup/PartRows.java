package dev.tercet.backup;

import dev.tercet.api.ExportTable;
import dev.tercet.model.Dates;
import java.nio.file.Path;

/** Sorts what was read of one part into its two tables at one watermark. */
final class PartRows implements AutoCloseable {
    private final EdgeCode code;
    private final EditSorter edges;
    private final Sorter counts;

    PartRows(EdgeCode code, Path scratch) {
        this.code = code;
        edges = new EditSorter(code, scratch);
        counts = new Sorter(scratch);
    }

    /** 1 if a row of {@link ExportTable#AGES} adds its edge, -1 if it removes it, and 0 if it only gives it a new age. */
    static int signOf(long[] row) {
        return row[2] == ExportTable.NONE ? -1 : row[3] == ExportTable.NONE ? 0 : 1;
    }

    /** The rows of one edge must come in the order of time. */
    void addEdge(long... row) {
        int sign = signOf(row);
        int kind = sign > 0 ? EditSorter.ADDS : sign < 0 ? EditSorter.REMOVES : EditSorter.RENEWS;
        code.add(
                row[0],
                row[1],
                row[2],
                sign > 0 ? Dates.of(row[3]) : Dates.NONE,
                (first, second) -> edges.add(first, second, kind));
    }

    /** @param row of {@link ExportTable#SUBSCRIBERS} */
    void addSubscriber(long... row) {
        counts.add(2 * row[0], row[2]);
        counts.add(2 * row[0] + 1, row[1]);
    }

    Pairs edges() {
        return edges.sorted();
    }

    Pairs counts() {
        return counts.sorted();
    }

    Sums sums() {
        Sums sums = Sums.ZERO;
        for (Pairs all = edges(); all.next(); ) {
            sums = sums.plusEdge(code.smaller(all.first), code.larger(all.first, all.second), 1);
        }
        for (Pairs all = counts(); all.next(); ) {
            boolean isContacts = all.first % 2 == 0;
            sums = sums.plusSubscriber(all.first / 2, isContacts ? 0 : all.second, isContacts ? all.second : 0);
        }
        return sums;
    }

    @Override
    public void close() {
        edges.close();
        counts.close();
    }
}
