package dev.tercet.reading;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonemetadata.PhoneNumberDesc;
import com.google.i18n.phonenumbers.metadata.DefaultMetadataDependenciesProvider;
import com.google.i18n.phonenumbers.metadata.source.MetadataSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PythonNumbersTest {
    /** After an upgrade of libphonenumber, copy the expected text into the client. */
    @Test
    void thePythonClientHasTheCommandsNumberingPlans() throws IOException {
        assertThat(table("_PLAN_TABLE"))
                .isEqualToNormalizingWhitespace(PhoneNumberUtil.getInstance().getSupportedCallingCodes().stream()
                        .sorted()
                        .map(NumberingPlan::of)
                        .map(plan -> plan.code() + ":" + plan.trunk() + ":"
                                + plan.lengths().stream()
                                        .mapToObj(Integer::toHexString)
                                        .collect(Collectors.joining()))
                        .collect(Collectors.joining(" ")));
    }

    @Test
    void thePythonClientHasTheRangesThatMayLookLikeAStrayPrefix() throws IOException {
        assertThat(table("_RANGE_TABLE"))
                .isEqualToIgnoringWhitespace(PhoneNumberUtil.getInstance().getSupportedCallingCodes().stream()
                        .sorted()
                        .flatMap(code -> Stream.of(code.toString(), "0")
                                .flatMap(prefix -> rangesThatBegin(code, prefix))
                                .map(range -> code + "=" + range))
                        .collect(Collectors.joining(";")));
    }

    /** Those with numbers that begin with a 0 or the country's code, and would have a right length without that. */
    private static Stream<String> rangesThatBegin(int code, String prefix) {
        NumberingPlan plan = NumberingPlan.of(code);
        int digits = prefix.length();
        MetadataSource source =
                DefaultMetadataDependenciesProvider.getInstance().getPhoneNumberMetadataSource();
        return PhoneNumberUtil.getInstance().getRegionCodesForCountryCode(code).stream()
                .map(region -> region.equals(PhoneNumberUtil.REGION_CODE_FOR_NON_GEO_ENTITY)
                        ? source.getMetadataForNonGeographicalRegion(code)
                        : source.getMetadataForRegion(region))
                .flatMap(country -> {
                    PhoneNumberDesc general = country.getGeneralDesc();
                    String ranges = Stream.of(
                                    country.getFixedLine(),
                                    country.getMobile(),
                                    country.getTollFree(),
                                    country.getPremiumRate(),
                                    country.getSharedCost(),
                                    country.getPersonalNumber(),
                                    country.getVoip(),
                                    country.getPager(),
                                    country.getUan(),
                                    country.getVoicemail())
                            .filter(range -> (range.getPossibleLengthCount() > 0 ? range : general)
                                    .getPossibleLengthList().stream()
                                            .anyMatch(length -> length > digits
                                                    && plan.lengths().get(length - digits)))
                            .map(PhoneNumberDesc::getNationalNumberPattern)
                            .filter(pattern -> mayBeginWith(pattern, prefix))
                            .distinct()
                            .collect(Collectors.joining("|"));
                    return ranges.isEmpty()
                            ? Stream.empty()
                            : Stream.of(general.getNationalNumberPattern() + "=" + ranges);
                });
    }

    @SuppressWarnings("JdkObsolete") // Only hitEnd says whether more digits could make a match.
    private static boolean mayBeginWith(String pattern, String digits) {
        Matcher matcher = Pattern.compile(pattern).matcher(digits);
        return matcher.matches() || matcher.hitEnd();
    }

    private static String table(String name) throws IOException {
        return Files.readString(Path.of("../../../clients/python/tercet.py"))
                .split(name + " = r?\"\"\"")[1]
                .split("\"\"\"")[0];
    }
}
