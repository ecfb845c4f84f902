package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.closing.AgeSurvey.Backlog;
import dev.tercet.model.RetentionPolicy.Era;
import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.model.Settings;
import dev.tercet.model.Sweep;
import dev.tercet.platform.tuning.Tuning;
import org.junit.jupiter.api.Test;

/** A step lasts for 500 ms. */
class PacingTest {
    private static final Era USUAL = new Era(10, 0, 0, null);

    private final Pacing pacing = new Pacing(Tuning.SHIPPED.forgetting(), Settings.DEFAULT);

    @Test
    void aGraphThatCanLeaveInTimeKeepsTheWindowsOwnTimetable() {
        assertThat(pacing.forWindow(10, new Backlog(4_000_000, 2_000_000, 130_000, 20_000)))
                .isNull();
        assertThat(pacing.forWindow(90 * 86_400, new Backlog(1L << 32, 1L << 32, 4_000_000, 86_400_000)))
                .isNull();
    }

    @Test
    void aBacklogTakesAThirdOfTheTime() {
        assertThat(pacing.forWindow(10, new Backlog(0, 10_000_000, 0, 80_000))).isEqualTo(new Pace(480, 1));
    }

    @Test
    void aLargeGraphIsReadSlowlyAlsoWhileNothingIsDue() {
        assertThat(pacing.slowerThan(USUAL, new Backlog(20_000_000, 0, 0, 0))).isNull();
        assertThat(pacing.slowerThan(USUAL, new Backlog(50_000_000, 0, 0, 0))).isEqualTo(new Pace(210, 1));
    }

    @Test
    void aBusyMachineAloneDoesNotSlowARunningWindow() {
        assertThat(pacing.slowerThan(USUAL, new Backlog(0, 500_000, 0, 60_000))).isNull();
        assertThat(pacing.slowerThan(USUAL, new Backlog(0, 500_000, 0, 90_000))).isNotNull();
    }

    @Test
    void steadyTrafficDoesNotStretchAPaceAnyFurther() {
        Era paced = new Era(10, 0, 0, new Pace(480, 1));
        assertThat(pacing.slowerThan(paced, new Backlog(0, 30_000_000, 0, 240_000)))
                .isNull();
        assertThat(pacing.slowerThan(paced, new Backlog(0, 30_000_000, 0, 300_000)))
                .isEqualTo(new Pace(1_920, 1));
    }

    @Test
    void aHubThatOutgrowsItsPaceGetsFourTimesTheLaps() {
        Era paced = new Era(10, 0, 0, new Pace(10, 4));
        assertThat(pacing.slowerThan(paced, new Backlog(0, 0, 500_000, 0))).isNull();
        assertThat(pacing.slowerThan(paced, new Backlog(0, 0, 600_000, 0))).isEqualTo(new Pace(10, 16));
    }

    @Test
    void aLongStopIsSlowToCrossAlsoIfNothingFallsDue() {
        Sweep week = Sweep.of(7 * 86_400, Settings.DEFAULT);
        Backlog nothing = new Backlog(700_000, 0, 0, 0);
        assertThat(pacing.isSlowToCross(week, Settings.DEFAULT.epochAt(3_600_000), nothing))
                .isFalse();
        assertThat(pacing.isSlowToCross(week, Settings.DEFAULT.epochAt(3 * 86_400_000L), nothing))
                .isTrue();
    }

    @Test
    void anotherWindowDoesNotHurryABacklog() {
        assertThat(pacing.noFasterThan(new Era(10, 0, 0, new Pace(120, 4)), 20, null))
                .isEqualTo(new Pace(120, 4));
    }
}
