package dev.tercet.api;

import static org.assertj.core.api.Assertions.assertThat;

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
        assertThat(SPELLINGS.occurIn(Spellings.skeletonOf(note))).isTrue();
        assertThat(Spellings.numbersIn(Spellings.skeletonOf(note), List.of(4_790_000_001L)))
                .contains(NUMBER);
    }

    @Test
    void leavesOtherNumbersAlone() {
        String others = "4791234568, 14791234567, 3491234567, 912 or 34567";
        assertThat(SPELLINGS.redact(others)).isEqualTo(others);
        assertThat(SPELLINGS.redact("4791234566 4791234567 4791234568")).isEqualTo("4791234566 [erased] 4791234568");
    }
}
