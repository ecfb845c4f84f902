package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FadingTest {
    private static final long HOUR = 3_600_000;

    @Property(tries = 200)
    void filesKeepWhatTShowsAndNeverUnfadeAndCatchUpAfterwards(@ForAll long seed) {
        Random random = new Random(seed);
        long horizon = 500_000 * HOUR;
        long watermark = horizon;
        Fading fading = Fading.ON_TIME;
        for (int step = 0; step < 100; step++) {
            long next = horizon + HOUR * random.nextInt(random.nextBoolean() ? 5 : 100);
            Fading settled = fading.settling(horizon, next, watermark);
            assertThat(settled.keptAt(horizon)).isEqualTo(fading.keptAt(horizon));
            for (long stamp = horizon + HOUR; stamp <= next; stamp += HOUR) {
                assertThat(settled.keptAt(stamp).minutesFrom())
                        .isBetween(
                                settled.keptAt(stamp - HOUR).minutesFrom(),
                                Dates.shownAt(watermark).minutesFrom())
                        .isLessThanOrEqualTo(Dates.keptAt(stamp).minutesFrom());
            }
            fading = settled;
            horizon = next;
            watermark = random.nextInt(4) == 0 ? random.nextLong(watermark, horizon + 1) : watermark;
        }
        long tomorrow = horizon + 24 * HOUR;
        assertThat(fading.settling(horizon, tomorrow, tomorrow - HOUR).keptAt(tomorrow))
                .isEqualTo(Dates.keptAt(tomorrow));
    }
}
