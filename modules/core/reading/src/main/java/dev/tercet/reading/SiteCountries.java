package dev.tercet.reading;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import dev.tercet.api.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The countries of the region that was founded at the ingesting site, and of those that are at home there now. Its
 * switches may write their numbers without the country code, and such digits can be somebody else's international number.
 *
 * @param isKnown false for a site that was founded without a region, whose switches may be in any country
 */
public record SiteCountries(List<Integer> codes, boolean isKnown) {
    /** For numbers that are known to be international. */
    public static final SiteCountries NONE = new SiteCountries(List.of());

    public SiteCountries(List<Integer> codes) {
        this(codes, true);
    }

    /** A site's switches stay where they are when its region moves to another site. */
    public static SiteCountries of(@Nullable String name, List<Status.Site> sites) {
        List<String> prefixes = sites.stream()
                .flatMap(site -> site.regions().stream()
                        .filter(region ->
                                site.name().equals(name) || region.name().equals(name)))
                .flatMap(region -> region.prefixes().stream())
                .toList();
        boolean wasFoundedWithRegion = sites.stream()
                .flatMap(site -> site.regions().stream())
                .anyMatch(region ->
                        region.name().equals(name) && !region.prefixes().isEmpty());
        return new SiteCountries(
                PhoneNumberUtil.getInstance().getSupportedCallingCodes().stream()
                        .filter(code -> prefixes.stream().anyMatch(prefix -> prefix.startsWith(code.toString())))
                        .toList(),
                sites.isEmpty() || wasFoundedWithRegion);
    }

    /** @param digits a number that has no plus sign */
    public void requireNotNational(String digits) throws Rejected {
        if (!isKnown && !digits.startsWith("0")) {
            throw new Rejected(
                    "without its +, this may be a national number, and this site has no region of its own to tell by;"
                            + " say how to read it with --region or --international");
        }
        if (codes.isEmpty() || digits.startsWith("0") || digits.length() > 15) {
            return;
        }
        PhoneNumberUtil library = PhoneNumberUtil.getInstance();
        for (int code : codes) {
            PhoneNumber national = new PhoneNumber().setCountryCode(code).setNationalNumber(Long.parseLong(digits));
            // The first test is far cheaper, and settles it for nearly every international number.
            if (library.isPossibleNumber(national) && library.isValidNumber(national)) {
                throw new Rejected("without its +, this may be a national number of this site's country (+" + code
                        + "); say how to read it with --region or --international");
            }
        }
    }
}
