package dev.tercet.reading;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.ValidationResult;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import com.google.i18n.phonenumbers.metadata.DefaultMetadataDependenciesProvider;
import dev.tercet.model.Numbers;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the numbers of one country look like. Digits before a number, after it or within it, as in +44 020 7946 0958,
 * would make a second subscriber of the same person. Only the few numbers that may have them go to the slow library. The
 * others need just the right length, since the library may not know the newest ranges.
 *
 * @param trunk what is dialled before a number only within the country; empty if there is no such prefix
 * @param lengths those that a number may have after the country's code
 * @param respelt matches the start of all that may have another spelling, after the country's code
 */
public record NumberingPlan(String code, String trunk, BitSet lengths, Pattern respelt) {
    private static final int MOST_CODE_DIGITS = 3;
    private static final int MOST_DIGITS = 15;

    /** Argentina and Brazil, whose mobile numbers have other spellings of a right length. */
    private static final Pattern RESPELT = Pattern.compile("54|55..[689].{7}$");

    /** Fewer may be a short code, which has its own reason. */
    private static final int LEAST_REPEATS = 6;

    private static final PhoneNumberUtil LIBRARY = PhoneNumberUtil.getInstance();
    private static final BitSet CODES = new BitSet();

    /** Each is loaded when it is first needed. */
    private static final AtomicReferenceArray<@Nullable NumberingPlan> BY_CODE = new AtomicReferenceArray<>(1_000);

    static {
        LIBRARY.getSupportedCallingCodes().forEach(CODES::set);
    }

    /** The one spelling under which an international number is saved. Fails for digits that are nobody's number. */
    public static long subscriber(long number) throws Rejected {
        String digits = Long.toString(number);
        NumberingPlan plan = planOf(digits);
        if (plan == null) {
            throw new Rejected("the number does not begin with a country's code");
        }
        return plan.subscriber(number, digits);
    }

    /** The same for any id. One that is no telephone number stays as it is. This is quick for nearly all digits. */
    public static long saved(long number) {
        String digits = Long.toString(number);
        NumberingPlan plan = planOf(digits);
        if (plan == null
                || !plan.respelt
                        .matcher(digits)
                        .region(plan.code.length(), digits.length())
                        .lookingAt()) {
            return number;
        }
        try {
            return plan.subscriber(number, digits);
        } catch (Rejected e) {
            return plan.byLength(digits).orElse(number);
        }
    }

    /** Whether these digits are also the start of somebody else's number. */
    public static boolean mayGoOn(long number) {
        return LongStream.iterate(10, scale -> scale <= Numbers.MAX / number, scale -> 10 * scale)
                .flatMap(scale -> LongStream.range(0, 10).map(digit -> number * scale + digit * (scale / 9)))
                .anyMatch(PhoneNumbers::isValid);
    }

    /** Whether one digit fills all after the country's code, as switches write a number that they do not have. */
    static boolean isOneDigit(long number) {
        // The last digits settle it for nearly all numbers.
        if (number % 1_000_000 % 111_111 != 0) {
            return false;
        }
        String digits = Long.toString(number);
        NumberingPlan plan = planOf(digits);
        return plan != null
                && !plan.isMadeUp(digits)
                && digits.length() - plan.code.length() >= LEAST_REPEATS
                && digits.chars().skip(plan.code.length()).distinct().count() == 1;
    }

    private static @Nullable NumberingPlan planOf(String digits) {
        int code = 0;
        for (int at = 0; at < Math.min(MOST_CODE_DIGITS, digits.length() - 1); at++) {
            code = 10 * code + digits.charAt(at) - '0';
            if (code > 0 && CODES.get(code)) {
                return of(code);
            }
        }
        return null;
    }

    static NumberingPlan of(int code) {
        NumberingPlan plan = BY_CODE.get(code);
        if (plan == null) {
            plan = load(code);
            BY_CODE.set(code, plan);
        }
        return plan;
    }

    private long subscriber(long number, String digits) throws Rejected {
        int length = digits.length() - code.length();
        String prefix = prefixWithin(digits);
        boolean fits = lengths.get(length) || isMadeUp(digits);
        if (fits
                && prefix.isEmpty()
                && !(code.charAt(0) == '5' && RESPELT.matcher(digits).lookingAt())) {
            return number;
        }
        Optional<Long> valid = PhoneNumbers.validReading(number);
        if (valid.isPresent()) {
            return valid.get();
        } else if (!prefix.isEmpty()
                && (((prefix.equals(code) || prefix.equals("0") && prefix.equals(trunk))
                                && lengths.get(length - prefix.length()))
                        || PhoneNumbers.isValid(
                                Long.parseLong(code + digits.substring(code.length() + prefix.length()))))) {
            throw new Rejected(
                    "the number is not valid, and seems to have a 0 or its country code again after that code");
        } else if (!fits) {
            throw new Rejected(
                    length >= lengths.length()
                            ? "the number is too long for its country, so it may have a route's prefix or an extension"
                            : "the number has too few digits for its country, so it may be cut off or lack its country code");
        }
        return number;
    }

    /** Python knows lengths but not ranges, so it also respells numbers that the library takes for invalid. */
    private Optional<Long> byLength(String digits) {
        String prefix = code.equals(Integer.toString(PhoneNumbers.MEXICO)) ? "1" : trunk;
        String rest = digits.substring(Math.min(digits.length(), code.length() + prefix.length()));
        return !prefix.isEmpty()
                        && digits.startsWith(code + prefix)
                        && lengths.get(rest.length())
                        && !rest.startsWith("0")
                ? Optional.of(Long.parseLong(code + rest))
                : Optional.empty();
    }

    /**
     * The reference topology gives Norway and Singapore nine digits. Those that begin with 0 or 1 cannot be a real
     * subscriber's with a digit too many.
     */
    private boolean isMadeUp(String digits) {
        return digits.length() == 11 && (code.equals("47") || code.equals("65")) && digits.charAt(2) <= '1';
    }

    /** The trunk prefix, a 0 or the code again, if one of them follows the code. */
    private String prefixWithin(String digits) {
        int at = code.length();
        String prefix = !trunk.isEmpty() && digits.startsWith(trunk, at)
                ? trunk
                : digits.charAt(at) == '0' ? "0" : digits.startsWith(code, at) ? code : "";
        // No number goes on with a 0 after such a prefix, but ids that are padded with zeros do.
        return digits.startsWith("0", at + prefix.length()) ? "" : prefix;
    }

    private static NumberingPlan load(int code) {
        BitSet lengths = new BitSet();
        PhoneNumber number = new PhoneNumber().setCountryCode(code);
        for (int length = 1; length < MOST_DIGITS; length++) {
            number.setNationalNumber(Long.parseLong("2".repeat(length)));
            lengths.set(length, LIBRARY.isPossibleNumberWithReason(number) == ValidationResult.IS_POSSIBLE);
        }
        String region = LIBRARY.getRegionCodeForCountryCode(code);
        String trunk =
                LIBRARY.getSupportedRegions().contains(region) ? LIBRARY.getNddPrefixForRegion(region, true) : null;
        String dialled = LIBRARY.getSupportedRegions().contains(region)
                ? DefaultMetadataDependenciesProvider.getInstance()
                        .getPhoneNumberMetadataSource()
                        .getMetadataForRegion(region)
                        .getNationalPrefixForParsing()
                : "";
        String respelt = switch (code) {
            case PhoneNumbers.MEXICO -> "1";
            case PhoneNumbers.BRAZIL -> dialled + "|..[689].{7}$";
            default -> dialled.isEmpty() ? "(?!)" : dialled;
        };
        return new NumberingPlan(
                Integer.toString(code), Objects.toString(trunk, ""), lengths, Pattern.compile(respelt));
    }
}
