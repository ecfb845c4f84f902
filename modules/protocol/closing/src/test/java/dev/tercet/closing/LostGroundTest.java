package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.tuning.Tuning;
import org.junit.jupiter.api.Test;

class LostGroundTest {
    private static final long EPOCH_MILLIS = 100;

    @Test
    void aHomeSiteThatStopsOrCrawlsIsSoonHelped() {
        assertThat(millisLostBeforeHelp(0, 0)).isBetween(5_000L, 5_200L);
        assertThat(millisLostBeforeHelp(0.1, 0.1)).isBetween(5_000L, 6_000L);
    }

    @Test
    void oneThatIsMerelyOverloadedMayLoseTwiceAsMuch() {
        assertThat(millisLostBeforeHelp(0.7, 0.7)).isBetween(10_000L, 10_500L);
    }

    @Test
    void aShadowThatCannotCopyFastEnoughDoesNotWaitForThat() {
        assertThat(millisLostBeforeHelp(1, 0.7)).isBetween(5_000L, 5_500L);
    }

    private static long millisLostBeforeHelp(double homeSpeed, double shadowSpeed) {
        LostGround lost = new LostGround(Tuning.SHIPPED.closing(), EPOCH_MILLIS, 0);
        long now = 0;
        while (!lost.isTooMuch(now * EPOCH_MILLIS, (long) (shadowSpeed * now), (long) (homeSpeed * now))
                && now < 10_000) {
            now++;
        }
        return (now - (long) (shadowSpeed * now)) * EPOCH_MILLIS;
    }
}
