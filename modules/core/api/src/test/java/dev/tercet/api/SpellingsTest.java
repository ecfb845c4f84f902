package dev.tercet.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpellingsTest {
    private static final long NUMBER = 4_791_234_567L;
    private static final Spellings SPELLINGS = new Spellings(List.of(NUMBER));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "+47 912 34 567",
                "4791234567",
                "91234567",
                "912 34 567",
                "47\u00a0912\u00a034\u00a0567",
                "+47/912/34/567",
                "+47 - 91 23 45 67",
                "+47 (0)91234567",
                "011 4791234567",
                "0114791234567",
                "004791234567",
                "47\u2011912\u201134\u2011567",
                "091234567",
                "\uff191234567"
            })
    void findsANumberAsPeopleWriteIt(String spelling) {
        String note = "Rang " + spelling + ", 3 times";
        assertThat(SPELLINGS.redact(note)).isEqualTo("Rang [erased], 3 times");
        assertThat(SPELLINGS.mayOccurIn(Spellings.skeletonOf(note))).isTrue();
        assertThat(Spellings.numbersIn(Spellings.skeletonOf(note), List.of(4_790_000_001L)))
                .contains(NUMBER);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "+45 91234567",
                "0045 912 34 567",
                "011 45 91234567",
                "(+45) 91 23 45 67",
                "+44 (0)91234567",
                "+34 66 1234567",
                "+47 22 91234567",
                "+1 479 123 4567",
                "+1 (479) 123-4567",
                "+91234567",
                "EUR 1,234,567"
            })
    void leavesANumberThatOnlyEndsInTheSameDigits(String other) {
        assertThat(SPELLINGS.redact("Paid to " + other + ".")).isEqualTo("Paid to " + other + ".");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"+45 12345678 ", "+45 123, ", "+45 123\n", "At 10:00 ", "At 10:00 12 ", "EUR 5 000 ", "+45 or "})
    void findsANumberThatFollowsAnother(String before) {
        assertThat(SPELLINGS.redact(before + "91234567")).isEqualTo(before + "[erased]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Called 90 00 12 34 / 91 23 45 67",
                "Called 90 00 12 34 91 23 45 67",
                "Called +45 123 / 91 23 45 67",
                "Case 0042 - 4791234567",
                "14:05 UTC+1 4791234567",
                "Score +12 (4791234567)",
                "Seen at 0015 4791234567",
                "Ref 2027-0031 91234567",
                "Ticket INC-00123 (4791234567)"
            })
    void findsANumberAfterWhatOnlyLooksLikeACountryCode(String note) {
        assertThat(SPELLINGS.redact(note)).contains("[erased]").doesNotContain("67");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Tel:", "Tel.", "Caller ID \"", "phone=", "Rang +4790001234,", "["})
    void leavesAForeignNumberThatFollowsPunctuation(String before) {
        assertThat(SPELLINGS.redact(before + "+46 91234567")).isEqualTo(before + "+46 91234567");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Tel:00", "Tel.00", "Tel00", "phone=011 ", "ID \"00", "[00", "Tel+", "MOBILE+"})
    void tellsAForeignNumberFromTheErasedOneDirectlyAfterALabel(String before) {
        assertThat(SPELLINGS.redact(before + "46 91234567")).isEqualTo(before + "46 91234567");
        assertThat(SPELLINGS.redact(before + "47 91234567"))
                .contains("[erased]")
                .doesNotContain("67");
    }

    @Test
    void findsANumberWhoseOwnCountryCodeIsWrittenTwice() {
        assertThat(SPELLINGS.redact("+47 4791234567")).isEqualTo("+47 [erased]");
    }

    /** A list of all their runs took 400 MB. */
    @Test
    void searchesTheMostDigitsThatAPageOfNotesCanHoldInLittleMemory() {
        String page = "1 2 3 4 5 6 7 8 9 0 ".repeat(32_000);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThat(new Spellings(List.of(123L)).mayOccurIn(page)).isTrue();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200L << 20);
    }

    @Test
    void leavesOtherNumbersAlone() {
        String others = "4791234568, 14791234567, 3491234567, 912 or 34567";
        assertThat(SPELLINGS.redact(others)).isEqualTo(others);
        assertThat(SPELLINGS.redact("4791234566 4791234567 4791234568")).isEqualTo("4791234566 [erased] 4791234568");
    }
}
