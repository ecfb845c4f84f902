package dev.tercet.cli;

import dev.tercet.reading.SubscriberReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Refuses a file without a header unless it is plainly an edge list: all its rows are alike, the first is no line of sizes,
 * and no two columns look as much like the ends of edges as the first two. Graph files of many other formats are also
 * lines of ids, and say nothing about themselves. No option would read those, so a refusal names none.
 */
final class EdgeListShape {
    private static final String NOT_PLAIN =
            ", so this is not plainly a list of edges. Lists of neighbours, matrices, and"
                    + " names with the delimiter in them are not read. If it is a table of edges, put a header above it that calls"
                    + " the two ends source and target";

    /** An edge seldom has more than a weight and a time beside it. */
    private static final int MOST_COLUMNS = 8;

    private static final int SAMPLE_ROWS = 1_000;

    /** Fewer rows fit any pattern by chance. */
    private static final int ENOUGH_ROWS = 4;

    private final InputFile file;
    private final boolean beginsWithEdge;

    /** It has no columns for bare pairs of numbers. */
    private SharedValues columns = new SharedValues(0);

    private final Set<String> firstIds = new HashSet<>();
    private final Set<String> laterIds = new HashSet<>();
    private List<String> firstRow = List.of();
    private long firstLine;
    private long rows;
    private long greatestLaterId;
    private long laterImbalance;

    /** Some formats end a list with a row of zeros. */
    private boolean endsInZeros;

    /** The rows above the first comment or empty line among them, or 0. */
    private long rowsOfFirstSection;

    /** @param beginsWithEdge the user has said that there is no header */
    EdgeListShape(InputFile file, boolean beginsWithEdge) {
        this.file = file;
        this.beginsWithEdge = beginsWithEdge;
    }

    /** @param fields at least two */
    void add(List<String> fields, long line) {
        List<String> row = withoutRemarks(fields);
        if (rows > 0 && rows == rowsOfFirstSection && mayFollowItsVertices(row)) {
            throw file.badLine(line, "the section above it may be a list of vertices, as in TGF" + NOT_PLAIN);
        }
        if (rows++ == 0) {
            firstRow = row;
            firstLine = line;
            columns = new SharedValues(row.size() > 2 || hasWords() ? Math.min(row.size(), MOST_COLUMNS) : 0);
        } else {
            noteLater(row);
        }
        if (rows <= SAMPLE_ROWS) {
            firstIds.add(row.getFirst());
        }
        if (row.get(1).startsWith("{") && !row.get(0).startsWith("{")) {
            throw file.badLine(line, "it has attributes after only one id" + NOT_PLAIN);
        } else if (row.size() != firstRow.size() && !differsOnlyInWeights(row)) {
            throw file.badLine(
                    line,
                    "it has " + row.size() + " fields, and line " + firstLine + " has " + firstRow.size() + NOT_PLAIN);
        } else if (firstRow.size() > MOST_COLUMNS) {
            throw file.badLine(line, "it has over " + MOST_COLUMNS + " fields" + NOT_PLAIN);
        } else {
            columns.add(row);
        }
    }

    /** At a comment or an empty line. */
    void endSection() {
        rowsOfFirstSection = rowsOfFirstSection == 0 ? rows : rowsOfFirstSection;
    }

    void atEnd() {
        if (!beginsWithEdge && mayBeSizes()) {
            throw file.badLine(
                    firstLine,
                    "this may be the numbers of vertices and edges. If so, take it out. If it is an edge, move it further"
                            + " down");
        } else if (columns.width() > 0) {
            requireEndsFirst();
        }
    }

    private boolean mayFollowItsVertices(List<String> row) {
        return beginsEachLineAnew() && (rows > SAMPLE_ROWS || firstIds.containsAll(row.subList(0, 2)));
    }

    private boolean beginsEachLineAnew() {
        return firstIds.size() == Math.min(rows, SAMPLE_ROWS);
    }

    /** Without NetworkX's attributes, or a comment at the end. */
    private static List<String> withoutRemarks(List<String> row) {
        for (int at = 2; at < row.size(); at++) {
            if (row.get(at).startsWith("{") || row.get(at).startsWith("#")) {
                return row.subList(0, at);
            }
        }
        return row;
    }

    /** A fraction is no id, and no part of a name. */
    private boolean differsOnlyInWeights(List<String> row) {
        return (row.size() > firstRow.size() ? row : firstRow)
                .stream()
                        .skip(Math.min(row.size(), firstRow.size()))
                        .allMatch(field -> field.isBlank() || (Heading.isNumber(field) && field.contains(".")));
    }

    private void noteLater(List<String> row) {
        if (rows <= SAMPLE_ROWS) {
            laterIds.addAll(row.subList(0, 2));
        }
        long first = number(row.get(0));
        long second = number(row.get(1));
        greatestLaterId = Math.max(greatestLaterId, Math.max(first, second));
        laterImbalance += first - second;
        endsInZeros = first == 0 && second == 0;
    }

    /** The two ends draw on the same ids, and are seldom equal in one row. */
    private void requireEndsFirst() {
        double ofEnds = columns.ofEnds();
        // In lists of neighbours, each vertex begins one line. In a transposed list, the columns outnumber the rows.
        double enough = rows < columns.width() ? 0 : rows >= ENOUGH_ROWS && beginsEachLineAnew() ? ofEnds / 2 : ofEnds;
        for (int second = 2; second < columns.width(); second++) {
            for (int first = 0; first < second; first++) {
                if (columns.mayBeEnds(first, second, enough)) {
                    throw file.badRequest("has the same ids in its columns " + (first + 1) + " and " + (second + 1)
                            + ", which may be the ends as well as the first two" + NOT_PLAIN);
                }
            }
        }
        if (ofEnds == 0 && hasWords() && (columns.width() > 2 || rows >= ENOUGH_ROWS)) {
            throw file.badRequest("has words, and no id that is in both of its first two columns" + NOT_PLAIN);
        }
    }

    private boolean hasWords() {
        return firstRow.stream().anyMatch(field -> !field.isBlank() && !Heading.isNumber(field.strip()));
    }

    /** Either may come first. A matrix gives the number of vertices twice. */
    private boolean mayBeSizes() {
        if (rows < ENOUGH_ROWS) {
            return false;
        }
        long first = number(firstRow.getFirst());
        long last = number(firstRow.get(firstRow.size() == 3 && firstRow.get(0).equals(firstRow.get(1)) ? 2 : 1));
        return mayBeSizes(first, last) || mayBeSizes(/* vertices= */ last, /* edges= */ first);
    }

    /** The edges may follow once, or in both directions. */
    private boolean mayBeSizes(long vertices, long edges) {
        boolean isTheirCount =
                rows <= SAMPLE_ROWS ? vertices == laterIds.size() : vertices >= laterIds.size() && vertices < 2 * rows;
        return (isTheirCount || vertices >= Math.max(1, greatestLaterId))
                && (edges == rows - 1
                        || (endsInZeros && edges == rows - 2)
                        || (laterImbalance == 0 && 2 * edges == rows - 1));
    }

    private static long number(String field) {
        return SubscriberReader.digits(field.strip());
    }
}
