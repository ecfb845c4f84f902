package dev.tercet.client;

import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;

/** Reads {@code a,b}. Blanks may surround the numbers or stand for the comma; a line may be empty or a # comment. */
public final class CsvLine {
    private static final int QUOTED_CHARS = 60;

    private final String text;
    private int at;

    private CsvLine(String text) {
        this.text = text;
    }

    /** Appends the line's record, if it has one. Fails with BAD_RECORD. */
    public static void parse(String text, Edges into) {
        CsvLine line = new CsvLine(text);
        line.skipBlanks();
        if (line.at == text.length() || line.skip('#')) {
            return;
        }
        long first = line.number();
        line.skip(',');
        long second = line.number();
        if (line.at < text.length()) {
            throw line.malformed();
        }
        into.add(first, second);
    }

    private long number() {
        skipBlanks();
        long number = 0;
        while (at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9' && number <= Numbers.MAX) {
            number = 10 * number + text.charAt(at++) - '0';
        }
        if (!Numbers.isValid(number)) {
            throw malformed();
        }
        skipBlanks();
        return number;
    }

    private void skipBlanks() {
        while (at < text.length() && (text.charAt(at) == ' ' || text.charAt(at) == '\t')) {
            at++;
        }
    }

    private boolean skip(char expected) {
        boolean found = at < text.length() && text.charAt(at) == expected;
        at += found ? 1 : 0;
        return found;
    }

    private TercetException malformed() {
        String quoted = text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text;
        return new TercetException(
                ErrorCode.BAD_RECORD,
                "\"" + quoted.replaceAll("\\p{Cntrl}", "?") + "\" is not two numbers from 1 to " + Numbers.MAX);
    }
}
