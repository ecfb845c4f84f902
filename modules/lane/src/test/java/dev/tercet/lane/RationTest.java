package dev.tercet.lane;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RationTest {
    private final Ration ration = new Ration(400_000, 0);
    private long nowMillis;

    @Test
    void aBacklogIsLetInNearTheConfiguredRateWhileTIsFarBehind() {
        assertThat(admittedPerS(9_000_000, 600_000)).isBetween(450_000L, 550_000L);
        assertThat(admittedPerS(9_000_000, 1_000)).isEqualTo(9_000_000);
    }

    @Test
    void aLaneThatIsBusierThanConfiguredKeepsItsRateThroughAnOutage() {
        admittedPerS(3_000_000, 1_000);
        assertThat(admittedPerS(3_000_000, 600_000)).isEqualTo(3_000_000);
    }

    private long admittedPerS(int offeredPerS, long lagMillis) {
        long admitted = 0;
        for (long end = nowMillis + 60_000; nowMillis < end; nowMillis += 10) {
            if (ration.allowsMore(nowMillis, lagMillis)) {
                ration.admitted(offeredPerS / 100);
                admitted += offeredPerS / 100;
            }
        }
        return admitted / 60;
    }
}
