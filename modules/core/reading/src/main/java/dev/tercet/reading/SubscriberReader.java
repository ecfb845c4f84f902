package dev.tercet.reading;

import dev.tercet.api.BadRecord;
import dev.tercet.api.RecordSink;
import dev.tercet.model.Numbers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns a field of a file or a message into a subscriber, or says why it is none. One edge cannot be taken back, so
 * whatever has a second reading is rejected. No reason quotes the field, so reasons can be counted. Threads may share it.
 */
public final class SubscriberReader implements Ids {
    public static final long TOO_MANY_DIGITS = 100_000_000_000_000_000L;

    public static final SubscriberReader ANY_ID = new SubscriberReader(null, SiteCountries.NONE, false);

    private static final String RANGE = BadRecord.RANGE + "; docs/clients.md says how to send longer pseudonyms";
    private static final Pattern FORMATTED =
            Pattern.compile("[0-9]+([.,'][0-9]+){1,5}([eE][+-]?[0-9]+)?|[0-9][eE][+-][0-9]+");
    private static final String OTHER_IDS = "; only if none of the ids is a telephone number, give --any-id";
    private static final String PLACEHOLDER = "a placeholder for a withheld or unknown number" + OTHER_IDS;

    private final @Nullable PhoneNumbers region;
    private final SiteCountries countries;
    private final boolean isTelephone;

    private SubscriberReader(@Nullable PhoneNumbers region, SiteCountries countries, boolean isTelephone) {
        this.region = region;
        this.countries = countries;
        this.isTelephone = isTelephone;
    }

    /** @param countries a field that may be one of their national numbers is rejected */
    public static SubscriberReader international(SiteCountries countries) {
        return new SubscriberReader(null, countries, true);
    }

    public static SubscriberReader dialled(PhoneNumbers region) {
        return new SubscriberReader(region, SiteCountries.NONE, true);
    }

    /** @param field text, its UTF-8 bytes, or a whole number; null if it is missing */
    @Override
    public long read(@Nullable Object field) throws Rejected {
        long subscriber = spelt(field);
        if (isTelephone && NumberingPlan.isOneDigit(subscriber)) {
            throw new Rejected(PLACEHOLDER);
        }
        return subscriber;
    }

    private long spelt(@Nullable Object field) throws Rejected {
        String text = text(field);
        long number = digits(text);
        if (number < 0) {
            text = Spelling.plain(isTelephone ? Spelling.withoutAddress(text) : text);
            number = digits(text);
        }
        if (text.isEmpty()) {
            throw new Rejected("a number is missing");
        } else if (region != null) {
            // A placeholder can also be a valid national number.
            requireNoPlaceholder(number);
            return checked(digits(region.normalise(text)));
        }
        boolean hasPlus = text.charAt(0) == '+';
        if (number < 0 && hasPlus && isTelephone) {
            // How the digits are grouped makes no difference.
            return spelt(PhoneNumbers.ungrouped(text));
        } else if (number < 0) {
            throw notDigits(text, isTelephone ? "without --region, a number has only digits and a leading +" : RANGE);
        } else if (text.charAt(hasPlus ? 1 : 0) == '0') {
            throw new Rejected(
                    isTelephone ? "a number begins with its country code, never with 0" : "an id never begins with 0");
        } else if (!hasPlus && number <= Numbers.MAX && !PhoneNumbers.isPlaceholder(number)) {
            countries.requireNotNational(text);
        }
        checked(number);
        long subscriber = isTelephone ? NumberingPlan.subscriber(number) : number;
        return subscriber == number ? number : checked(subscriber);
    }

    @Override
    public boolean areTelephoneNumbers() {
        return isTelephone;
    }

    @Override
    public boolean areAsWritten() {
        return !isTelephone;
    }

    /** A line of {@code a,b}, with a comma or a tab. One that is empty, or begins with {@code "# "}, is skipped. */
    public void readLine(String line, RecordSink sink) throws Rejected {
        String text = line.strip();
        if (text.indexOf('\r') >= 0) {
            throw new Rejected("a line ends with LF or CRLF, not with CR alone");
        } else if (text.isEmpty() || text.equals("#") || text.startsWith("# ")) {
            return;
        }
        int between = Math.max(text.indexOf(','), text.indexOf('\t'));
        if (between < 0) {
            throw new Rejected("expected two numbers and a comma between them, as in 4791234567,4798765432");
        }
        sink.add(read(text.substring(0, between)), read(text.substring(between + 1)));
    }

    /** For a number that has its country code. Returns it. */
    @Override
    public long checked(long number) throws Rejected {
        if (!Numbers.isValid(number)) {
            throw new Rejected(RANGE);
        } else if (isTelephone) {
            requireNoPlaceholder(number);
            if (PhoneNumbers.isTooShort(number)) {
                throw new Rejected("too short for a subscriber, as a short code or an extension is" + OTHER_IDS);
            }
        }
        return number;
    }

    /** A floating-point number may have been rounded to somebody else's. */
    public static String text(@Nullable Object field) throws Rejected {
        return switch (field) {
            case null -> "";
            case String text -> text.strip();
            case CharSequence _, Long _, Integer _, Short _, Byte _, BigInteger _ ->
                field.toString().strip();
            case byte[] bytes -> new String(bytes, StandardCharsets.UTF_8).strip();
            case BigDecimal exact
            when exact.scale() >= 0 -> exact.stripTrailingZeros().toPlainString();
            default -> throw new Rejected("a number must be stored as a string or an integer");
        };
    }

    /** Names what a spreadsheet has done to a field, or else gives the other reason. */
    public static Rejected notDigits(String text, String otherwise) {
        if (Spelling.isError(text)) {
            return new Rejected("a spreadsheet's error stands in place of a number");
        }
        return new Rejected(
                FORMATTED.matcher(text).matches()
                        ? "the number has a point, an exponent or thousands separators, so it may have been rounded;"
                                + " save the column as text"
                        : otherwise);
    }

    private static void requireNoPlaceholder(long number) throws Rejected {
        if (PhoneNumbers.isPlaceholder(number)) {
            throw new Rejected(PLACEHOLDER);
        }
    }

    /** Returns -1 unless the text is digits after an optional plus sign, and at most {@link #TOO_MANY_DIGITS}. */
    public static long digits(String text) {
        int from = text.startsWith("+") ? 1 : 0;
        long number = from < text.length() ? 0 : -1;
        for (int i = from; i < text.length(); i++) {
            int digit = text.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = Math.min(10 * number + digit, TOO_MANY_DIGITS);
        }
        return number;
    }
}
