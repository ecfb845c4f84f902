package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** A seed of the default set that shows an open bug, and so runs apart from the others. */
@DisabledIfSystemProperty(named = "tercet.quick", matches = "true")
class SlowPlanTest {
    static final long SEED = 4_000_079;

    private static final String LATE = "the change of plan was late";

    @Test
    @KnownBug(page = "small-change-of-plan-is-slow", failsWith = LATE)
    void twoChangesOfPlanEndWithinTheTimeForRecovery() {
        List<Violation> violations = Simulation.run(SEED).violations();

        // Every other promise must hold. A change that takes over 150 s breaks that of catching up.
        assertThat(violations.stream().filter(violation -> !violation.promise().equals(Recovery.PLAN_IN_TIME)))
                .isEmpty();
        assertThat(violations).as(LATE).isEmpty();
    }
}
