package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Recorder;
import dev.tercet.checker.Verdict;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Runs alone, because it takes every core. */
@Isolated
class OverloadTest {
    /** Repeats alone would leave the graph with nothing to do. */
    private static final long FRESH_RECORDS_PER_S = 500_000;

    @Test
    void overloadIsRefusedEarlyEnoughToKeepTFresh() throws Exception {
        Verdict verdict = Scenario.onThreeSites("overload", scenario -> {
            scenario.during(
                    Kind.FULL,
                    "flood",
                    () -> scenario.recorder.flood(24, Duration.ofSeconds(Scenario.FULL_LENGTH ? 180 : 25)));
            scenario.awaitWhole();
            scenario.outlast();
        });
        assertThat(verdict.figure("refused: falling_behind") + verdict.figure("refused: buffers_full"))
                .isPositive();
    }

    /** The node's lane fails over to a leader with no measured rate, and its parts to replicas that may be behind. */
    @Test
    void aNodeMayDieInTheMiddleOfAnOverload() throws Exception {
        Verdict verdict = Scenario.onThreeSites("overload-and-kill", scenario -> {
            scenario.during(Kind.FULL, "flood", () -> {
                scenario.recorder.offer(new Recorder.Load(FRESH_RECORDS_PER_S, false));
                Duration length = Duration.ofSeconds(Scenario.FULL_LENGTH ? 90 : 35);
                CompletableFuture<Void> flood = CompletableFuture.runAsync(
                        () -> scenario.recorder.flood(24, length), Thread::startVirtualThread);
                scenario.hold(12, 30);
                scenario.cluster.kill("oslo-2");
                scenario.during(Kind.NODE, "oslo-2", () -> scenario.hold(18, 45));
                scenario.cluster.start("oslo-2");
                flood.get();
                scenario.recorder.offer(Scenario.USUAL_LOAD);
            });
            scenario.awaitWhole();
            scenario.outlast();
        });
        assertThat(verdict.figure("refused: falling_behind") + verdict.figure("refused: buffers_full"))
                .isPositive();
    }
}
