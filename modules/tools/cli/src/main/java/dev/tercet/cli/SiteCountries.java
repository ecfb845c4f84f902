package dev.tercet.cli;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import java.util.List;
import java.util.Objects;

/**
 * The countries whose subscribers are at home at the ingesting site. Its switches may write their numbers without the
 * country code, and such digits can be somebody else's international number.
 */
record SiteCountries(List<Integer> codes) {
    /** For numbers that are known to be international. */
    static final SiteCountries NONE = new SiteCountries(List.of());

    /** Of the site to which the client sends its batches. */
    static SiteCountries of(TercetClient client) {
        Status status = client.status();
        String name = client.nodes().getFirst().site() == null
                ? status.site()
                : client.nodes().getFirst().site();
        List<String> prefixes = Objects.requireNonNullElse(status.sites(), List.<Status.Site>of()).stream()
                .filter(site -> site.name().equals(name))
                .flatMap(site -> site.regions().stream())
                .flatMap(region -> region.prefixes().stream())
                .toList();
        return new SiteCountries(PhoneNumberUtil.getInstance().getSupportedCallingCodes().stream()
                .filter(code -> prefixes.stream().anyMatch(prefix -> prefix.startsWith(code.toString())))
                .toList());
    }

    /** @param digits a number that has no plus sign */
    void requireNotNational(String digits) throws Rejected {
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
