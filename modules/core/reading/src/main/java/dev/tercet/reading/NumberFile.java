package dev.tercet.reading;

import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A short text file of numbers: one on each line, or a table whose header names their column. Lines above the header are
 * its title. Any other line that holds no number stops the reading, since somebody would go unwatched.
 *
 * @param column null for one of the usual names
 */
public record NumberFile(Input file, @Nullable String column, SubscriberReader reader) {
    private static final Pattern NUMBERS =
            Pattern.compile("(?i)((tele)?phone[ _-]?)?numbers?|subscribers?|msisdns?|(tele)?phones?");
    private static final Pattern NOTES = Pattern.compile("(?i)notes?|reasons?|comments?|why");

    /** @param note empty if there is none */
    public record Row(long number, String note) {}

    /** @param notes -1 if there is no such column */
    private record Header(char delimiter, int width, int numbers, int notes) {}

    public List<Row> read(InputStream in, int most) throws IOException {
        List<Row> rows = new ArrayList<>();
        Header header = null;
        TercetException aboveHeader = null;
        try (in) {
            Lines lines = new Lines(file, in);
            for (String text; (text = lines.beginRow()) != null; ) {
                Optional<Header> next = headerIn(text);
                if (next.isPresent() && rows.isEmpty()) {
                    aboveHeader = null;
                }
                if (next.isPresent()) {
                    header = next.get();
                } else if (!text.matches("[\\s\\p{Zs},;|\"]*|\\s*#( .*)?")) {
                    try {
                        rows.add(header == null ? alone(text) : rowOf(text, header, lines));
                    } catch (Rejected e) {
                        TercetException bad = file.badLine(lines.rowLine(), e.reason());
                        if (header != null || !rows.isEmpty()) {
                            throw Objects.requireNonNullElse(aboveHeader, bad);
                        }
                        aboveHeader = Objects.requireNonNullElse(aboveHeader, bad);
                    }
                }
                if (rows.size() > most) {
                    throw file.badRequest("has over " + most + " numbers, which is the most");
                }
            }
        }
        if (header == null && column != null) {
            throw file.badRequest("has no column named " + column);
        } else if (aboveHeader != null) {
            throw aboveHeader;
        } else if (rows.isEmpty()) {
            throw file.badRequest("has no numbers in it");
        }
        return rows;
    }

    private Optional<Header> headerIn(String text) throws IOException {
        Pattern wanted = column == null ? NUMBERS : Pattern.compile("(?iu)" + Pattern.quote(column));
        for (char delimiter : delimitersIn(text)) {
            try {
                List<String> names = Fields.split(text, delimiter, () -> null);
                int[] found = placesOf(wanted, names);
                if (found.length > 1) {
                    throw file.badRequest("has several columns that may hold the numbers; name one with --column");
                } else if (found.length == 1) {
                    int notes = IntStream.of(placesOf(NOTES, names)).findFirst().orElse(-1);
                    return Optional.of(new Header(delimiter, names.size(), found[0], notes));
                }
            } catch (Rejected quotedOtherwise) {
                // Another delimiter may explain the quotes.
            }
        }
        return Optional.empty();
    }

    private static int[] placesOf(Pattern name, List<String> names) {
        return IntStream.range(0, names.size())
                .filter(i -> name.matcher(Spelling.plain(names.get(i))).matches())
                .toArray();
    }

    /** The usual ones that the line has, or else a comma. */
    private static List<Character> delimitersIn(String text) {
        List<Character> found = Fields.USUAL_DELIMITERS
                .chars()
                .filter(delimiter -> text.indexOf(delimiter) >= 0)
                .mapToObj(delimiter -> (char) delimiter)
                .toList();
        return found.isEmpty() ? List.of(',') : found;
    }

    private Row alone(String text) throws IOException, Rejected {
        List<String> fields = Fields.split(text, delimitersIn(text).getFirst(), () -> null).stream()
                .filter(field -> !field.isBlank())
                .toList();
        if (fields.size() != 1 || !text.matches(".*\\d.*")) {
            throw new Rejected("expected one number, or a header with a column such as number; or give --column");
        }
        return new Row(reader.read(fields.getFirst()), "");
    }

    private Row rowOf(String text, Header header, Lines lines) throws IOException, Rejected {
        List<String> fields = Fields.split(text, header.delimiter, lines::continueRow);
        if (fields.size() <= header.numbers
                || !fields.stream().skip(header.width).allMatch(String::isBlank)) {
            throw new Rejected("the row does not have the header's " + header.width + " fields");
        }
        boolean hasNote = header.notes >= 0 && header.notes < fields.size();
        return new Row(
                reader.read(fields.get(header.numbers)),
                hasNote ? fields.get(header.notes).strip() : "");
    }
}
