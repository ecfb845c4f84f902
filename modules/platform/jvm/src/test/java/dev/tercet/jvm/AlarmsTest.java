package dev.tercet.jvm;

import static dev.tercet.jvm.Alarms.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlarmsTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 24_999_999, 25_000_000, -7_000_000, 123_456_789_012_345L})
    void aWaitEndsOnTheFirstTickThatIsNotEarly(long nowNanos) {
        long asked = 100_000_000;
        long given = Alarms.untilTick(nowNanos, asked);
        assertThat(given).isBetween(asked, asked + TICK_NANOS - 1);
        assertThat((nowNanos + given) % TICK_NANOS).isZero();
    }

    @Test
    void shortAndEndlessWaitsKeepTheirLength() {
        assertThat(Alarms.untilTick(1, 0)).isZero();
        assertThat(Alarms.untilTick(1, 40_000_000)).isEqualTo(40_000_000);
        assertThat(Alarms.untilTick(1, Long.MAX_VALUE)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void theDelayFollowsFrequentShortOnesAndNotOneLongStall() {
        try (Alarms alarms = new Alarms()) {
            alarms.noteDelay(5_000_000_000L);
            assertThat(alarms.delayNanos()).isLessThan(400_000);
            for (int wake = 0; wake < 200; wake++) {
                alarms.noteDelay(wake % 10 == 0 ? 8_000_000 : 100_000);
            }
            assertThat(alarms.delayNanos()).isBetween(700_000L, 1_000_000L);
        }
    }
}
