package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.ClosingTuning;
import dev.tercet.platform.tuning.Tuning;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The only replica of its site, whose credits are a minute behind and do not come. */
class ReadinessTest {
    private static final long BEHIND_MILLIS = 60_000;

    private final World world = new World(1, Topologies.of(3, 1, Settings.DEFAULT));
    private final ClosingTuning tuning = Tuning.SHIPPED.closing();
    private final Readiness readiness = new Readiness(world.scheduler(), tuning);

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void itComputesIfNothingCanBeCopied() {
        assertThat(isReadyAfter(0, 0, 0)).isTrue();
        assertThat(isReadyAfter(tuning.gainMillis - 1, BEHIND_MILLIS, BEHIND_MILLIS))
                .isFalse();
        assertThat(isReadyAfter(1, BEHIND_MILLIS, BEHIND_MILLIS)).isTrue();
    }

    @Test
    void itWaitsAWhileBeforeItUndoesTheChangesThatItHasJustCopied() {
        assertThat(isReadyAfter(0, 0, 0)).isTrue();
        assertThat(isReadyAfter(tuning.gainMillis, BEHIND_MILLIS, 0)).isFalse();
        assertThat(isReadyAfter(tuning.gainMillis, BEHIND_MILLIS, 0)).isTrue();
    }

    @Test
    void itGoesOnComputingWhenAnotherSiteLeapsOverEmptyEpochs() {
        assertThat(isReadyAfter(0, 0, 0)).isTrue();
        assertThat(readiness.isReady(BEHIND_MILLIS, BEHIND_MILLIS, 2_000, false))
                .isTrue();
    }

    private boolean isReadyAfter(long millis, long behindMillis, long logBehindMillis) {
        world.runFor(millis);
        return readiness.isReady(behindMillis, logBehindMillis, behindMillis, true);
    }
}
