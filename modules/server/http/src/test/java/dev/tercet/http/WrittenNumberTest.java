package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrittenNumberTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "4791234567",
                " +47 912 34 567\r\n",
                "+47 (0)912 34 567",
                "0047 (0) 912 34 567",
                "(+47) 912.34.567",
                "+47\u2013912\u201134\u2212567",
                "\u202a+47\u00a0912\u202f34\u200e567\u202c",
                "\ufeff\"+47 912/34567\",",
                "tel:+47-912-34-567",
                "＋４７９１２３４５６７",
                "+٤٧٩١٢٣٤٥٦٧"
            })
    void readsANumberAsItIsPasted(String text) {
        assertThat(WrittenNumber.read(text)).isEqualTo(new WrittenNumber(4_791_234_567L, true, true, null));
    }

    @Test
    void dropsATrunkZeroOnlyWhereTheCountryDoes() {
        assertThat(WrittenNumber.read("+44 020 7946 0958").subscriber()).isEqualTo(442_079_460_958L);
        assertThat(WrittenNumber.read("+39 (0)2 1234 5678").subscriber()).isEqualTo(390_212_345_678L);
        assertThat(WrittenNumber.read("+4402079460958"))
                .isEqualTo(new WrittenNumber(442_079_460_958L, true, true, 4_402_079_460_958L));
    }

    @Test
    void saysWhenTheCountryCodeMayBeMissing() {
        assertThat(WrittenNumber.read("22 33 44 55")).isEqualTo(new WrittenNumber(22_334_455, false, false, null));
        assertThat(WrittenNumber.read("22334455").international()).isFalse();
        // An American would write this, and it is also a Norwegian number with its country code.
        assertThat(WrittenNumber.read("(479) 123-4567"))
                .isEqualTo(new WrittenNumber(4_791_234_567L, true, false, null));
    }

    @Test
    void keepsAnIdThatIsNoTelephoneNumber() {
        assertThat(WrittenNumber.read("+47 000 000 000"))
                .isEqualTo(new WrittenNumber(47_000_000_000L, false, true, null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "()",
                "020 7946 0958",
                "+1 800 FLOWERS",
                "+47 912 34 567 ext. 2",
                "+47 912 34 567²",
                "4.79123E+09",
                "4791234567.0",
                "4791234567, 34",
                "+47 912 34 567 / +47 912 34 568",
                "4791234567 4791234568"
            })
    void refusesWhatCouldBecomeSomebodyElsesNumber(String text) {
        assertThatThrownBy(() -> WrittenNumber.read(text)).hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
    }

    @ParameterizedTest
    @CsvFileSource(files = "../../core/reading/src/test/resources/spellings.tsv", delimiter = '\t')
    void aListGetsTheSubscriberThatARecordWould(String written, String saved) {
        if (saved.equals("refused") || written.matches("(sip|whatsapp):.*")) {
            assertThatThrownBy(() -> WrittenNumber.readWithoutDoubt(written))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
        } else {
            assertThat(WrittenNumber.readWithoutDoubt(written)).hasToString(saved);
        }
    }
}
