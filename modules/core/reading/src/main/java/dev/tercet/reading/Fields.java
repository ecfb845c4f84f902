package dev.tercet.reading;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits a row of text into fields, with the quotes of RFC 4180, or with those that Spark and MySQL write as {@code \"}. */
public final class Fields {
    /** As a delimiter: a run of spaces, or a tab. Each further tab ends an empty field. */
    public static final char BLANKS = Character.MAX_VALUE;

    public static final String USUAL_DELIMITERS = ",\t;|";

    private static final Pattern ESCAPED = Pattern.compile("\\\\[\\\\\"]");
    private static final Pattern QUOTED = Pattern.compile("(?:\"[^\"]*+\")++");

    /** Gives the next line when a quoted field goes on, or null if there is none. */
    public interface More {
        @Nullable
        String line() throws IOException;
    }

    private final char delimiter;
    private final More more;
    private boolean hasEscapes;
    private String line;
    private int at;

    private Fields(String line, char delimiter, More more, boolean hasEscapes) {
        this.line = line;
        this.delimiter = delimiter;
        this.more = more;
        this.hasEscapes = hasEscapes;
    }

    /** Fails if the quoting is broken. Spaces before a field are left out. */
    public static List<String> split(String line, char delimiter, More more) throws IOException, Rejected {
        Fields row = new Fields(line, delimiter, more, hasEscapes(line, delimiter));
        List<String> fields = new ArrayList<>();
        do {
            row.skipSpaces();
            fields.add(row.isAt('"') ? row.quoted() : row.plain());
        } while (row.passDelimiter());
        return fields;
    }

    /** A backslash is plain text unless only an escape explains the line's quotes. A Windows folder may end in one. */
    private static boolean hasEscapes(String line, char delimiter) {
        if (line.indexOf('\\') < 0 || !line.contains("\\\"") || isWellQuoted(line, delimiter)) {
            return false;
        }
        String unescaped = ESCAPED.matcher(line).replaceAll("_");
        // The last field may go on in the next line.
        return isWellQuoted(unescaped, delimiter)
                || (!isWellQuoted(line + '"', delimiter) && isWellQuoted(unescaped + '"', delimiter));
    }

    /** Whether each quote of the line begins a field, ends one, or is doubled within one. */
    private static boolean isWellQuoted(String line, char delimiter) {
        return splitPlainly(QUOTED.matcher(line).replaceAll("\0"), delimiter).stream()
                .allMatch(field -> field.matches("\0\\s*|[^\"\0]*"));
    }

    /** The same, where a quote is a character like any other. */
    public static List<String> splitPlainly(String line, char delimiter) {
        Fields row = new Fields(line, delimiter, () -> null, false);
        List<String> fields = new ArrayList<>();
        do {
            row.skipSpaces();
            fields.add(row.plain());
        } while (row.passDelimiter());
        return fields;
    }

    private String plain() {
        int from = at;
        if (delimiter == BLANKS) {
            while (at < line.length() && !isAt(' ') && !isAt('\t')) {
                at++;
            }
        } else {
            int end = line.indexOf(delimiter, at);
            at = end < 0 ? line.length() : end;
        }
        return line.substring(from, at);
    }

    private String quoted() throws IOException, Rejected {
        StringBuilder field = new StringBuilder();
        at++;
        while (true) {
            int quote = line.indexOf('"', at);
            if (quote < 0) {
                field.append(line, at, line.length()).append('\n');
                String next = more.line();
                if (next == null) {
                    throw new Rejected("the quoting is broken: a quote is never closed");
                }
                line = next;
                hasEscapes |= hasEscapes('"' + next, delimiter);
                at = 0;
                continue;
            }
            field.append(line, at, quote);
            at = quote + 1;
            if (hasEscapes && isEscaped(quote)) {
                field.setCharAt(field.length() - 1, '"');
            } else if (isAt('"')) {
                field.append('"');
                at++;
            } else {
                break;
            }
        }
        if (!plain().isBlank()) {
            throw new Rejected("the quoting is broken: text follows a closing quote");
        }
        return field.toString();
    }

    private boolean isEscaped(int place) {
        int from = place;
        while (from > 0 && line.charAt(from - 1) == '\\') {
            from--;
        }
        return (place - from) % 2 == 1;
    }

    private boolean passDelimiter() {
        if (delimiter != BLANKS) {
            return at++ < line.length();
        }
        skipSpaces();
        if (isAt('\t')) {
            at++;
            return true;
        }
        return at < line.length();
    }

    private void skipSpaces() {
        while (delimiter != ' ' && isAt(' ')) {
            at++;
        }
    }

    private boolean isAt(char character) {
        return at < line.length() && line.charAt(at) == character;
    }
}
