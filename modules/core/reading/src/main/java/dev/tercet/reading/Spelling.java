package dev.tercet.reading;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes off what programs write around a number, where that leaves no doubt about any of its digits. */
public final class Spelling {
    private static final Pattern UNSEEN = Pattern.compile("\\p{Cf}");
    private static final Pattern SPACE = Pattern.compile("\\p{Zs}");
    private static final Pattern HYPHEN = Pattern.compile("\\p{Pd}");
    private static final Pattern GUARDED = Pattern.compile("^=\"(.*)\"$|^'([^']*)'?$");

    /** A double holds any 15 digits. Three zeros after the point may be thousands. */
    private static final Pattern FLOAT = Pattern.compile("(0|[1-9][0-9]{0,14})\\.(0{1,2}|0{4,})");

    private static final Pattern EXPONENT = Pattern.compile("[0-9]\\.[0-9]{1,20}[eE]\\+?(0?[0-9]|1[0-4])");

    /** R writes a round id so. A larger one, or one with a capital E, is what rounding leaves of a telephone number. */
    private static final Pattern ROUND_ID = Pattern.compile("[1-9]e\\+0[5-8]|[1-9]\\.[1-9]e\\+0[78]");

    /** The addresses of RFC 3261 and RFC 3966, and of WhatsApp, also with a name before them. */
    private static final Pattern ADDRESS = Pattern.compile("(?i)(?:[^<>]*<)?(?:sips?|tel|whatsapp):"
            + "(?<plus>\\+|%2B)?(?<number>[0-9(][0-9().-]*)(?:;[^@<>,\\s]*)?(?:@[^@<>,\\s]+)?(?:>(?:;[^<>,]*)?)?");

    private static final Pattern COUNTRY_OF_ADDRESS = Pattern.compile("(?i);phone-context=(?:\\+|%2B)([0-9().-]+)");

    private static final Pattern SPREADSHEET_ERROR =
            Pattern.compile("#(N/A|NV|[\\p{Lu}/0_¡¿]+[!?]|#+\\s*[,;\t]\\s*\\d)");

    private Spelling() {}

    /** Whether the text begins as a spreadsheet's cell does when its formula has failed. */
    public static boolean isError(String text) {
        return SPREADSHEET_ERROR.matcher(text).lookingAt();
    }

    /**
     * A number as it looks: without a spreadsheet's guard against rounding, unseen marks, or unusual spaces and hyphens,
     * and as an integer if it was written as a float.
     */
    public static String plain(String text) {
        if (FLOAT.matcher(text).matches()) {
            return text.substring(0, text.indexOf('.'));
        } else if (EXPONENT.matcher(text).matches() || ROUND_ID.matcher(text).matches()) {
            BigDecimal value = new BigDecimal(text);
            boolean hasEveryDigit = value.scale() >= 0 || ROUND_ID.matcher(text).matches();
            return hasEveryDigit ? value.stripTrailingZeros().toPlainString() : text;
        }
        String spaced = SPACE.matcher(UNSEEN.matcher(text).replaceAll("")).replaceAll(" ");
        return GUARDED.matcher(HYPHEN.matcher(spaced).replaceAll("-").strip())
                .replaceFirst("$1$2")
                .strip();
    }

    /** The telephone number in an address such as {@code sip:+4791234567@example.net}. Other text stays as it is. */
    public static String withoutAddress(String text) {
        if (text.indexOf(':') < 0) {
            return text;
        }
        Matcher address = ADDRESS.matcher(text);
        if (!address.matches()) {
            return text;
        } else if (address.group("plus") != null) {
            return "+" + address.group("number");
        }
        Matcher country = COUNTRY_OF_ADDRESS.matcher(text);
        return (country.find() ? "+" + country.group(1) : "") + address.group("number");
    }
}
