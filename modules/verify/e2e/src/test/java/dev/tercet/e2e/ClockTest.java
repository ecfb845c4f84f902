package dev.tercet.e2e;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ClockTest {
    private static final long HOURS_MS = 3 * 3_600_000;

    @Test
    void aSitesClocksMayBeWrongOrStep() throws Exception {
        Scenario.onThreeSites("clocks", scenario -> {
            scenario.mustTry(
                    Promise.WATERMARK_FREEZES_WITHOUT_A_SITE,
                    Promise.LONE_SITE_ACKNOWLEDGES_NOTHING,
                    Promise.NOTES_AND_VERDICTS_SURVIVE);
            for (long offsetMs : new long[] {5_000, HOURS_MS, -HOURS_MS, 0}) {
                step(scenario, "oslo", offsetMs);
            }

            // A node that starts has nobody's time but its own at first.
            step(scenario, "virginia", HOURS_MS);
            scenario.cluster.kill("virginia-1");
            scenario.during(Kind.NODE, "restarted:virginia-1", () -> {
                scenario.cluster.start("virginia-1");
                scenario.awaitWhole();
            });

            // One site is wrong at any moment, but Madrid's last reading of Virginia agrees with the clocks of Oslo.
            scenario.cluster.cut("virginia");
            scenario.cluster.skew("virginia", 0);
            scenario.cluster.skew("oslo", HOURS_MS);
            scenario.during(Kind.CUT, "virginia", () -> scenario.hold(12, 120));
            scenario.cluster.heal();
            scenario.awaitWhole();
        });
    }

    private static void step(Scenario scenario, String site, long offsetMs) throws Exception {
        scenario.cluster.skew(site, offsetMs);
        scenario.during(Kind.CLOCK, site + ":" + offsetMs, () -> scenario.hold(2, 2));
        scenario.awaitWhole();
        scenario.hold(10, 120);
    }
}
