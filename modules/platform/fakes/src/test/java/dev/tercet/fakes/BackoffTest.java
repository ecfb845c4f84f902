package dev.tercet.fakes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Backoff;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BackoffTest {
    private final World world = new World(1, Topologies.of(2, 1)).bootAll();
    private final Backoff backoff = new Backoff(world.machine("a-1").platform().scheduler(), 100, 400, 1_000);

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void thePeriodDoublesUpToItsMaximumAndASuccessHalvesIt() {
        for (long expected : new long[] {100, 200, 400, 400, 400}) {
            assertThat(backoff.millis()).isEqualTo(expected);
            backoff.fail();
        }
        backoff.succeed();
        assertThat(backoff.millis()).isEqualTo(200);
    }

    @Test
    void aFailureStartsAWaitAndIsForgottenLongAfterIt() {
        assertThat(backoff.isWaiting()).isFalse();
        backoff.fail();
        world.runFor(90);
        assertThat(backoff.isWaiting()).isTrue();
        world.runFor(900);
        assertThat(backoff.isWaiting()).isFalse();
        assertThat(backoff.millis()).isEqualTo(200);
        world.runFor(200);
        assertThat(backoff.millis()).isEqualTo(100);
    }
}
