package dev.tercet.cli;

import dev.tercet.reading.Ids;
import dev.tercet.reading.NumberingPlan;
import dev.tercet.reading.Rejected;
import java.util.regex.Pattern;

/**
 * A last line needs no line end, so a file that was cut off within its last field looks whole. Such a field is rejected
 * if more characters could have made it another telephone number or another time.
 */
final class LastRow {
    private static final String REMEDY =
            ", and the line has no end, so the file may have been cut off; if it is whole, add a line end";

    /** What stands before a time's zone or the half of its day. */
    private static final Pattern CLOCK = Pattern.compile("^.*?\\d\\d?:\\d\\d(:\\d\\d([.,]\\d+)?)?");

    private LastRow() {}

    static void requireWholeId(String field, Ids ids) throws Rejected {
        if (ids.areTelephoneNumbers()
                && !field.isEmpty()
                && Character.isDigit(field.charAt(field.length() - 1))
                && NumberingPlan.mayGoOn(ids.read(field))) {
            throw new Rejected("the last number is also the start of a longer one" + REMEDY);
        }
    }

    /** @param above the same field of the row before */
    static void requireWholeTime(String field, String above) throws Rejected {
        if (CLOCK.matcher(field).replaceFirst("").length()
                < CLOCK.matcher(above).replaceFirst("").length()) {
            throw new Rejected("the last time ends sooner than the one above it" + REMEDY);
        }
    }
}
