package dev.tercet.reading;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class SpellingsTest {
    @ParameterizedTest
    @CsvFileSource(resources = "/spellings.tsv", delimiter = '\t')
    void aRecordsNumberIsSavedAsTheTableSays(String written, String saved) {
        assertThat(read(written)).isEqualTo(saved);
        if (written.matches("\\+\\d+")) {
            assertThat(read(written.substring(1))).isEqualTo(saved);
        }
    }

    /** Only a quick test decides which digits go to the library, and it must pass over none that have another spelling. */
    @Test
    void anyDigitsAreRespeltAsARecordsWouldBe() {
        SplittableRandom random = new SplittableRandom(1);
        int respelt = 0;
        for (int i = 0; i < 200_000; i++) {
            long least = Math.powExact(10L, random.nextInt(8, 15));
            long number = random.nextLong(least, 10 * least);
            String saved = read("+" + number);
            if (!saved.equals("refused")) {
                assertThat(NumberingPlan.saved(number)).as("%d", number).isEqualTo(Long.parseLong(saved));
                respelt += NumberingPlan.saved(number) == number ? 0 : 1;
            }
        }
        assertThat(respelt).isGreaterThan(500);
    }

    @Test
    void soAreThoseOfUnknownRangesThatOnlyPythonTakes() {
        assertThat(NumberingPlan.saved(5_215_432_475_495L)).isEqualTo(525_432_475_495L);
        assertThat(NumberingPlan.saved(440_284_840_099L)).isEqualTo(44_284_840_099L);
    }

    private static String read(String written) {
        try {
            return Long.toString(
                    SubscriberReader.international(SiteCountries.NONE).read(written));
        } catch (Rejected e) {
            return "refused";
        }
    }
}
