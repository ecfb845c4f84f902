package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Flood;
import dev.tercet.checker.Recorder;
import dev.tercet.checker.Verdict;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Runs alone, because it takes every core. The checker demands that T stays fresh throughout. */
@Isolated
class OverloadTest {
    /** The flood closes no triangles, so these give the tallies their share of the work. */
    private static final long FRESH_RECORDS_PER_S = 500_000;

    @Test
    void overloadIsRefusedEarlyEnoughToKeepTFresh() throws Exception {
        Scenario.onThreeSites(
                "overload", scenario -> overload(scenario, scenario.recorder::flood, () -> scenario.hold(20, 180)));
    }

    /** The node's lane fails over to a leader with no measured rate, and its parts to replicas that may be behind. */
    @Test
    void aNodeMayDieInTheMiddleOfAnOverload() throws Exception {
        Scenario.onThreeSites("overload-and-kill", scenario -> overloadAndKill(scenario, scenario.recorder::flood, 7));
    }

    /** A batch is admitted whole, so here each step of admission is a million records. */
    @Test
    void aNodeMayDieInTheMiddleOfAFloodOfTheLargestBatches() throws Exception {
        Verdict verdict = Scenario.onThreeSites(
                "largest-batches-and-kill",
                scenario -> overloadAndKill(scenario, scenario.recorder::floodWithLargestBatches, 12));
        assertThat(verdict.figure("batches of repeats saved")).isPositive();
    }

    private static void overloadAndKill(Scenario scenario, Supplier<Flood> floods, int killAfterS) throws Exception {
        scenario.recorder.offer(new Recorder.Load(FRESH_RECORDS_PER_S, false));
        overload(scenario, floods, () -> {
            scenario.hold(killAfterS, 30);
            scenario.cluster.kill("oslo-2");
            scenario.during(Kind.NODE, "oslo-2", () -> scenario.hold(18, 45));
            scenario.cluster.start("oslo-2");
            scenario.hold(5, 15);
        });
    }

    /** Raises a flood until it is refused, takes the step in the middle of it, and lets the cluster recover. */
    private static void overload(Scenario scenario, Supplier<Flood> floods, Scenario.Step step) throws Exception {
        scenario.during(Kind.OVERLOAD, "flood", () -> {
            try (Flood flood = floods.get()) {
                scenario.await("the flood is refused", () -> flood.refusals() > 0);
                step.run();
            }
            scenario.recorder.offer(Scenario.USUAL_LOAD);
        });
        scenario.awaitWhole();
        scenario.outlast();
    }
}
