package dev.tercet.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import org.junit.jupiter.api.Test;

class ColdClockTest {
    @Test
    void twoSitesThatDifferWaitForTheThird() {
        try (World world = new World(1, Topologies.of(3, 2))) {
            long now = world.nowMillis();
            AgreedClock clock = new AgreedClock(world.scheduler());
            clock.heardSite(1, now - 3_000, 0);
            clock.agree(3);
            assertThat(clock.isKnown()).isFalse();

            clock.heardSite(2, now, 0);
            clock.agree(3);
            assertThat(clock.isKnown()).isTrue();
            assertThat(clock.nowMillis()).isEqualTo(now);
        }
    }
}
