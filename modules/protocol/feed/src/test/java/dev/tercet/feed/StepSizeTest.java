package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.tuning.Tuning;
import org.junit.jupiter.api.Test;

class StepSizeTest {
    private final StepSize stepSize = new StepSize(Tuning.SHIPPED.feed());
    private long nowMillis;

    @Test
    void stepsShrinkForASlowReaderAndGrowAgainForAFastOne() {
        assertThat(step(2_000_000, 4_000)).isEqualTo(250_000);
        assertThat(step(1_000, 10)).as("a small step shows nothing").isEqualTo(250_000);
        assertThat(step(250_000, 10)).isEqualTo(500_000);
        assertThat(step(500_000, 400)).isEqualTo(625_000);
        assertThat(step(625_000, 600_000))
                .as("after a long wait for something else")
                .isEqualTo(64 << 10);
    }

    private long step(long bytes, long millis) {
        stepSize.began(nowMillis, bytes);
        nowMillis += millis;
        return stepSize.nextBytes(nowMillis);
    }
}
