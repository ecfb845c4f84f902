package dev.tercet.cli;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the headers among a file's rows. Files that were joined keep theirs, and their columns may differ, so the rows
 * below one must never be read by the positions of another.
 */
final class LaterHeaders {
    private static final Pattern COMMENT_MARK = Pattern.compile("^\\s*[#%]+\\s*");
    private static final Pattern GAP = Pattern.compile("(?i)|-+|\\\\N|N/?A|NaN|null|none|unknown");

    private final InputFile file;
    private final Layout layout;

    /** The words above the first record, which are a header although the user gave positions. */
    private List<String> firstWords = List.of();

    private boolean hasRecords;

    /** The last rejected row of words, until the next row with numbers has been compared with it. */
    private List<String> suspect = List.of();

    private long suspectLine;

    LaterHeaders(InputFile file, Layout layout) {
        this.file = file;
        this.layout = layout;
    }

    /** The heading that this line begins, if it has no number, and names the same two columns as the present one. */
    Optional<Heading> asHeader(String line, Heading present) throws IOException {
        Columns columns = present.columns();
        if (columns == null || present.names().isEmpty()) {
            return Optional.empty();
        }
        List<String> ends = Stream.of(columns.first(), columns.second())
                .map(present.names()::get)
                .toList();
        if (!line.toLowerCase(Locale.ROOT).contains(ends.getFirst().toLowerCase(Locale.ROOT))) {
            return Optional.empty();
        }
        boolean isComment = TextRows.isComment(line, layout);
        for (char delimiter : Heading.delimiters(layout)) {
            List<String> names = Heading.fields(line, delimiter, layout);
            if (names.equals(present.names())) {
                return Optional.of(new Heading(names, columns, delimiter, null));
            }
            Optional<Columns> found = Columns.named(ends, names);
            if (!isComment
                    && found.isPresent()
                    && hasNoNumber(names)
                    && hasNoNumber(Heading.fields(line, present.delimiter(), layout))) {
                return Optional.of(new Heading(names, found.get(), delimiter, null));
            }
        }
        return Optional.empty();
    }

    /** Fails if a comment has the names of the header in another order. */
    void comment(String line, long number, Heading present) throws IOException {
        List<String> words = Heading.fields(COMMENT_MARK.matcher(line).replaceFirst(""), present.delimiter(), layout);
        if (namesAmong(words, present.names()) >= 2 && !words.equals(present.names())) {
            throw mayBeHeader(number);
        }
    }

    /** Fails if a rejected row is a header with other names, or one that was joined to the end of a row. */
    void rejected(List<String> fields, long number, Heading present) {
        List<String> row = fields.stream().map(String::strip).toList();
        List<String> known = present.names().isEmpty() ? firstWords : present.names();
        if (!hasNoNumber(row)) {
            // A name may begin with a digit, and one name may be a value, as in a column that says who hung up.
            if (namesAmong(row, known) >= (known.size() == 2 && row.size() > 2 ? 1 : 2)) {
                throw mayBeHeader(number);
            }
        } else if (!hasRecords && present.names().isEmpty()) {
            firstWords = row;
        } else if (!row.equals(known) && hasDistinctWords(row)) {
            if (namesAmong(row, known) > 0
                    || (row.size() > 2 && Columns.usual(row, layout).isPresent())) {
                throw mayBeHeader(number);
            }
            suspect = row;
            suspectLine = number;
        }
    }

    /**
     * To be called before each record is taken. Words alone may be a call between two withheld numbers, but not if
     * the row below has a number under a word in some other column too.
     */
    void beforeRecord(List<String> row, Columns columns) {
        if (suspect.isEmpty() || hasNoNumber(row)) {
            return;
        }
        for (int column = 0; row.size() == suspect.size() && column < row.size(); column++) {
            if (!columns.contains(column)
                    && !GAP.matcher(suspect.get(column)).matches()
                    && Heading.beginsWithNumber(row.get(column))) {
                throw mayBeHeader(suspectLine);
            }
        }
        suspect = List.of();
    }

    /** Any words above it were its title. */
    void afterHeader() {
        suspect = List.of();
    }

    void afterRecord() {
        hasRecords = true;
    }

    private RuntimeException mayBeHeader(long line) {
        return file.badLine(
                line,
                "this may be the header of another file, with other columns, so the rows below it are not read. Give"
                        + " the files one by one, or take the line out");
    }

    private static boolean hasNoNumber(List<String> row) {
        return row.stream().noneMatch(Heading::beginsWithNumber);
    }

    private static boolean hasDistinctWords(List<String> row) {
        List<String> words = row.stream().filter(field -> !field.isEmpty()).toList();
        return words.size() >= 2 && words.stream().distinct().count() == words.size();
    }

    private static long namesAmong(List<String> row, List<String> names) {
        return names.stream()
                .filter(name -> !name.isEmpty() && row.stream().anyMatch(name::equalsIgnoreCase))
                .count();
    }
}
