package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SilenceCheckTest {
    private final World world = new World(1, Topologies.of(3, 1));
    private final SilenceCheck check = new SilenceCheck(world.machine("a-1").boot(), 0, 3);
    private final long limitMillis = check.remainingMillis(1);

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void silencesAddUpOnlyIfTheyAreCloseTogether() {
        assertThat(check.addSilence(1, limitMillis - 1)).isFalse();
        world.runFor(limitMillis);
        assertThat(check.remainingMillis(1)).isOne();
        world.runFor(30_000);
        assertThat(check.remainingMillis(1)).isEqualTo(limitMillis);
    }

    @Test
    void aSilenceThatALongerLimitAllowedDoesNotUseUpAShorterOne() {
        assertThat(check.addSilence(1, limitMillis)).isTrue();
        assertThat(check.addSilence(1, limitMillis)).isFalse();

        check.heard(2, 0, true);

        assertThat(check.remainingMillis(1)).isEqualTo(limitMillis);
    }
}
