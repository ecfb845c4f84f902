package dev.tercet.cli;

import dev.tercet.reading.Fields;
import dev.tercet.reading.Lines;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.Spelling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows below a text file's heading, so that a bad row can be set aside and the next one read. */
final class TextRows {
    private static final String NO_QUOTES = "; give --no-quotes if quotes are plain text in this file";
    private static final Pattern DIALLED_CODE = Pattern.compile("#[0-9]+[#*]");
    private static final Pattern FIRST_ROW_NAME = Pattern.compile("\"1\".\\s*+(?!\"[-+]?[0-9])");
    private static final Pattern MARKED_WORD = Pattern.compile("\\s*[#%][^\\s#%]+[\\s,;|]+\\S");

    private final InputFile file;
    private final Layout layout;
    private final Lines lines;
    private final Records records;
    private final Rejects rejects;
    private final EdgeListShape shape;
    private final ColumnNumbers columnNumbers;
    private final Predicate<String> isLikeHeader;
    private final LaterHeaders headers;
    /** The lines of the current row after its first. */
    private final List<String> furtherLines = new ArrayList<>();
    /** How many fields each row of a table has. It is 0 until the first row. */
    private int width;

    private Heading heading;
    /** Where the time of a call is. */
    private List<Integer> when = List.of();

    private List<String> row = List.of();
    private List<String> rowAbove = List.of();
    private @Nullable GuessedEnds guess;
    private long rows;
    private long rowsAboveHeader;
    private boolean hasRowNames;
    private boolean mayBeCut;

    TextRows(InputFile file, Layout layout, Lines lines, Heading heading, Records records, Rejects rejects) {
        this.file = file;
        this.layout = layout;
        this.lines = lines;
        this.heading = heading;
        this.records = records;
        this.rejects = rejects;
        this.shape = new EdgeListShape(file, layout.noHeader());
        this.columnNumbers = new ColumnNumbers(file, heading);
        this.headers = new LaterHeaders(file, layout);
        this.isLikeHeader = heading.likeNamesOfEnds();
    }

    /** In call records, {@code #31#4791234567} is something that was dialled. */
    static boolean isComment(String line, Layout layout) {
        String text = line.stripLeading();
        if (text.isEmpty() || text.charAt(0) != '#') {
            return layout.isEdgeList() && text.startsWith("%");
        }
        return layout.isEdgeList()
                ? !Spelling.isError(text) && !DIALLED_CODE.matcher(text).lookingAt()
                : text.equals("#") || text.startsWith("# ");
    }

    /** Among names, a comment such as {@code #ann bo} may as well be a row. */
    static boolean mayBeRowOfNames(String comment) {
        return MARKED_WORD.matcher(comment).lookingAt();
    }

    /** @param isChecked a checksum shows that the file is whole */
    void read(boolean isChecked) throws IOException {
        boolean isPipe = !file.isRegular();
        Columns columns = heading.columns();
        TimeColumn time = layout.time();
        if (time != null && columns == null && heading.firstRow() != null) {
            throw file.badRequest(
                    "has no header, so give --no-header, and positions from 1 as --columns and --time-column");
        }
        readBy(heading);
        String line = heading.firstRow() != null ? heading.firstRow() : lines.beginRow();
        for (; line != null; line = lines.beginRow()) {
            furtherLines.clear();
            mayBeCut = lines.isUnfinished() && !isChecked && !line.endsWith("\"");
            columns = heading.columns();
            try {
                if (columns == null) {
                    addPair(line);
                } else {
                    addRow(line, columns);
                }
            } catch (Rejected e) {
                headers.rejected(row, lines.rowLine(), heading);
                furtherLines.addFirst(line);
                rejects.add(file, lines.rowLine(), e.reason(), String.join("\n", furtherLines));
            }
            // A live feed must not wait for its next row.
            if (isPipe && records.isHolding() && !lines.isReady()) {
                records.release();
            }
        }
        columnNumbers.atEnd();
        shape.atEnd();
        finishTable();
        heading.declaredRows().ifPresent(declared -> declared.require(file, rows));
    }

    private void finishTable() {
        if (guess != null) {
            guess.atEnd();
        }
    }

    private void readBy(Heading next) {
        finishTable();
        heading = next;
        rowsAboveHeader = rows;
        hasRowNames = false;
        Columns ends = next.columns();
        guess = ends == null || records.ids().areTelephoneNumbers()
                ? null
                : new GuessedEnds(file, layout, next.names(), ends);
        headers.afterHeader();
        width = 0;
        TimeColumn time = layout.time();
        when = time == null || next.columns() == null ? List.of() : time.placesIn(file, next.names());
    }

    private void addPair(String line) throws IOException, Rejected {
        boolean isMarked = isComment(line, layout);
        if (line.isBlank() || (isMarked && !(hasNames() && mayBeRowOfNames(line)))) {
            shape.endSection();
            return;
        }
        char delimiter = delimiterOfPair(line);
        row = layout.hasQuotes() ? Fields.split(line, delimiter, () -> null) : Fields.splitPlainly(line, delimiter);
        int filled = row.size();
        while (filled > 0 && row.get(filled - 1).isBlank()) {
            filled--;
        }
        if (filled == 0) {
            return;
        }
        rows++;
        if (filled < 2) {
            throw new Rejected("expected two ids and a delimiter between them, as in 4791234567,4798765432");
        } else if (delimiter == Fields.BLANKS
                && row.get(0).startsWith("+")
                && !row.get(1).startsWith("+")) {
            throw new Rejected("this may be one telephone number with spaces in it");
        } else if (layout.isEdgeList() && !layout.noHeader() && (isMarked || isComment(row.get(1), layout))) {
            throw file.badLine(lines.rowLine(), Heading.COMMENT_OR_ROW);
        } else if (layout.isEdgeList()) {
            shape.add(row, lines.rowLine());
        } else if (filled > 2) {
            throw new Rejected("the row has more than two fields; " + Columns.BY_POSITION);
        }
        take(Columns.LEADING, "");
    }

    private boolean hasNames() {
        return layout.isEdgeList() && !Heading.beginsWithNumber(Objects.toString(heading.firstRow(), ""));
    }

    /** That of the first row, if the line has it. Files that were joined may differ, and some mix tabs and spaces. */
    private char delimiterOfPair(String line) {
        char usual = heading.delimiter();
        if (usual == Fields.BLANKS || line.indexOf(usual) >= 0) {
            return usual;
        }
        return Heading.delimiters(layout).stream()
                .filter(other -> other == Fields.BLANKS ? usual == '\t' && !hasNames() : line.indexOf(other) >= 0)
                .findFirst()
                .orElse(usual);
    }

    private void addRow(String line, Columns columns) throws IOException, Rejected {
        if (isCommentInTable(line, columns)) {
            headers.comment(line, lines.rowLine(), heading);
            return;
        } else if ((rows == rowsAboveHeader || line.startsWith("+-")) && Heading.isRule(line)) {
            return;
        }
        Optional<RowCount> footer = RowCount.inFooter(line);
        if (footer.isPresent()) {
            footer.get().require(file, rows - rowsAboveHeader);
            return;
        }
        row = split(line, columns);
        if (rows == rowsAboveHeader && hasRowName(line)) {
            readBy(heading.withRowNames(columns));
            hasRowNames = true;
            addRow(line, Objects.requireNonNull(heading.columns()));
            return;
        }
        int filled = 0;
        while (filled < row.size() && row.get(filled).isBlank()) {
            filled++;
        }
        if (filled == row.size() || turnsToHeader(line, columns)) {
            return;
        }
        rows++;
        if (hasRowNames && !row.getFirst().equals(Long.toString(rows - rowsAboveHeader))) {
            throw file.badLine(
                    lines.rowLine(),
                    "the rows have one field more than the header, and the first does not number them. Name every column");
        }
        requireWidth(columns);
        if (layout.isEdgeList() && layout.columns().isEmpty()) {
            requireNoIdInHeader(columns);
        }
        if (guess != null) {
            guess.add(at -> at < row.size() ? row.get(at) : "");
        }
        if (heading.source() == Heading.Source.MATRIX_MARKET && row.size() == 3) {
            GuessedEnds.requireNoZero(row.get(0), row.get(1), row.get(2), Columns.BY_POSITION);
        }
        take(columns, columns.contains(filled) ? "" : row.get(filled));
    }

    /**
     * The header may as well lack the name of a last column. So an ingest never guesses this, and a count only if the rows
     * are numbered from 1 in quotes, unlike the field beside that number.
     */
    private boolean hasRowName(String line) {
        return layout.isEdgeList()
                && !heading.names().isEmpty()
                && row.size() == heading.names().size() + 1
                && !row.getLast().isBlank()
                && furtherLines.isEmpty()
                && FIRST_ROW_NAME.matcher(line).lookingAt();
    }

    private void take(Columns columns, String label) throws Rejected {
        if (layout.isEdgeList() && !layout.noHeader()) {
            columnNumbers.add(row, columns, lines.rowLine());
        }
        headers.beforeRecord(row, columns);
        int last = row.size() - 1;
        if (mayBeCut && columns.contains(last)) {
            LastRow.requireWholeId(row.get(last), records.ids());
        } else if (mayBeCut && when.contains(last) && last < rowAbove.size()) {
            LastRow.requireWholeTime(row.get(last), rowAbove.get(last));
        }
        records.add(
                row.get(columns.first()),
                row.get(columns.second()),
                label,
                when.isEmpty()
                        ? List.of()
                        : when.stream()
                                .map(at -> at < row.size() ? row.get(at) : "")
                                .toList());
        headers.afterRecord();
        rowAbove = row;
    }

    /** A first row such as {@code a b} or {@code user1,user2} passes for a header until an id looks like one of its names. */
    private void requireNoIdInHeader(Columns columns) {
        if (isLikeHeader.test(row.get(columns.first()).strip())
                || isLikeHeader.test(row.get(columns.second()).strip())) {
            throw file.badLine(
                    lines.rowLine(),
                    "one of its ids looks like a name in the first row, which" + Heading.HEADER_OR_ROW);
        }
    }

    /** A row's first field may begin with #, as a ticket's number or a hashtag does. */
    private boolean isCommentInTable(String line, Columns columns) {
        return isComment(line, layout)
                && (columns.contains(0) && line.stripLeading().startsWith(" ", 1)
                        || Fields.splitPlainly(line, heading.delimiter()).size() < columns.reach());
    }

    /** A header that was only guessed may be a row of names, and so may the same names in another order. */
    private boolean turnsToHeader(String line, Columns columns) throws IOException {
        if (row.size() >= columns.reach() && Heading.beginsWithNumber(row.get(columns.first()))) {
            if (!row.equals(heading.names()) || (layout.isEdgeList() && rows == 0)) {
                return false;
            } else if (layout.isEdgeList()) {
                throw file.badLine(
                        lines.rowLine(),
                        "this may be an edge, or the header of a file that was joined on. Give such files one by one,"
                                + " or give the columns names that are no ids");
            }
        }
        Optional<Heading> next = headers.asHeader(line, heading)
                .filter(found -> !layout.isEdgeList()
                        || !layout.columns().isEmpty()
                        || records.ids().areTelephoneNumbers()
                        || found.names()
                                .toString()
                                .equalsIgnoreCase(heading.names().toString()));
        next.ifPresent(this::readBy);
        return next.isPresent();
    }

    /** Doubt about the quoting always stops the reading, because nobody can tell where the next row begins. */
    private List<String> split(String line, Columns columns) throws IOException {
        if (!layout.hasQuotes()) {
            return Fields.splitPlainly(line, heading.delimiter());
        }
        List<String> fields;
        try {
            fields = Fields.split(line, heading.delimiter(), this::furtherLine);
        } catch (Rejected e) {
            throw file.badLine(lines.rowLine(), e.reason() + NO_QUOTES);
        }
        if (!furtherLines.isEmpty()
                && Stream.concat(Stream.of(line), furtherLines.stream())
                                .filter(each -> looksLikeRow(each, columns))
                                .count()
                        > 1) {
            throw file.badLine(
                    lines.rowLine(),
                    "a quote joins " + (1 + furtherLines.size()) + " lines that look like rows of their own"
                            + NO_QUOTES);
        }
        return fields;
    }

    private @Nullable String furtherLine() throws IOException {
        String line = lines.continueRow();
        if (line != null) {
            furtherLines.add(line);
        }
        return line;
    }

    private boolean looksLikeRow(String line, Columns columns) {
        List<String> fields = Fields.splitPlainly(line, heading.delimiter());
        return fields.size() >= Math.max(columns.reach(), heading.names().size())
                && Stream.of(columns.first(), columns.second())
                        .map(column -> fields.get(column).strip())
                        .allMatch(
                                field -> Heading.isNumber(field) || layout.isEdgeList() && field.matches("[^\\s\"]+"));
    }

    /** A stray delimiter may have shifted another number into one of the two columns. */
    private void requireWidth(Columns columns) throws IOException, Rejected {
        List<String> names = heading.names();
        if (row.size() < columns.reach()) {
            throw new Rejected("the row has too few fields");
        } else if (names.isEmpty()) {
            width = width == 0 ? row.size() : width;
            if (row.size() != width && (columns.reach() > 2 || layout.time() != null)) {
                throw new Rejected("the row does not have the first row's " + width + " fields");
            }
            return;
        }
        boolean differsOnlyInEmptyEnd =
                row.size() != names.size() && isEmptyFrom(row, names.size()) && isEmptyFrom(names, row.size());
        if (width == 0) {
            // One row cannot tell a delimiter that ends every row from a stray one.
            String next = differsOnlyInEmptyEnd ? lines.peek() : null;
            width = differsOnlyInEmptyEnd && (next == null || widthOf(next) == row.size()) ? row.size() : names.size();
        }
        if (row.size() != names.size() && !(differsOnlyInEmptyEnd && (row.size() == width || columns.reach() == 2))) {
            throw new Rejected("the row does not have the header's " + names.size() + " fields");
        }
    }

    private int widthOf(String line) throws IOException {
        return Heading.fields(line, heading.delimiter(), layout).size();
    }

    private static boolean isEmptyFrom(List<String> fields, int from) {
        return fields.stream().skip(from).allMatch(String::isBlank);
    }
}
