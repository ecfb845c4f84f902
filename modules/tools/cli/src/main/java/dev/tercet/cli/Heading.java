package dev.tercet.cli;

import dev.tercet.reading.Fields;
import dev.tercet.reading.Lines;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.Spelling;
import dev.tercet.reading.SubscriberReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What stands above the rows of a text file: titles, comments and a header.
 *
 * @param names the header; empty if there is none
 * @param columns null if each row is just a pair, which may have a delimiter of its own
 * @param firstRow a line that has been read, and turned out to be a row
 * @param declaredRows how many rows the file says that it has, if it does
 * @param source what wrote the file, if its comments say so
 */
record Heading(
        List<String> names,
        @Nullable Columns columns,
        char delimiter,
        @Nullable String firstRow,
        Optional<RowCount> declaredRows,
        Source source) {
    enum Source {
        UNKNOWN,
        SNAP,
        MATRIX_MARKET
    }

    static final String HEADER_OR_ROW =
            " may be a header or an edge. Name a header's two columns with --columns, or give --no-header";
    static final String COMMENT_OR_ROW = "an id begins as a comment does, so rows may be taken for comments. Begin each"
            + " comment with # and a space, and give --no-header";

    private static final int MAX_TITLE_LINES = 20;
    private static final Pattern NUMBER = Pattern.compile("[-+(]*[0-9][0-9 ().-]*([eE][+-]?[0-9]+)?");
    private static final Pattern BEGINS_WITH_NUMBER = Pattern.compile("[\\s\"'=+(-]*[0-9]");
    private static final Pattern NOT_TEXT = Pattern.compile("[\\x00-\\x08\\x0e-\\x1a]");
    private static final Pattern KONECT = Pattern.compile("%\\s*a?sym\\s+[\\w-]+");
    private static final Pattern WITH_REMOVALS = Pattern.compile("%\\s*a?sym\\s+dynamic");
    private static final Pattern MATRIX_MARKET = Pattern.compile("(?i)%+\\s*matrix ?market\\s+(matrix|vector).*");
    private static final Pattern SNAP = Pattern.compile("Nodes:|FromNodeId");
    private static final Pattern RULE = Pattern.compile("[-+|:, \t]*");
    private static final Pattern ATTRIBUTES = Pattern.compile("[\\s,;|]\\{(['\"].*)?}\\s*$");
    private static final Pattern LAST_COMMENT = Pattern.compile("(?<=\\S)\\s+# .*");
    private static final Pattern TWO_MODES = Pattern.compile("(?i)[%#]\\s*(bip|bipartite|two-mode)\\b.*");

    Heading(List<String> names, @Nullable Columns columns, char delimiter, @Nullable String firstRow) {
        this(names, columns, delimiter, firstRow, Optional.empty(), Source.UNKNOWN);
    }

    static Heading read(InputFile file, Layout layout, Lines lines) throws IOException {
        return new Search(file, layout, lines).run();
    }

    /** Matches the names of the two columns of ids, whatever numbers stand in place of their digits. */
    Predicate<String> likeNamesOfEnds() {
        if (names.isEmpty() || columns == null) {
            return _ -> false;
        }
        return Pattern.compile(Stream.of(columns.first(), columns.second())
                        .map(column -> Pattern.quote(names.get(column))
                                .replaceAll("[0-9]+", Matcher.quoteReplacement("\\E[0-9]+\\Q")))
                        .collect(Collectors.joining("|")))
                .asMatchPredicate();
    }

    /** R's write.table begins each row with its number, and gives that column no name. */
    Heading withRowNames(Columns ends) {
        return new Heading(
                Stream.concat(Stream.of(""), names.stream()).toList(),
                new Columns(ends.first() + 1, ends.second() + 1),
                delimiter,
                null);
    }

    /** Such a line parts a database's or Markdown's table from its header. */
    static boolean isRule(String line) {
        return line.contains("---") && RULE.matcher(line).matches();
    }

    static boolean isNumber(String field) {
        return NUMBER.matcher(Spelling.withoutAddress(field)).matches();
    }

    static boolean beginsWithNumber(String text) {
        return SubscriberReader.digits(text) >= 0
                || BEGINS_WITH_NUMBER.matcher(Spelling.withoutAddress(text)).lookingAt();
    }

    /** Those that a file may have. */
    static List<Character> delimiters(Layout layout) {
        if (layout.delimiter() != null) {
            return List.of(layout.delimiter());
        }
        return (Fields.USUAL_DELIMITERS + (layout.isEdgeList() ? Fields.BLANKS : ""))
                .chars()
                .mapToObj(delimiter -> (char) delimiter)
                .toList();
    }

    /** A look at one line. An open quote is closed at its end, and other broken quoting is taken as plain text. */
    static List<String> fields(String line, char delimiter, Layout layout) throws IOException {
        List<String> fields;
        try {
            fields = layout.hasQuotes()
                    ? Fields.split(line, delimiter, () -> "\"")
                    : Fields.splitPlainly(line, delimiter);
        } catch (Rejected _) {
            fields = Fields.splitPlainly(line, delimiter);
        }
        return fields.stream().map(String::strip).toList();
    }

    private static final class Search {
        private final InputFile file;
        private final Layout layout;
        private final Lines lines;
        private final List<String> comments = new ArrayList<>();
        private final List<String> titles = new ArrayList<>();

        /** The last line that has only one field, and so cannot be a header. */
        private @Nullable String loneWords;

        /** The first comment that may be a row of names, or 0. */
        private long markedLine;

        Search(InputFile file, Layout layout, Lines lines) {
            this.file = file;
            this.layout = layout;
            this.lines = lines;
        }

        Heading run() throws IOException {
            for (String line; titles.size() < MAX_TITLE_LINES && (line = lines.beginRow()) != null; ) {
                if (line.isBlank() || isRule(line)) {
                    continue;
                }
                Optional<Heading> header = layout.noHeader() ? Optional.empty() : asHeader(line);
                if (header.isPresent()) {
                    return header.get();
                } else if (TextRows.isComment(line, layout) && !(layout.noHeader() && hasMarkedIds(line))) {
                    addComment(line.strip());
                } else if (layout.noHeader() || isRow(line)) {
                    return above(line);
                } else if (NOT_TEXT.matcher(line).find() && layout.delimiter() == null) {
                    throw file.badRequest("is not text. Save it as CSV, plain or gzipped. Parquet is read only from a"
                            + " plain file, and pairs of 64-bit integers need --format binary");
                } else if (fields(line, delimiterOf(line)).stream()
                                .filter(field -> !field.isEmpty())
                                .count()
                        > 1) {
                    titles.add(line);
                } else if (line.chars().anyMatch(Character::isLetterOrDigit)) {
                    loneWords = line;
                }
            }
            requireNoMarkedRow();
            if (titles.isEmpty() && loneWords != null) {
                titles.add(loneWords);
            }
            if (!titles.isEmpty()) {
                // With no row of numbers below them, these lines may all be rows of names.
                List<String> names = fields(titles.getFirst(), delimiterOf(titles.getFirst()));
                if (layout.columns().isEmpty()) {
                    throw file.badRequest("has neither numbers nor a known header. Name two columns with --columns, or"
                            + " give --no-header if it has none");
                }
                Columns.of(file, layout, names);
            } else if (!layout.columns().isEmpty() && !layout.noHeader()) {
                throw file.badRequest("is empty: it has not even a header");
            }
            return new Heading(List.of(), null, ',', null);
        }

        /** A header has the columns that were named, or else the usual ones. */
        private Optional<Heading> asHeader(String line) throws IOException {
            boolean isNamed = !layout.columns().isEmpty();
            if (!isNamed && (TextRows.isComment(line, layout) || isRow(line))) {
                return Optional.empty();
            }
            for (char delimiter : delimiters(layout)) {
                List<String> names = fields(line, delimiter);
                Optional<Columns> columns =
                        isNamed ? Columns.named(layout.columns(), names) : Columns.usual(names, layout);
                // Below other words, or as single letters such as a,b, the pair may itself be a row of names.
                if (columns.isPresent()
                        && !(delimiter == Fields.BLANKS && TextRows.isComment(line, layout))
                        && (isNamed
                                || titles.isEmpty()
                                        && names.get(columns.get().first()).length() > 1
                                || isRow(Optional.ofNullable(lines.peek()).orElse("")))) {
                    return Optional.of(new Heading(names, columns.get(), delimiter, null));
                }
            }
            return Optional.empty();
        }

        private Heading above(String row) throws IOException {
            char delimiter = delimiterOf(row);
            List<String> fields = fields(row, delimiter);
            if (titles.isEmpty() && fields.stream().limit(2).noneMatch(Heading::isNumber)) {
                requireNoMarkedRow();
            }
            if (layout.noHeader() && !layout.columns().isEmpty()) {
                List<Integer> at =
                        layout.columns().stream().map(Integer::valueOf).toList();
                return new Heading(List.of(), new Columns(at.getFirst() - 1, at.getLast() - 1), delimiter, row);
            } else if (!titles.isEmpty()) {
                delimiter = delimiterOf(titles.getLast());
                List<String> names = fields(titles.getLast(), delimiter);
                Columns columns = Columns.of(file, layout, names);
                if (layout.isEdgeList() && layout.columns().isEmpty()) {
                    requireUnlikeRow(names, fields(row, delimiter), columns);
                }
                return new Heading(names, columns, delimiter, row);
            } else if (comments.stream().anyMatch(MATRIX_MARKET.asMatchPredicate())) {
                if (fields.size() != 3 || !fields.get(0).equals(fields.get(1))) {
                    throw file.badLine(lines.rowLine(), "only a square matrix of coordinates is read as a graph");
                }
                return new Heading(
                        List.of(),
                        Columns.LEADING,
                        delimiter,
                        null,
                        Optional.of(new RowCount(SubscriberReader.digits(fields.get(2)), false)),
                        Source.MATRIX_MARKET);
            } else if (layout.columns().isEmpty() && comments.stream().anyMatch(KONECT.asMatchPredicate())) {
                return new Heading(
                        List.of(), Columns.LEADING, Fields.BLANKS, row, RowCount.ofKonect(comments), Source.UNKNOWN);
            }
            for (String comment : comments.reversed()) {
                String text = comment.replaceFirst("^[#%]+\\s*((?i)(columns|fields|format)\\s*:\\s*)?", "");
                List<String> names = fields(text, delimiterOf(text));
                if (names.size() == fields.size() && namesOtherColumns(names)) {
                    return new Heading(names, Columns.of(file, layout, names), delimiter, row);
                }
            }
            return new Heading(
                    List.of(),
                    layout.columns().isEmpty() ? null : Columns.of(file, layout, fields),
                    delimiter,
                    row,
                    RowCount.ofSnap(comments),
                    comments.stream().anyMatch(SNAP.asPredicate()) ? Source.SNAP : Source.UNKNOWN);
        }

        /** Among names or hashes, the lines above the first that begins with a digit may all be rows. */
        private void requireUnlikeRow(List<String> names, List<String> row, Columns columns) {
            if (names.stream().noneMatch(name -> !name.isEmpty() && Columns.isAttribute(name))
                    && row.size() >= columns.reach()
                    && !(isNumber(row.get(columns.first())) && isNumber(row.get(columns.second())))) {
                throw file.badLine(lines.rowLine(), "its ids are not both numbers, so the lines above" + HEADER_OR_ROW);
            }
        }

        /** Whether a comment is a header that the first two columns would not do for. Fails if it may as well be prose. */
        private boolean namesOtherColumns(List<String> names) {
            if (!layout.columns().isEmpty()) {
                return Columns.named(layout.columns(), names).isPresent();
            } else if (!layout.isEdgeList() || names.size() <= 2) {
                return false;
            }
            Optional<Columns> usual = Columns.usual(names, layout);
            boolean beginsWithAttribute = Columns.isAttribute(names.getFirst());
            if (usual.isPresent() && (usual.get().reach() == 2 || beginsWithAttribute)) {
                return usual.get().reach() > 2;
            } else if (usual.isPresent()
                    || beginsWithAttribute
                    || Columns.isAttribute(names.get(1))
                    || names.getFirst().equalsIgnoreCase("id")) {
                throw file.badRequest("has a comment that may name its columns, and the first two may not be an edge's"
                        + " ends. So " + Columns.BY_POSITION);
            }
            return false;
        }

        private boolean hasMarkedIds(String line) throws IOException {
            List<String> fields = fields(line, delimiterOf(line));
            return TextRows.mayBeRowOfNames(line) && fields.size() > 1 && TextRows.isComment(fields.get(1), layout);
        }

        private void requireNoMarkedRow() {
            if (markedLine > 0) {
                throw file.badLine(markedLine, COMMENT_OR_ROW);
            }
        }

        private void addComment(String comment) throws IOException {
            if (markedLine == 0
                    && TextRows.mayBeRowOfNames(comment)
                    && Columns.usual(fields(comment, delimiterOf(comment)), layout)
                            .isEmpty()) {
                markedLine = lines.rowLine();
            }
            if (TWO_MODES.matcher(comment).matches()) {
                throw file.badLine(
                        lines.rowLine(),
                        "this says that the graph has two modes, whose columns may be numbered separately. Such a graph has no triangles");
            } else if (WITH_REMOVALS.matcher(comment).matches()) {
                throw file.badLine(
                        lines.rowLine(),
                        "this says that some rows remove an edge. Write out the edges that there are at one time");
            } else if (comments.size() == MAX_TITLE_LINES) {
                comments.remove(1);
            }
            comments.add(comment);
        }

        /** Above a header that was named, a line with one number may still be a title. */
        private boolean isRow(String line) throws IOException {
            return fields(line, delimiterOf(line)).stream()
                                    .filter(Heading::isNumber)
                                    .count()
                            >= (layout.columns().isEmpty() ? 1 : 2)
                    || layout.columns().isEmpty()
                            && BEGINS_WITH_NUMBER.matcher(line).lookingAt()
                    || layout.isEdgeList() && ATTRIBUTES.matcher(line).find()
                    || Spelling.isError(line);
        }

        /**
         * The one that gives most numbers, or else a tab, which no field holds, or else the one that gives most fields.
         * Blanks are the last resort, since other fields may hold them.
         */
        private char delimiterOf(String line) throws IOException {
            String text = layout.isEdgeList()
                    ? ATTRIBUTES
                            .matcher(LAST_COMMENT.matcher(line).replaceFirst(""))
                            .replaceFirst("")
                    : line;
            Map<Character, List<String>> splits = new LinkedHashMap<>();
            for (char delimiter : delimiters(layout)) {
                List<String> fields = fields(text, delimiter);
                if (fields.size() > 1 && (delimiter != Fields.BLANKS || splits.isEmpty())) {
                    splits.put(delimiter, fields);
                }
            }
            return splits.entrySet().stream()
                    .max(Comparator.comparingLong(
                                    (Map.Entry<Character, List<String>> split) -> split.getValue().stream()
                                            .filter(field ->
                                                    SubscriberReader.digits(Spelling.withoutAddress(field)) >= 0)
                                            .count())
                            .thenComparing(split -> split.getKey() == '\t')
                            .thenComparingInt(split -> split.getValue().size()))
                    .map(Map.Entry::getKey)
                    .orElse(delimiters(layout).getFirst());
        }

        private List<String> fields(String line, char delimiter) throws IOException {
            return Heading.fields(line, delimiter, layout);
        }
    }
}
