package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SiteCountries;
import dev.tercet.reading.SubscriberReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SubscriberReaderTest {
    @Test
    void aNumberIsTheSameHoweverItIsStored() throws Rejected {
        for (Object field : List.of(
                " 4791234567 ",
                "+4791234567",
                "+47 912 34 567",
                "4791234567.0",
                "4.791234567E9",
                "sip:+4791234567;npdi@ims.example;user=phone",
                "\"Kari\" <SIP:%2B4791234567@10.0.0.1:5060>;tag=7",
                "tel:912-34-567;phone-context=+47",
                4_791_234_567L,
                new BigDecimal("4791234567.00"),
                "+4791234567".getBytes(StandardCharsets.UTF_8))) {
            assertThat(reader().read(field)).isEqualTo(4_791_234_567L);
        }
        for (Object field :
                List.of("", "+", "+047912345678", "4791234567.5", "4.79E9", 4.79e9, "+4791234567 12", "4".repeat(30))) {
            assertThatThrownBy(() -> reader().read(field)).as("%s", field).isInstanceOf(Rejected.class);
        }
    }

    @Test
    void spacesDoNotDecideWhoseNumberItIs() throws Rejected {
        Map<String, Long> meant = Map.of(
                "+44 020 7946 0958",
                442079460958L,
                "+7 8 912 345 67 89",
                79123456789L,
                "+1 1 202 555 0123",
                12025550123L,
                "+36 06 20 123 4567",
                36201234567L,
                "+54 11 15 2345 6789",
                5491123456789L,
                "+39 02 3661 8300",
                390236618300L,
                "+7 812 123 45 67",
                78121234567L,
                "+47 47 91 23 45",
                4747912345L);
        for (var number : meant.entrySet()) {
            for (String left : List.of("^$", " ", "[+ ]")) {
                assertThat(reader().read(number.getKey().replaceAll(left, ""))).isEqualTo(number.getValue());
            }
        }
        for (String field : List.of("+474791234567", "+47091234567", "+4407700900123")) {
            assertThatThrownBy(() -> reader().read(field)).as(field).hasMessageContaining("not valid");
        }
    }

    @Test
    void anOldMobileNumberOfMexicoOrBrazilIsTodays() throws Rejected {
        for (SubscriberReader reader : List.of(reader(), reader("--region=NO"))) {
            assertThat(reader.read("+5215541230041")).isEqualTo(525_541_230_041L);
            assertThat(reader.read("+52 1 55 4123 0041")).isEqualTo(525_541_230_041L);
            assertThat(reader.read("551187654321")).isEqualTo(5_511_987_654_321L);
            assertThat(reader.read("+551123456789")).isEqualTo(551_123_456_789L);
        }
    }

    @Test
    void aNumberHasALengthOfItsCountry() throws Rejected {
        for (String field : List.of("22014791234567", "+47912345678", "47912345678", "346123456789", "1202555012")) {
            assertThatThrownBy(() -> reader("--international").read(field)).hasMessageContaining("for its country");
            assertThat(reader("--any-id").read(field)).isEqualTo(Long.parseLong(field));
        }
    }

    @Test
    void anAddressWithoutATelephoneNumberIsRejected() {
        for (String field : List.of(
                "sip:anonymous@anonymous.invalid",
                "sip:2001@pbx.example",
                "sip:242010000000001@ims.mnc001.mcc242.3gppnetwork.org",
                "<sip:+4791234567@a>, <tel:+4791234568>")) {
            assertThatThrownBy(() -> reader().read(field)).as(field).isInstanceOf(Rejected.class);
        }
        assertThatThrownBy(() -> reader("--any-id").read("sip:2001@pbx.example"))
                .isInstanceOf(Rejected.class);
    }

    @Test
    void twoZerosAreAPlusSignUnlessTheRegionReadsThemOtherwise() throws Rejected {
        for (String field : List.of("0034612345678", "00351912345678")) {
            assertThatThrownBy(() -> reader("--region=SG", "--national").read(field))
                    .hasMessageContaining("00 stands for +");
        }
        assertThat(reader("--region=US", "--national").read("004791234567")).isEqualTo(4_791_234_567L);
        assertThat(reader("--region=SG").read("001 47 912 34 567")).isEqualTo(4_791_234_567L);
        assertThat(reader("--region=AU").read("0011 47 923 45 678")).isEqualTo(4_792_345_678L);
    }

    @Test
    void aNumberIsReadAsItLooks() throws Rejected {
        for (String field : List.of(
                "202.555.0123",
                "202\u00a0555\u202f0123\u00a0",
                "=\"+12025550123\"",
                "'2025550123",
                "\u200e202\u2011555\u20110123")) {
            assertThat(reader("--region=US", "--national").read(field)).isEqualTo(12_025_550_123L);
        }
    }

    @Test
    void noQuestionIsAskedAboutASpellingThatIsNeverSaved() {
        assertThatThrownBy(() -> new SubscriberNumber().convert("+4402079460958"))
                .hasMessageContaining("give +442079460958");
        assertThat(new SubscriberNumber().convert("4402079460958")).isEqualTo(4402079460958L);
    }

    @Test
    void anAddressOrADateIsNoNumber() {
        for (String field : List.of("22.01.2027", "91.23.45.67")) {
            assertThatThrownBy(() -> reader("--region=NO").read(field)).hasMessageContaining("only digits");
        }
        for (String field : List.of("22-01-2027", "2027-01-22")) {
            assertThatThrownBy(() -> reader("--region=DK").read(field)).hasMessageContaining("like a date");
        }
    }

    @Test
    void aPlaceholderIsNoSubscriber() throws Rejected {
        for (String field : List.of(
                "+266696687", "+7378742833", "+17378742833", "+86282452253", "2562533", "9999999999", "2147483647")) {
            assertThatThrownBy(() -> reader().read(field)).hasMessageContainingAll("placeholder", "--any-id");
            assertThatThrownBy(() -> reader("--region=US", "--national").read(field))
                    .hasMessageContaining("placeholder");
            assertThat(reader("--any-id").read(field)).isEqualTo(Long.parseLong(field));
        }
    }

    @Test
    void norIsAShortCodeWithOrWithoutItsCountry() throws Rejected {
        for (String field : List.of("1", "112", "2001", "262966", "+47112", "+1262966", "+4488600", "+47116117")) {
            assertThatThrownBy(() -> reader("--international").read(field))
                    .hasMessageContainingAll("too short", "--any-id");
            assertThat(reader("--any-id").read(field)).isEqualTo(Long.parseLong(field));
        }
    }

    @Test
    void everyCountrysNumbersGoInAndSoDoTheReferenceTopologys() throws Rejected {
        PhoneNumberUtil library = PhoneNumberUtil.getInstance();
        List<String> fields = new ArrayList<>();
        for (String region : library.getSupportedRegions()) {
            for (PhoneNumberType type : library.getSupportedTypesForRegion(region)) {
                PhoneNumber number = library.getExampleNumberForType(region, type);
                if (number != null && number.getNationalNumber() >= 10_000) {
                    fields.add(library.format(number, PhoneNumberFormat.E164));
                }
            }
        }
        for (String prefix : List.of("47", "34", "12", "15", "65")) {
            List.of("000000001", "000500001", "199999999").forEach(rest -> fields.add(prefix + rest));
        }
        SubscriberReader reader = reader();
        for (String field : fields) {
            assertThat(reader.read(field)).isEqualTo(Long.parseLong(field));
        }
    }

    @Test
    void aLineHoldsTwoNumbersOrNothing() throws Rejected {
        List<Long> read = new ArrayList<>();
        for (String line : List.of("+4791234567, 4791234568\r", "", "# a, b", "4791234569\t+4791234560")) {
            reader().readLine(line, (first, second) -> read.addAll(List.of(first, second)));
        }
        for (String line : List.of("4791234567", "#31#4791234567,4791234568", "4791234567,4791234568,4791234569")) {
            assertThatThrownBy(() -> reader().readLine(line, (first, _) -> read.add(first)))
                    .isInstanceOf(Rejected.class);
        }
        assertThat(read).containsExactly(4_791_234_567L, 4_791_234_568L, 4_791_234_569L, 4_791_234_560L);
    }

    private static SubscriberReader reader(String... options) {
        return CommandLine.populateCommand(new NumberOptions(), options).reader(() -> SiteCountries.NONE);
    }
}
