package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Verdict;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Runs alone, because it takes every core. */
@Isolated
class OverloadTest {
    @Test
    void overloadIsRefusedEarlyEnoughToKeepTFresh() throws Exception {
        Verdict verdict = Drill.onThreeSites("overload", drill -> {
            drill.during(
                    Kind.FULL,
                    "flood",
                    () -> drill.recorder.flood(24, Duration.ofSeconds(Drill.FULL_LENGTH ? 180 : 25)));
            drill.awaitWhole();
            drill.outlast();
        });
        assertThat(verdict.figure("refused: falling_behind") + verdict.figure("refused: buffers_full"))
                .isPositive();
    }
}
