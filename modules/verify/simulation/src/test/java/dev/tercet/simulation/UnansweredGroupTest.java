package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** A seed of the default set that shows an open bug, and so runs apart from the others. */
@DisabledIfSystemProperty(named = "tercet.quick", matches = "true")
class UnansweredGroupTest {
    static final long SEED = 1_000_733;

    @Test
    @KnownBug(page = "group-unanswered-after-damage", failsWith = "the group's answer")
    void aGroupIsAnsweredOnceTheClusterIsWhole() {
        List<Violation> violations = Simulation.run(SEED).violations();

        assertThat(violations).allMatch(violation -> violation.promise().equals("answers when whole"));
        assertThat(violations).as("the group's answer").isEmpty();
    }
}
