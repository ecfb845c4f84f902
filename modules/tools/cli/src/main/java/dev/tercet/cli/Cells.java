package dev.tercet.cli;

import java.util.regex.Pattern;

/** Keeps a spreadsheet from running a file's text, which a caller may have chosen, as a formula. */
final class Cells {
    /** A signed number or a plain name computes nothing, and programs must get it back as it was. */
    private static final Pattern FORMULA = Pattern.compile("\\s*(=|[-+@](?![\\p{L}\\p{N}_ .]*$))");

    private Cells() {}

    static String asText(String text) {
        return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
    }
}
