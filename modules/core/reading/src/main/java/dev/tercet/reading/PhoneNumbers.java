package dev.tercet.reading;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Rewrites numbers as they are written in one region into international form, and refuses to guess. */
public final class PhoneNumbers {
    /**
     * libphonenumber would also read letters as keypad digits, drop extensions, and take the point in 47912345.0 for
     * punctuation. Each of those can give somebody else's number.
     */
    private static final Pattern PLAINLY_WRITTEN = Pattern.compile("\\(?\\+?[0-9][0-9 ()-]*");

    /** Without a plus sign, points part groups only as in North America and France. Others may be a date, an address or a sum. */
    private static final Pattern WITH_POINTS = Pattern.compile(
            "\\+[0-9][0-9 ()-]*(\\.[0-9][0-9 -]*){2,7}|(1\\.)?[0-9]{3}\\.[0-9]{3}\\.[0-9]{4}|0[0-9](\\.[0-9]{2}){4}");

    /** Its eight digits are a valid number in several countries, none of which groups them so. */
    private static final Pattern DATE =
            Pattern.compile("[0-3][0-9]-[0-3][0-9]-20[0-9]{2}|20[0-9]{2}-[01][0-9]-[0-3][0-9]");

    static final int MEXICO = 52;
    static final int BRAZIL = 55;
    private static final Pattern OLD_MEXICAN = Pattern.compile("^1([0-9]{10})$");
    private static final Pattern OLD_BRAZILIAN = Pattern.compile("^([1-9]{2})([689][0-9]{7})$");

    /** The library's name for no region. */
    private static final String NOWHERE = "ZZ";

    /** Reads only numbers that have their plus sign. */
    private static final PhoneNumbers INTERNATIONAL = new PhoneNumbers(NOWHERE, true);

    /** Short codes have up to eight digits with their country code. Only a few small places have such subscribers. */
    private static final long NINE_DIGITS = 100_000_000;

    private static final long SEVEN_DIGITS = 1_000_000;
    private static final long[] PLACEHOLDERS = placeholders();

    private final PhoneNumberUtil library = PhoneNumberUtil.getInstance();
    private final String region;
    private final boolean onlyNational;

    /** @param onlyNational the user vouches that every foreign number has a plus sign or an international prefix */
    public PhoneNumbers(String region, boolean onlyNational) {
        this.region = region.toUpperCase(Locale.ROOT);
        this.onlyNational = onlyNational;
        if (!region.equals(NOWHERE) && !library.getSupportedRegions().contains(this.region)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, region + " is not a region: give a country's two letters, such as NO or GB");
        }
    }

    /** Whether switches and databases write this where they have no number. */
    static boolean isPlaceholder(long number) {
        return Arrays.binarySearch(PLACEHOLDERS, number) >= 0;
    }

    /** @param number with its country code */
    static boolean isTooShort(long number) {
        return number < SEVEN_DIGITS
                || number < NINE_DIGITS && validReading(number).isEmpty();
    }

    /** The valid number that these digits reach after a plus sign. */
    static Optional<Long> validReading(long number) {
        return INTERNATIONAL
                .parse("+" + number)
                .filter(INTERNATIONAL.library::isValidNumber)
                .map(valid -> Long.parseLong(INTERNATIONAL.digits(valid)));
    }

    public static boolean isValid(long number) {
        return validReading(number).equals(Optional.of(number));
    }

    /** Returns the country code and the national number, as digits alone. */
    public String normalise(String text) throws Rejected {
        requirePlainlyWritten(text);
        Optional<PhoneNumber> asDialled = parse(text);
        Optional<PhoneNumber> afterZeros = afterTwoZeros(text);
        if (afterZeros.isPresent()) {
            if (asDialled.filter(library::isValidNumber).isPresent() && !asDialled.equals(afterZeros)) {
                throw new Rejected("it is one number as dialled in " + region
                        + ", and another if 00 stands for +; write it with a +");
            }
            return digits(afterZeros.get());
        }
        // Call records often give international numbers without the plus sign.
        Optional<PhoneNumber> withPlus = onlyNational || text.contains("+") || text.startsWith("(")
                ? Optional.empty()
                : parse("+" + text).filter(library::isValidNumber);
        if (withPlus.isEmpty()) {
            return digits(asDialled
                    .filter(library::isValidNumber)
                    .orElseThrow(() -> new Rejected(
                            region.equals(NOWHERE)
                                    ? "not a valid international number"
                                    : "not a valid number when dialled in " + region)));
        }
        // The right length is enough to raise a doubt, because the library may not know the newest number ranges.
        if (asDialled.filter(library::isPossibleNumber).isPresent() && !asDialled.equals(withPlus)) {
            throw new Rejected(
                    "may be a number in " + region + ", or an international one without its + (see --national)");
        }
        return digits(withPlus.get());
    }

    /** Those of any script, as 0 to 9. */
    public static String digitsIn(String text) {
        return PhoneNumberUtil.normalizeDigitsOnly(text);
    }

    /** A number that has its plus sign, without what parts its groups. */
    public static String ungrouped(String text) throws Rejected {
        requirePlainlyWritten(text);
        String digits = "+" + PhoneNumberUtil.normalizeDigitsOnly(text);
        if (!text.contains("(0)")) {
            return digits;
        }
        // The zero in brackets is dialled only at home, except in a few countries such as Italy.
        return INTERNATIONAL
                        .parse(digits)
                        .filter(INTERNATIONAL.library::isValidNumber)
                        .isPresent()
                ? digits
                : "+" + PhoneNumberUtil.normalizeDigitsOnly(text.replace("(0)", ""));
    }

    private static void requirePlainlyWritten(String text) throws Rejected {
        if (!PLAINLY_WRITTEN.matcher(text).matches()
                && !WITH_POINTS.matcher(text).matches()) {
            throw new Rejected("a number has only digits, a leading +, spaces, hyphens and brackets");
        } else if (DATE.matcher(text).matches()) {
            throw new Rejected("this looks like a date, and not like a telephone number");
        }
    }

    /** Records have 00 for a plus sign also where a longer prefix is dialled. No country's code begins with 11, as in 0011. */
    private Optional<PhoneNumber> afterTwoZeros(String text) {
        String digits = PhoneNumberUtil.normalizeDigitsOnly(text);
        return text.contains("+") || !digits.startsWith("00") || digits.startsWith("0011")
                ? Optional.empty()
                : parse("+" + digits.substring(2)).filter(library::isValidNumber);
    }

    private static long[] placeholders() {
        // Counting along the keys, ten zeros or nines in North America, and a number that overflowed 32 bits.
        LongStream.Builder all = LongStream.builder();
        LongStream.of(
                        123_456_789,
                        1_234_567_890,
                        11_234_567_890L,
                        10_000_000_000L,
                        19_999_999_999L,
                        Integer.MAX_VALUE,
                        0xFFFF_FFFFL)
                .forEach(all);
        for (String word :
                List.of("ANONYMOUS", "RESTRICTED", "BLOCKED", "UNKNOWN", "UNAVAILABLE", "PRIVATE", "WITHHELD")) {
            String keys = PhoneNumberUtil.convertAlphaCharactersInNumber(word);
            all.add(Long.parseLong(keys)).add(Long.parseLong("1" + keys));
        }
        for (long ones = 1_111_111; ones <= Numbers.MAX; ones = 10 * ones + 1) {
            for (int digit = 1; digit <= 9; digit++) {
                all.add(digit * ones);
            }
        }
        return all.build().sorted().toArray();
    }

    private Optional<PhoneNumber> parse(String text) {
        try {
            return Optional.of(asSpeltToday(library.parse(text, region)));
        } catch (NumberParseException e) {
            return Optional.empty();
        }
    }

    /** Mexico has dropped a 1 from its mobile numbers, and Brazil has added a 9. Many records still have the old forms. */
    private static PhoneNumber asSpeltToday(PhoneNumber number) {
        String national = Long.toString(number.getNationalNumber());
        return number.setNationalNumber(Long.parseLong(
                switch (number.getCountryCode()) {
                    case MEXICO -> OLD_MEXICAN.matcher(national).replaceFirst("$1");
                    case BRAZIL -> OLD_BRAZILIAN.matcher(national).replaceFirst("$1\\9$2");
                    default -> national;
                }));
    }

    private String digits(PhoneNumber number) {
        return library.format(number, PhoneNumberFormat.E164).substring(1);
    }
}
