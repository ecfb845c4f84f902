package dev.tercet.cli;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Judges the last field of a file that has no line end after it. Many whole files end so, but so does one that was cut
 * off or is still being written, and the start of a number is somebody else's number. The rows above show how long the
 * field should be.
 */
final class LastField {
    private static final String REMEDY = ", and has no line end, so it may be cut off; if it is whole, add a line end";
    private static final int MOST_LOST_DIGITS = 8;

    /** Fewer or shorter ids have one length by chance. */
    private static final int ENOUGH_IDS = 5;

    private static final int LONG_ID_DIGITS = 7;

    /** Of a second, after seconds since 1970, a time without delimiters, or a clock with points. */
    private static final String FRACTION = "(?<=0{10}|[ a]0?0\\.00\\.00)[.,]0*$";

    private static final Pattern ENDS_IN_SECONDS = Pattern.compile(".*0:00:[0.,]+");
    private static final Pattern HAS_MINUTES = Pattern.compile(".*0:00(:[0.,]*)?");

    /** A bit for each length that ids have had, by their first three digits. */
    private final long[] lengths = new long[1_000];

    private long allLengths;
    private long idsSeen;
    private String lastTime = "";
    private int leastWidth;

    void noteId(String id) {
        long length = lengthBit(id);
        lengths[start(id)] |= length;
        allLengths |= length;
        idsSeen++;
    }

    void noteRow(List<String> row) {
        lastTime = row.getLast();
        leastWidth = leastWidth == 0 ? row.size() : Math.min(leastWidth, row.size());
    }

    /**
     * @param width how many fields its row has
     * @param isSaved a false edge then cannot be taken out again, so one longer id above is reason enough for doubt
     */
    void requireWholeId(String id, int width, Ids ids, boolean isSaved) throws Rejected {
        boolean isShorterThanAll = idsSeen >= ENOUGH_IDS
                && Long.bitCount(allLengths) == 1
                && allLengths >= 1L << LONG_ID_DIGITS
                && allLengths > lengthBit(id)
                && SubscriberReader.digits(id) >= 0;
        boolean isShorterThanOne = Long.highestOneBit(allLengths) > lengthBit(id);
        boolean mayBeStartOfId = width < leastWidth || (isSaved ? isShorterThanOne : isShorterThanAll);
        if (ids.areTelephoneNumbers() ? mayBeStartOfNumber(id, ids) : mayBeStartOfId) {
            throw new Rejected("the file ends in what may be the start of a longer number" + REMEDY);
        }
    }

    /** A time that has lost only its seconds is still right. */
    void requireWholeTime(String time) throws Rejected {
        String usual = shape(lastTime);
        String last = shape(time);
        boolean isShorter = parts(usual).equals(parts(last))
                ? lastDigits(last) < lastDigits(usual)
                : parts(usual).startsWith(parts(last));
        if (isShorter
                && !(ENDS_IN_SECONDS.matcher(usual).matches()
                        && HAS_MINUTES.matcher(last).matches())) {
            throw new Rejected("the file ends in a time that is shorter than the one above it" + REMEDY);
        }
    }

    private boolean mayBeStartOfNumber(String id, Ids ids) throws Rejected {
        long number = ids.read(id);
        boolean isValid = PhoneNumbers.isValid(number);
        long seen = lengthsLike(id);
        long length = lengthBit(id);
        boolean looksWhole = isValid && (seen & length) != 0;
        if (!isValid && Long.highestOneBit(seen) > length) {
            return true;
        }
        return IntStream.rangeClosed(1, MOST_LOST_DIGITS).anyMatch(lost -> {
            try {
                long longer = ids.read(id + "2".repeat(lost));
                return PhoneNumbers.isValid(longer)
                        && ((seen & (length << lost)) != 0
                                || (!looksWhole && Long.toString(longer).startsWith(Long.toString(number))));
            } catch (Rejected _) {
                return false;
            }
        });
    }

    /** Those of the ids with the same first two digits, or with the same country's code if that is longer. */
    private long lengthsLike(String id) {
        int start = start(id);
        return TrunkPrefixes.isCountryCode(start)
                ? lengths[start]
                : Arrays.stream(lengths, start / 10 * 10, start / 10 * 10 + 10).reduce(0, (one, other) -> one | other);
    }

    private static String shape(String time) {
        return time.strip()
                .replaceAll("[0-9]", "0")
                .replaceAll("\\p{L}", "a")
                .replace('-', '+')
                .replaceFirst(FRACTION, "");
    }

    /** One character for each number or word, since days, hours and names vary in length. */
    private static String parts(String shape) {
        return shape.replaceAll("([0a])\\1+", "$1");
    }

    /** A word that is cut off is no zone, and so is rejected in any case. */
    private static int lastDigits(String shape) {
        return shape.length() - shape.replaceFirst("0+$", "").length();
    }

    private static long lengthBit(String id) {
        int digits = 0;
        for (int i = 0; i < id.length(); i++) {
            digits += Character.isDigit(id.charAt(i)) ? 1 : 0;
        }
        return 1L << Math.min(digits, Integer.SIZE);
    }

    private static int start(String id) {
        int start = 0;
        for (int i = 0; i < id.length() && start < 100; i++) {
            int digit = Character.digit(id.charAt(i), 10);
            start = digit < 0 ? start : 10 * start + digit;
        }
        return start;
    }
}
