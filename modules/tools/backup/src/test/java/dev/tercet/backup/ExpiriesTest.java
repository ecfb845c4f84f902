package dev.tercet.backup;

import static dev.tercet.backup.AgeCode.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy.Era;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of the edges from 1 to 2, 3, 4 and 5, the second is still there, and the third was erased during the backup. */
class ExpiriesTest {
    private static final long WATERMARK = 1_000_000;

    @TempDir
    Path folder;

    @Test
    void onlyAnEdgeThatIsGoneAndWasNotErasedCountsAsOlder() {
        assertThat(lastSeen(new Era(30, 1, 0, null), new Era(200, 500, 1, null), new Era(200, 1_005, 2, null)))
                .containsExactly(810_000L, UNKNOWN, WATERMARK, 810_000L);
    }

    @Test
    void noEdgeCountsAsOlderIfTheWindowWasShorterMeanwhile() {
        assertThat(lastSeen(new Era(200, 1, 0, null), new Era(30, 1_003, 1, null), new Era(200, 1_008, 2, null)))
                .containsExactly(UNKNOWN, UNKNOWN, WATERMARK, UNKNOWN);
    }

    @Test
    void norIfTheErasDoNotReachBackToTheWatermark() {
        assertThat(lastSeen(new Era(200, 1_003, 0, null))).first().isEqualTo(UNKNOWN);
    }

    @Test
    void anEdgeHasExpiredByTheEndOfItsWindowsEra() {
        Era first = new Era(200, 1, 0, null);
        assertThat(lastSeen(first, new Era(400, 1_006, 1, null))).first().isEqualTo(806_000L);
        assertThat(lastSeen(first, new Era(201, 1_006, 1, null))).first().isEqualTo(809_000L);
        assertThat(lastSeen(first, new Era(0, 1_006, 1, null))).first().isEqualTo(806_000L);
        assertThat(lastSeen(first, new Era(30, 1_011, 1, null))).first().isEqualTo(810_000L);
        assertThat(lastSeen(first, new Era(30, 1_010, 1, null))).first().isEqualTo(UNKNOWN);
    }

    private List<Long> lastSeen(Era... eras) {
        Privacy.Order erasure = new Privacy.Order(1_004_000, 1_004_000, List.of(Privacy.fingerprint("salt", 4)));
        Expiries expiries = new Expiries(
                new AgeCode(WATERMARK, 200),
                WATERMARK + 10_000,
                new Privacy.Retention(200, 0, List.of(eras), 1_000, 1, "0"),
                new Privacy.OrderPage("salt", true, List.of(erasure), null));
        try (Sorter left = new Sorter(folder)) {
            left.add(1, 3);
            LongBinaryOperator lastSeen = expiries.lastSeen(left.sorted());
            return LongStream.of(2, 3, 4, 5)
                    .mapToObj(larger -> lastSeen.applyAsLong(1, larger))
                    .toList();
        }
    }
}
