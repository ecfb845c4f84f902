package dev.tercet.e2e;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Flood;
import dev.tercet.checker.Recorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Runs alone, because it takes every core. The checker demands that T stays fresh throughout. */
@Isolated
class OverloadTest {
    /** The flood closes no triangles, so these give the tallies their share of the work. */
    private static final long FRESH_RECORDS_PER_S = 500_000;

    @Test
    void overloadIsRefusedEarlyEnoughToKeepTFresh() throws Exception {
        Scenario.onThreeSites("overload", scenario -> overload(scenario, () -> scenario.hold(20, 180)));
    }

    /** The node's lane fails over to a leader with no measured rate, and its parts to replicas that may be behind. */
    @Test
    void aNodeMayDieInTheMiddleOfAnOverload() throws Exception {
        Scenario.onThreeSites("overload-and-kill", scenario -> {
            scenario.recorder.offer(new Recorder.Load(FRESH_RECORDS_PER_S, false));
            overload(scenario, () -> {
                scenario.hold(7, 30);
                scenario.cluster.kill("oslo-2");
                scenario.during(Kind.NODE, "oslo-2", () -> scenario.hold(18, 45));
                scenario.cluster.start("oslo-2");
                scenario.hold(5, 15);
            });
        });
    }

    /** Raises a flood until it is refused, takes the step in the middle of it, and lets the cluster recover. */
    private static void overload(Scenario scenario, Scenario.Step step) throws Exception {
        scenario.during(Kind.FULL, "flood", () -> {
            try (Flood flood = scenario.recorder.flood()) {
                scenario.await("the flood is refused because counting is behind", () -> flood.refusals() > 0);
                step.run();
            }
            scenario.recorder.offer(Scenario.USUAL_LOAD);
        });
        scenario.awaitWhole();
        scenario.outlast();
    }
}
