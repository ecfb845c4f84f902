package dev.tercet.e2e;

import dev.tercet.checker.Fault.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ClockTest {
    private static final long HOURS_MS = 3 * 3_600_000;

    @Test
    void aSitesClocksMayBeWrongOrStep() throws Exception {
        Drill.onThreeSites("clocks", drill -> {
            for (long offsetMs : new long[] {5_000, HOURS_MS, -HOURS_MS, 0}) {
                step(drill, "oslo", offsetMs);
            }

            // A node that starts has nobody's time but its own at first.
            step(drill, "virginia", HOURS_MS);
            drill.cluster.kill("virginia-1");
            drill.during(Kind.NODE, "restarted:virginia-1", () -> {
                drill.cluster.start("virginia-1");
                drill.awaitWhole();
            });

            // One site is wrong at any moment, but Madrid's last reading of Virginia agrees with the clocks of Oslo.
            drill.cluster.cut("virginia");
            drill.cluster.skew("virginia", 0);
            drill.cluster.skew("oslo", HOURS_MS);
            drill.during(Kind.CUT, "virginia", () -> drill.hold(12, 120));
            drill.cluster.heal();
            drill.awaitWhole();
        });
    }

    private static void step(Drill drill, String site, long offsetMs) throws Exception {
        drill.cluster.skew(site, offsetMs);
        drill.during(Kind.CLOCK, site + ":" + offsetMs, () -> drill.hold(2, 2));
        drill.awaitWhole();
        drill.hold(10, 120);
    }
}
