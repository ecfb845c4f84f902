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

    /** The rest of an address, or of a float, shows that the digits before it are whole. */
    private static final Pattern ENDED = Pattern.compile("[@;>]|^\\d+\\.0$");

    private LastRow() {}

    static void requireWholeId(String field, Ids ids) throws Rejected {
        if (ids.areTelephoneNumbers() && !ENDED.matcher(field).find() && NumberingPlan.mayGoOn(ids.read(field))) {
            throw new Rejected("the last number is also the start of a longer one" + REMEDY);
        }
    }

    /** @param above the same field of the row before */
    static void requireWholeTime(String field, String above) throws Rejected {
        String shape = shapeOf(field);
        if (shapeOf(above).startsWith(shape) && !shapeOf(above).equals(shape)) {
            throw new Rejected("the last time ends sooner than the one above it" + REMEDY);
        }
    }

    private static String shapeOf(String time) {
        return CLOCK.matcher(time.strip())
                .replaceFirst("")
                .replaceAll("\\d", "0")
                .replace('-', '+');
    }
}
