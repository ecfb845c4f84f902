package dev.tercet.reading;

import dev.tercet.api.Alerts;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the file of a watch-list or an allow-list: one number on each line, or a table whose header names their column.
 * Lines above the header are its title, unless they hold a subscriber. Any other line that is not understood stops the
 * reading, since somebody would go unwatched.
 */
public final class NumberFile {
    /** A node reads such files too, and a row of short fields takes fifty times its length while it is split. */
    private static final int MAX_ROW_CHARS = 32 << 10;

    /** Titles, headers and comments with a delimiter. Each of their fields is tried as a number. */
    private static final int MAX_OTHER_LINES = 100;

    private static final int MAX_NUMBER_CHARS = 100;

    /** The second are looked for only in a header that has none of the first. */
    private static final List<Pattern> NUMBERS = List.of(
            Pattern.compile("((tele)?phone[ _-]?)?numbers?|subscribers?|msisdns?|(tele)?phones?"),
            Pattern.compile("((tele)?phone|mobile|subscriber)([ _-]?(numbers?|no\\.?|nr\\.?))?"));

    private static final Pattern NOTES = Pattern.compile("(?i)notes?|reasons?|comments?|why");
    private static final Pattern THRESHOLDS = Pattern.compile("(?i)thresholds?");
    private static final Pattern EMPTY = Pattern.compile("[\\s\\p{Zs},;|\"]*|\\s*#( [^,;|\t]*)?|\"?sep=.\"?");

    /** The places of the notes and the thresholds are -1 if there are none. */
    private record Header(char delimiter, List<String> names, int numbers, int notes, int thresholds) {}

    private final Input file;
    private final List<Pattern> wanted;
    private final @Nullable String column;
    private final SubscriberReader reader;
    private final Lines lines;
    private final List<Alerts.Addition> rows = new ArrayList<>();
    private @Nullable Header header;
    private int otherLines;

    /** Why a line is no row. A header below it shows that it was a title. */
    private @Nullable TercetException unlessTitle;

    private NumberFile(Input file, InputStream in, @Nullable String column, SubscriberReader reader)
            throws IOException {
        this.file = file;
        this.column = column;
        this.wanted = column == null ? NUMBERS : List.of(Pattern.compile("(?iu)" + Pattern.quote(column)));
        this.reader = reader;
        this.lines = new Lines(file, in, MAX_ROW_CHARS, "20,000");
    }

    /** @param column null for one of the usual names */
    public static List<Alerts.Addition> read(
            Input file, InputStream in, @Nullable String column, SubscriberReader reader) throws IOException {
        return new NumberFile(file, in, column, reader).readAll();
    }

    private List<Alerts.Addition> readAll() throws IOException {
        for (String line; (line = lines.beginRow()) != null; ) {
            if (!EMPTY.matcher(line).matches()) {
                take(line);
            }
            if (rows.size() > Alerts.MAX_LISTED) {
                throw file.badRequest("has over " + Alerts.MAX_LISTED + " numbers, which is the most");
            }
        }
        if (header == null && column != null) {
            throw file.badRequest("has no column named " + column);
        } else if (unlessTitle != null) {
            throw unlessTitle;
        } else if (rows.isEmpty()) {
            throw file.badRequest("has no numbers in it");
        }
        return rows;
    }

    private void take(String line) throws IOException {
        try {
            rows.add(header == null ? alone(line) : rowOf(line, header));
        } catch (Rejected e) {
            TercetException bad = file.badLine(lines.rowLine(), e.reason());
            if (++otherLines > MAX_OTHER_LINES) {
                throw file.badLine(lines.rowLine(), "over " + MAX_OTHER_LINES + " lines are neither rows nor empty");
            } else if (hasSubscriber(line)) {
                throw rows.isEmpty() || unlessTitle == null ? bad : unlessTitle;
            } else if (line.stripLeading().startsWith("# ") && (header == null || header.numbers == 0)) {
                return;
            }
            Optional<Header> next = headerIn(line).filter(this::mayFollow);
            if (next.isPresent()) {
                header = next.get();
                unlessTitle = null;
            } else if (!rows.isEmpty() || !mayBeInTitle() || (header != null && hasNoLetter(line))) {
                throw unlessTitle == null ? bad : unlessTitle;
            } else if (unlessTitle == null) {
                unlessTitle = bad;
            }
        }
    }

    /** A title such as "Subscribers" looks like the header of one column. */
    private boolean mayBeInTitle() {
        return header == null || header.names.size() == 1;
    }

    /** Files that were joined repeat their header. In any other row, a word such as "phone" is a value. */
    private boolean mayFollow(Header next) {
        return (rows.isEmpty() && mayBeInTitle())
                || (header != null
                        && unlessTitle == null
                        && next.names.stream()
                                .sorted()
                                .toList()
                                .equals(header.names.stream().sorted().toList()));
    }

    private boolean hasSubscriber(String line) {
        return delimitersIn(line).stream()
                .flatMap(delimiter -> Fields.splitPlainly(line.replace("\"", ""), delimiter).stream())
                .anyMatch(this::isSubscriber);
    }

    private boolean isSubscriber(String field) {
        try {
            return field.length() <= MAX_NUMBER_CHARS && !PhoneNumbers.isTooShort(reader.read(field));
        } catch (Rejected e) {
            return false;
        }
    }

    private Optional<Header> headerIn(String line) throws IOException {
        for (char delimiter : delimitersIn(line)) {
            List<String> names;
            try {
                names = Fields.split(line, delimiter, () -> null).stream()
                        .map(name -> Spelling.plain(name).toLowerCase(Locale.ROOT))
                        .toList();
            } catch (Rejected quotedOtherwise) {
                // Another delimiter may explain the quotes.
                continue;
            }
            int[] found = wanted.stream()
                    .map(name -> placesOf(name, names))
                    .filter(places -> places.length > 0)
                    .findFirst()
                    .orElse(new int[0]);
            if (found.length > 1) {
                throw file.badLine(
                        lines.rowLine(),
                        "several columns may hold the numbers; rename the others, or give tercet list a --column");
            } else if (found.length == 1) {
                return Optional.of(
                        new Header(delimiter, names, found[0], placeOf(NOTES, names), placeOf(THRESHOLDS, names)));
            }
        }
        return Optional.empty();
    }

    private static int placeOf(Pattern name, List<String> names) {
        return IntStream.of(placesOf(name, names)).findFirst().orElse(-1);
    }

    private static int[] placesOf(Pattern name, List<String> names) {
        return IntStream.range(0, names.size())
                .filter(i -> name.matcher(names.get(i)).matches())
                .toArray();
    }

    /** The usual ones that the line has, or else a comma. */
    private static List<Character> delimitersIn(String line) {
        List<Character> found = Fields.USUAL_DELIMITERS
                .chars()
                .filter(delimiter -> line.indexOf(delimiter) >= 0)
                .mapToObj(delimiter -> (char) delimiter)
                .toList();
        return found.isEmpty() ? List.of(',') : found;
    }

    private Alerts.Addition alone(String line) throws IOException, Rejected {
        List<String> fields = Fields.split(line, delimitersIn(line).getFirst(), () -> null).stream()
                .filter(field -> !field.isBlank())
                .toList();
        if (fields.size() != 1 || line.chars().noneMatch(Character::isDigit)) {
            throw new Rejected(
                    "expected one number, or a header with a column such as number; or give tercet list a --column");
        }
        return new Alerts.Addition(reader.read(fields.getFirst()), null, null);
    }

    private Alerts.Addition rowOf(String line, Header header) throws IOException, Rejected {
        List<String> fields = Fields.split(line, header.delimiter, () -> restOfQuote(header));
        if (fields.size() <= header.numbers
                || !fields.stream().skip(header.names.size()).allMatch(String::isBlank)) {
            throw new Rejected("the row does not have the header's " + header.names.size()
                    + " fields; a text with the delimiter in it needs quotes");
        }
        long number = reader.read(fields.get(header.numbers));
        String note = cell(fields, header.notes);
        String threshold = cell(fields, header.thresholds);
        if (note.indexOf('\uFFFD') >= 0) {
            throw new Rejected("the reason is not in UTF-8, so letters would be lost; save the file as CSV UTF-8");
        } else if (!threshold.matches("([1-9][0-9]{0,8}(\\.0)?)?")) {
            throw new Rejected("a threshold is a whole number from 1");
        }
        return new Alerts.Addition(
                number,
                note.isEmpty() ? null : note,
                threshold.isEmpty() ? null : Integer.valueOf(Spelling.plain(threshold)));
    }

    /** A stray quote would otherwise swallow the rows up to the next one. */
    private @Nullable String restOfQuote(Header header) throws IOException {
        String line = lines.continueRow();
        if (line == null || mayBeRow(Fields.splitPlainly(line.replace("\"", ""), header.delimiter), header)) {
            throw file.badLine(lines.rowLine(), "a quote is not closed before the next row");
        }
        return line;
    }

    private boolean mayBeRow(List<String> fields, Header header) {
        String number = cell(fields, header.numbers);
        return isSubscriber(number)
                || (fields.size() >= header.names.size() && !number.isEmpty() && hasNoLetter(number));
    }

    private static boolean hasNoLetter(String text) {
        return text.chars().noneMatch(Character::isLetter);
    }

    private static String cell(List<String> fields, int at) {
        return at >= 0 && at < fields.size() ? fields.get(at).strip() : "";
    }
}
