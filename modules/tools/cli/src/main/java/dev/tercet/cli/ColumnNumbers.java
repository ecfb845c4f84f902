package dev.tercet.cli;

import dev.tercet.reading.Fields;
import dev.tercet.reading.SubscriberReader;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Above unnamed columns pandas writes their numbers, and {@code 0,1} is also an edge. This refuses an edge list if such a
 * row stands where a file may begin, and the counts depend on it (journal/plain-files.md).
 */
final class ColumnNumbers {
    private static final String DOUBT =
            "this may be an edge, or the header that pandas gives to unnamed columns, and the counts depend on it. ";

    /** Fewer rows are in order by chance. */
    private static final int ENOUGH_ROWS = 4;

    /** A file that numbers this many vertices in the order of their first edges does so by design. */
    private static final int ENOUGH_IDS = 50;

    private final InputFile file;
    private final boolean mayBeginWithHeader;
    private final char delimiter;
    private final boolean hasCommentsAsSnaps;

    private long rows;

    /** The lines of the first row, if it is in doubt, and of the first such row further down. Either may be 0. */
    private long topLine;

    private long laterLine;
    private boolean followsSuchARow;
    private boolean comesTwiceInARow;
    private boolean endsAnOrder;

    /** What the other rows say. */
    private boolean linksZeroAndOne;

    private long leastId = Long.MAX_VALUE;

    /** The first id of the last row, while those have never fallen, and then -1. */
    private long sortedThrough;

    /** How many ids have first come in their order, from 0. It is negative once one has come too early. */
    private long idsInOrder;

    ColumnNumbers(InputFile file, Heading heading) {
        this.file = file;
        this.mayBeginWithHeader = heading.columns() == null;
        this.delimiter = heading.delimiter();
        this.hasCommentsAsSnaps =
                heading.source() == Heading.Source.SNAP && (delimiter == Fields.BLANKS || delimiter == '\t');
    }

    void add(List<String> row, Columns ends, long line) {
        long first = SubscriberReader.digits(row.get(ends.first()).strip());
        long second = SubscriberReader.digits(row.get(ends.second()).strip());
        boolean joinsThem = Math.min(first, second) == 0 && Math.max(first, second) == 1;
        boolean mayBeHeader = joinsThem && isOfColumnNumbers(row) && (rows > 0 || mayBeginWithHeader);
        comesTwiceInARow |= mayBeHeader && followsSuchARow;
        if (!mayBeHeader) {
            linksZeroAndOne |= joinsThem;
            leastId = Math.min(leastId, Math.min(first, second) < 0 ? leastId : Math.min(first, second));
        } else if (rows == 0) {
            topLine = line;
        } else if (laterLine == 0) {
            laterLine = line;
            endsAnOrder = rows >= ENOUGH_ROWS && sortedThrough > 0;
        }
        followsSuchARow = mayBeHeader;
        sortedThrough = sortedThrough >= 0 && first >= sortedThrough ? first : -1;
        noteOrder(first);
        noteOrder(second);
        rows++;
    }

    void atEnd() {
        // Twice in a row it is a header and an edge, unless the first file was empty.
        if (linksZeroAndOne || (comesTwiceInARow && leastId <= 1) || rows < 2 || isAsPublished()) {
            return;
        } else if (topLine > 0) {
            throw file.badLine(
                    topLine, DOUBT + "Give --no-header if it is an edge, or --columns 0,1 if it is a header");
        } else if (laterLine > 0 && (leastId > 0 || endsAnOrder)) {
            throw file.badLine(
                    laterLine,
                    DOUBT + "If a file was joined on here, take its header out. If it is an edge, swap its two ids");
        }
    }

    /** Many of SNAP's lists begin with the edge {@code 0 1}, below its own comments or as the first of ids that go on in order. */
    private boolean isAsPublished() {
        return hasCommentsAsSnaps
                ? leastId <= 2
                : delimiter == Fields.BLANKS && leastId == 0 && idsInOrder >= ENOUGH_IDS;
    }

    private void noteOrder(long id) {
        if (idsInOrder >= 0 && idsInOrder < ENOUGH_IDS && id >= idsInOrder) {
            idsInOrder = id == idsInOrder ? id + 1 : -1;
        }
    }

    /** The column of pandas' index has no name. */
    private static boolean isOfColumnNumbers(List<String> row) {
        int from = row.getFirst().isEmpty() ? 1 : 0;
        return IntStream.range(from, row.size())
                .allMatch(at -> row.get(at).strip().equals(Integer.toString(at - from)));
    }
}
