package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** A seed of the default set that shows an open bug, and so runs apart from the others. */
@DisabledIfSystemProperty(named = "tercet.quick", matches = "true")
class DeafNodeTest {
    static final long SEED = 345;

    private static final String LATE = "the promises about time";

    @Test
    @KnownBug(page = "deaf-node-holds-its-site", failsWith = LATE)
    void aNodeThatHearsFewOthersHoldsNeitherTNorItsSite() {
        List<Violation> violations = Simulation.run(SEED).violations();

        assertThat(violations)
                .extracting(Violation::promise)
                .isSubsetOf(Checker.FRESH_THROUGH_ONE_FAULT.name(), Checker.INGEST_GOES_ON.name());
        assertThat(violations).as(LATE).isEmpty();
    }
}
