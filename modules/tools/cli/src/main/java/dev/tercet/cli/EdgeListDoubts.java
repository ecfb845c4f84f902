package dev.tercet.cli;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Graph files of several other formats are also lines of integers, and say nothing about themselves. This refuses a file
 * without a header whose first two columns do not look like the ends of edges.
 */
final class EdgeListDoubts {
    private static final String OVERRULE = ". If each line does begin with an edge, give --no-header --columns 1,2";
    private static final String PANDAS =
            "this may be the header that pandas gives to unnamed columns; if so, put # before it";
    private static final int SAMPLE_ROWS = 1_000;
    private static final int SAMPLE_COLUMNS = 100;

    /** Fewer rows fit any pattern by chance. */
    private static final int ENOUGH_ROWS = 4;

    /** An edge seldom has more than a weight and a time beside it. */
    private static final int LONG_ROW = 5;

    private final InputFile file;
    private final List<List<String>> sampleRows = new ArrayList<>();
    private final List<Set<String>> sample = List.of(new HashSet<>(), new HashSet<>(), new HashSet<>());
    /** Of each column. Those after the first two are only sampled. */
    private final List<LongSummaryStatistics> ranges = new ArrayList<>();

    private List<String> firstRow = List.of();
    private long firstLine;
    private long rows;
    private long mayBeVertices;
    private boolean mayBeMatrix = true;
    private long leastLaterId = Long.MAX_VALUE;
    private boolean hasBlanks;

    /** Whether a later row links 0 and 1, so that the graph is the same whatever the first row is. */
    private boolean linksZeroAndOne;

    /** The first line that has further words after two names, or 0. */
    private long wordsLine;

    EdgeListDoubts(InputFile file) {
        this.file = file;
    }

    /**
     * @param row at least two fields
     * @param hasBlanks whether spaces or tabs part them
     * @param isSpaced whether spaces do
     */
    void add(List<String> row, long line, boolean hasBlanks, boolean isSpaced) {
        this.hasBlanks = hasBlanks;
        if (isSpaced && !Heading.beginsWithNumber(row.getFirst())) {
            requireNamesOfOneWord(row, line);
        }
        if (rows > 0) {
            long least = leastId(row);
            leastLaterId = Math.min(leastLaterId, least);
            linksZeroAndOne |= least == 0 && Math.max(number(row, 0), number(row, 1)) == 1;
        }
        if (rows < SAMPLE_ROWS) {
            sampleRows.add(row.stream().limit(SAMPLE_COLUMNS).toList());
        }
        if (rows++ == 0) {
            firstRow = row;
            firstLine = line;
            mayBeVertices = number(row, 0);
        } else if (row.size() != firstRow.size() && hasOnlyIntegers(row.size() > firstRow.size() ? row : firstRow)) {
            throw file.badLine(
                    line,
                    "it has " + row.size() + " numbers, and line " + firstLine + " has " + firstRow.size()
                            + ". Lists of neighbours, as METIS has them, are not read" + OVERRULE);
        } else if (mayBeVertices > 0 && Math.max(number(row, 0), number(row, 1)) > mayBeVertices) {
            mayBeVertices = 0;
        }
        mayBeMatrix = mayBeMatrix && rows <= row.size() && number(row, (int) rows - 1) == 0;
        for (int column = 0; column < (rows <= SAMPLE_ROWS ? Math.min(row.size(), SAMPLE_COLUMNS) : 2); column++) {
            if (column == ranges.size()) {
                ranges.add(new LongSummaryStatistics());
            }
            ranges.get(column).accept(number(row, column));
        }
        if (rows <= SAMPLE_ROWS
                && row.size() >= 4
                && hasOnlyIntegers(row)
                && row.stream().skip(1).anyMatch(field -> field.matches("0[0-9]{1,3}"))) {
            throw file.badLine(line, "this may be two numbers whose digits are in groups" + OVERRULE);
        } else if (rows <= SAMPLE_ROWS && row.size() >= sample.size()) {
            for (int column = 0; column < sample.size(); column++) {
                sample.get(column).add(row.get(column));
            }
        }
    }

    private void requireNamesOfOneWord(List<String> row, long line) {
        List<String> further = furtherFields(row);
        if (rows > 0 && further.size() != furtherFields(firstRow).size()) {
            throw spacesInNames(line);
        } else if (wordsLine == 0
                && further.stream().anyMatch(field -> !field.isEmpty() && Character.isLetter(field.charAt(0)))) {
            wordsLine = line;
        }
    }

    /** They are if the first two columns share names, and the further words are among neither's. */
    private boolean furtherWordsAreLabels() {
        return !Collections.disjoint(sample.get(0), sample.get(1))
                && sampleRows.stream()
                        .flatMap(row -> furtherFields(row).stream())
                        .noneMatch(word ->
                                sample.get(0).contains(word) || sample.get(1).contains(word));
    }

    private RuntimeException spacesInNames(long line) {
        return file.badLine(
                line,
                "its names may have spaces in them, so nobody can tell where the first ends. Part them with a comma or a tab"
                        + OVERRULE);
    }

    /** Those after the two ids, and before NetworkX's attributes or a comment. */
    private static List<String> furtherFields(List<String> row) {
        return row.stream()
                .skip(2)
                .takeWhile(field -> !field.startsWith("{") && !field.startsWith("#"))
                .toList();
    }

    void atEnd() {
        if (wordsLine > 0 && !furtherWordsAreLabels()) {
            throw spacesInNames(wordsLine);
        } else if (mayBeMatrix && rows > 2 && rows == firstRow.size()) {
            throw file.badRequest("may be an adjacency matrix, which is not read" + OVERRULE);
        } else if (mayBeNumberedColumns()) {
            throw file.badLine(firstLine, PANDAS + OVERRULE);
        } else if (mayBeSideways()) {
            throw file.badRequest("may have a row of sources and a row of targets, which are not read" + OVERRULE);
        } else if (rows < ENOUGH_ROWS) {
            return;
        } else if (mayBeNeighbours()) {
            throw file.badRequest(
                    "may have a vertex and its neighbours on each line, and such lists are not read" + OVERRULE);
        } else if (mayBeSizes()) {
            throw file.badLine(
                    firstLine, "this may be the numbers of vertices and edges; if so, put # before it" + OVERRULE);
        }
        Set<String> later = new HashSet<>(sample.get(1));
        later.addAll(sample.get(2));
        int shared = sample.get(1).size() + sample.get(2).size() - later.size();
        boolean firstIsApart =
                sample.getFirst().size() > later.size() || Collections.disjoint(sample.getFirst(), later);
        if (firstIsApart && shared > 0 && 3 * shared >= later.size()) {
            throw file.badRequest("may begin each line with a time or a row number, since its second and third columns"
                    + " have the same ids. If so, give --no-header --columns 2,3" + OVERRULE);
        }
        if (!overlap(ranges.get(0), ranges.get(1))) {
            requireNoLikelierColumns();
        }
    }

    /** What the user must be told of a file that has not been refused. */
    Optional<String> remainingDoubt() {
        return beginsWithColumnNumbers() && !linksZeroAndOne
                ? Optional.of(file.label() + ", line " + firstLine + " was counted as an edge, but " + PANDAS + ".")
                : Optional.empty();
    }

    /**
     * Very many lists begin with the edge 0,1, but those have 0, 1 or 2 again. With commas, as pandas writes by default,
     * the very next row must have one, as it does in a list that is in some order.
     */
    private boolean mayBeNumberedColumns() {
        return beginsWithColumnNumbers()
                && ((hasBlanks ? leastLaterId : leastId(sampleRows.get(1))) > 2
                        || firstRow.size() > 2 && leastLaterId > 0);
    }

    private boolean beginsWithColumnNumbers() {
        return rows > 1 && IntStream.range(0, firstRow.size()).allMatch(column -> number(firstRow, column) == column);
    }

    /** Names and negative ids do not count. */
    private static long leastId(List<String> row) {
        long first = number(row, 0);
        long second = number(row, 1);
        return Math.min(first < 0 ? Long.MAX_VALUE : first, second < 0 ? Long.MAX_VALUE : second);
    }

    private boolean mayBeSideways() {
        if (rows < 2 || rows >= ENOUGH_ROWS || firstRow.size() <= 2 || !hasOnlyIntegers(firstRow)) {
            return false;
        }
        List<String> second = sampleRows.get(1);
        return firstRow.size() >= LONG_ROW
                || (rows == 2
                        && second.subList(0, 2).contains(firstRow.get(2))
                        && firstRow.contains(second.get(2))
                        && !firstRow.get(2).equals(second.get(2)));
    }

    /** Each vertex begins one line and is nowhere twice, and the third column is as varied as ids are. */
    private boolean mayBeNeighbours() {
        long least = Math.min(ranges.get(0).getMin(), ranges.get(1).getMin());
        long most = Math.max(ranges.get(0).getMax(), ranges.get(1).getMax());
        return sample.getFirst().size() == sampleRows.size()
                && overlap(ranges.get(0), ranges.get(1))
                && sample.get(2).size() >= Math.max(2, sampleRows.size() / 3)
                && sampleRows.stream()
                        .allMatch(row -> hasOnlyIntegers(row) && Set.copyOf(row).size() == row.size())
                && ranges.stream().allMatch(range -> range.getMin() >= least && range.getMax() <= most);
    }

    /** The edges may follow once, or in both directions. A matrix gives the number of vertices twice. */
    private boolean mayBeSizes() {
        long second = number(firstRow, 1);
        boolean isSymmetric =
                ranges.get(0).getSum() - mayBeVertices == ranges.get(1).getSum() - second;
        return mayBeVertices > 0
                && (second == rows - 1
                        || (isSymmetric && 2 * second == rows - 1)
                        || (second == mayBeVertices && firstRow.size() == 3 && number(firstRow, 2) == rows - 1));
    }

    private void requireNoLikelierColumns() {
        for (int second = 2; second < ranges.size(); second++) {
            for (int first = 0; first < second; first++) {
                if (mayBeIds(ranges.get(first))
                        && mayBeIds(ranges.get(second))
                        && overlap(ranges.get(first), ranges.get(second))) {
                    throw file.badRequest("has no id in both of its first two columns, so the edges may be in others."
                            + " If so, name them, as in --no-header --columns " + (first + 1) + "," + (second + 1)
                            + OVERRULE);
                }
            }
        }
    }

    private static boolean mayBeIds(LongSummaryStatistics range) {
        return range.getMin() >= 0 && range.getMin() < range.getMax();
    }

    private static boolean overlap(LongSummaryStatistics one, LongSummaryStatistics other) {
        return one.getMin() <= other.getMax() && other.getMin() <= one.getMax();
    }

    private static boolean hasOnlyIntegers(List<String> row) {
        return row.stream().allMatch(field -> SubscriberReader.digits(field.strip()) >= 0);
    }

    private static long number(List<String> row, int column) {
        return SubscriberReader.digits(row.get(column).strip());
    }
}
