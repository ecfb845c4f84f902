package dev.tercet.cli;

import java.util.List;
import java.util.stream.Stream;

/** How much the columns of a table draw on the same values, as the two ends of its edges do. */
final class SharedValues {
    private final List<ValueSketch> columns;

    /** For each two columns, the rows in which they are equal. */
    private final long[][] equalRows;

    /** The hashes of the current row. */
    private final int[] values;

    private long rows;

    SharedValues(int width) {
        columns = Stream.generate(ValueSketch::new).limit(width).toList();
        equalRows = new long[width][width];
        values = new int[width];
    }

    int width() {
        return columns.size();
    }

    void add(List<String> row) {
        rows++;
        for (int column = 0; column < Math.min(row.size(), width()); column++) {
            String field = row.get(column).strip();
            values[column] = (field.endsWith(".0") ? field.substring(0, field.length() - 2) : field).hashCode();
            if (!field.isEmpty()) {
                columns.get(column).add(values[column]);
            }
            for (int earlier = 0; earlier < column; earlier++) {
                equalRows[earlier][column] += values[earlier] == values[column] ? 1 : 0;
            }
        }
    }

    /** Of the first two columns. */
    double ofEnds() {
        return columns.get(0).likeness(columns.get(1));
    }

    /** Whether two others share at least so much, and like ends are seldom equal in one row. The first is the lower. */
    boolean mayBeEnds(int first, int second, double enough) {
        double likeness = columns.get(first).likeness(columns.get(second));
        return likeness > 0 && likeness >= enough && equalRows[first][second] <= equalRows[0][1] + rows / 10;
    }
}
