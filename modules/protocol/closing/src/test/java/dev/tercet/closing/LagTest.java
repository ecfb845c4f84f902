package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Tuning;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two sites' leaders take the same epochs, of which one is sealed every 250 ms. */
class LagTest {
    private static final long STEP_MILLIS = 25;
    private static final long EPOCH_MILLIS = 250;

    private static final class Site {
        LongUnaryOperator millisForEpoch = _ -> 175;
        long lastInput = Long.MAX_VALUE;
        long applied;
        long busyMillis;
        long spentMillis;

        void work(long sealed) {
            long last = Math.min(sealed, lastInput);
            if (applied < last) {
                busyMillis += STEP_MILLIS;
                spentMillis += STEP_MILLIS;
            }
            while (applied < last && spentMillis >= millisForEpoch.applyAsLong(applied + 1)) {
                applied++;
                spentMillis = 0;
            }
        }

        Lead lead() {
            return new Lead(Lead.Role.OWN_SITE, busyMillis, 0);
        }
    }

    private final World world = new World(1, Topologies.of(3, 1, Settings.DEFAULT));
    private final Lag lag = new Lag(world.scheduler(), Tuning.SHIPPED.closing());
    private final Site here = new Site();
    private final Site there = new Site();
    private long elapsedMillis;
    private boolean isCutOff;

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void theSlightlySlowerSiteIsMerelyLateThoughItHasTheWholeBacklog() {
        here.millisForEpoch = _ -> 275;
        there.millisForEpoch = _ -> 200;

        assertThat(isOutrunWithin(60_000)).isFalse();
        assertThat(lag.delayMillis()).isBetween(5_000L, 6_000L);
    }

    @Test
    void aSiteThatSlowsToAThirdIsOutrunBeforeTIsLate() {
        assertThat(isOutrunWithin(20_000)).isFalse();
        here.millisForEpoch = _ -> 525;

        assertThat(isOutrunWithin(10_000)).isTrue();
        assertThat(lag.delayMillis()).isLessThan(2_500);
    }

    @Test
    void soIsOneThatGetsNoRecords() {
        assertThat(isOutrunWithin(20_000)).isFalse();
        here.lastInput = here.applied;

        assertThat(isOutrunWithin(4_000)).isTrue();
    }

    @Test
    void aLeapOverEmptyEpochsIsNoLongDelay() {
        here.millisForEpoch = epoch -> epoch == 4 ? 14_000 : 0;
        there.millisForEpoch = epoch -> epoch == 4 ? 12_000 : 0;

        assertThat(isOutrunWithin(14_500)).isFalse();
        assertThat((there.applied - here.applied) * EPOCH_MILLIS).isGreaterThan(12_000);
        assertThat(lag.delayMillis()).isBetween(1_000L, 2_000L);
    }

    @Test
    void aSiteThatWasCutOffKnowsAtOnceThatItIsFarBehind() {
        assertThat(isOutrunWithin(5_000)).isFalse();
        isCutOff = true;
        here.lastInput = here.applied;
        assertThat(isOutrunWithin(60_000)).isFalse();

        isCutOff = false;
        var _ = isOutrunWithin(STEP_MILLIS);
        assertThat(lag.delayMillis()).isGreaterThanOrEqualTo(60_000);
    }

    private boolean isOutrunWithin(long millis) {
        for (long end = elapsedMillis + millis; elapsedMillis < end && !lag.isOutrun(); ) {
            world.runFor(STEP_MILLIS);
            elapsedMillis += STEP_MILLIS;
            here.work(elapsedMillis / EPOCH_MILLIS);
            there.work(elapsedMillis / EPOCH_MILLIS);
            GraphReport report = new GraphReport(
                    new Part(0, 0), GraphReport.State.READY, there.applied, there.applied, 0, 0, 0, 0, 0, there.lead());
            lag.observe(
                    here.applied, here.lead(), isCutOff ? Optional.empty() : Optional.of(new From<>("b-1", report)));
        }
        return lag.isOutrun();
    }
}
