package dev.tercet.cli;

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
    private static final Pattern WITH_ZONE_OR_HALF = Pattern.compile(".*0[:.]00.*[+\\p{L}].*");

    /** A bit for each length that ids have had, by their first two digits. */
    private final long[] lengths = new long[100];

    private long allLengths;
    private long idsSeen;
    private String lastTime = "";

    void noteId(String id) {
        long length = lengthBit(id);
        lengths[start(id)] |= length;
        allLengths |= length;
        idsSeen++;
    }

    void noteTime(String time) {
        lastTime = time;
    }

    /** @param isSaved a false edge then cannot be taken out again, so one longer id above is reason enough for doubt */
    void requireWholeId(String id, Ids ids, boolean isSaved) throws Rejected {
        boolean isShorterThanAll = idsSeen >= ENOUGH_IDS
                && Long.bitCount(allLengths) == 1
                && allLengths >= 1L << LONG_ID_DIGITS
                && allLengths > lengthBit(id)
                && SubscriberReader.digits(id) >= 0;
        boolean isShorterThanOne = Long.highestOneBit(allLengths) > lengthBit(id);
        if (ids.areTelephoneNumbers() ? mayBeStartOfNumber(id, ids) : isSaved ? isShorterThanOne : isShorterThanAll) {
            throw new Rejected("the file ends in what may be the start of a longer number" + REMEDY);
        }
    }

    /** A time that has lost only its seconds is still right. */
    void requireWholeTime(String time) throws Rejected {
        String usual = shape(lastTime);
        if (usual.length() > time.length()
                && usual.startsWith(shape(time))
                && WITH_ZONE_OR_HALF.matcher(usual).matches()) {
            throw new Rejected("the file ends in a time that is shorter than the one above it" + REMEDY);
        }
    }

    private boolean mayBeStartOfNumber(String id, Ids ids) throws Rejected {
        long number = ids.read(id);
        boolean isValid = PhoneNumbers.isValid(number);
        long seen = lengths[start(id)];
        long length = lengthBit(id);
        boolean hasUsualLength = (seen & length) != 0;
        if (!isValid && seen >= length) {
            return Long.highestOneBit(seen) > length;
        }
        return IntStream.rangeClosed(1, MOST_LOST_DIGITS).anyMatch(lost -> {
            try {
                long longer = ids.read(id + "2".repeat(lost));
                return PhoneNumbers.isValid(longer)
                        && ((seen & (length << lost)) != 0
                                || (!hasUsualLength && Long.toString(longer).startsWith(Long.toString(number))));
            } catch (Rejected _) {
                return false;
            }
        });
    }

    private static String shape(String time) {
        return time.replaceAll("[0-9]", "0").replace('-', '+');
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
        for (int i = 0; i < id.length() && start < 10; i++) {
            int digit = Character.digit(id.charAt(i), 10);
            start = digit < 0 ? start : 10 * start + digit;
        }
        return start;
    }
}
