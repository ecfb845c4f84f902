package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** A seed of the default set that shows an open bug, and so runs apart from the others. */
@DisabledIfSystemProperty(named = "tercet.quick", matches = "true")
class LateCopyTest {
    static final long SEED = 11_000_059;

    private static final String LATE = "the new replica was late";

    @Test
    @KnownBug(page = "new-replica-waits-for-its-log", failsWith = LATE)
    void newReplicasAreWholeWithinTheTimeForRecovery() {
        List<Violation> violations = Simulation.run(SEED).violations();

        assertThat(violations)
                .allMatch(violation -> violation.promise().equals(Recovery.PROMISE)
                        && violation.toString().contains("held back by [], with repairs [a new replica is being made"));
        assertThat(violations).as(LATE).isEmpty();
    }
}
