package dev.tercet.cli;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds what is only dialled within a country in a number that has that country's code, as in +44 020 7946 0958. Left in,
 * it would make a second subscriber of the same person. Only the few numbers that may have it go to the slow library.
 */
final class TrunkPrefixes {
    /** Its mobile numbers are dialled with 15 after the area code. */
    private static final int ARGENTINA = 54;

    private static final int CODE_DIGITS = 3;

    /** @param trunk empty if it has none */
    private record Country(String code, String trunk) {}

    private static final @Nullable Country[] BY_CODE = countries();

    private TrunkPrefixes() {}

    static boolean isCountryCode(int code) {
        return BY_CODE[code] != null;
    }

    /** Any other number stays as it is, even an invalid one, since the library may not know the newest ranges. */
    static long drop(long number) throws Rejected {
        String digits = Long.toString(number);
        for (int at = 1; at <= CODE_DIGITS && at < digits.length(); at++) {
            int code = Integer.parseInt(digits, 0, at, 10);
            Country country = BY_CODE[code];
            if (country != null) {
                boolean hasTrunk = !country.trunk.isEmpty() && digits.startsWith(country.trunk, at);
                String extra = hasTrunk
                        ? country.trunk
                        : digits.charAt(at) == '0' ? "0" : digits.startsWith(country.code, at) ? country.code : "";
                // No number goes on with a 0 after such a prefix, but ids that are padded with zeros do.
                return (extra.isEmpty() && code != ARGENTINA) || digits.startsWith("0", at + extra.length())
                        ? number
                        : choose(
                                number,
                                country.code + digits.substring(at + extra.length()),
                                hasTrunk && extra.equals("0"));
            }
        }
        return number;
    }

    private static long choose(long number, String withoutExtra, boolean isTrunkZero) throws Rejected {
        long shorter = Long.parseLong(withoutExtra);
        var dialled = PhoneNumbers.validReading(number);
        if (dialled.isPresent()) {
            return dialled.get();
        } else if (PhoneNumbers.isValid(shorter)
                || (isTrunkZero && PhoneNumbers.hasRightLength(shorter) && PhoneNumbers.isTooLong(number))) {
            throw new Rejected(
                    "the number is not valid, and seems to have a 0 or its country code again after that code");
        }
        return number;
    }

    private static @Nullable Country[] countries() {
        PhoneNumberUtil library = PhoneNumberUtil.getInstance();
        @Nullable Country[] countries = new Country[1_000];
        for (int code : library.getSupportedCallingCodes()) {
            String region = library.getRegionCodeForCountryCode(code);
            if (library.getSupportedRegions().contains(region)) {
                countries[code] = new Country(
                        Integer.toString(code), Objects.toString(library.getNddPrefixForRegion(region, true), ""));
            }
        }
        return countries;
    }
}
