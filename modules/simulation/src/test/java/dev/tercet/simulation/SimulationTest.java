package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** {@code -Dseeds=N} and {@code -DfirstSeed=N} choose the seeds; {@code -Dseed=N} replays one with its logs. */
class SimulationTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int SEEDS_PER_CORE = 64;

    @Test
    @DisabledIfSystemProperty(named = "seed", matches = ".+")
    void everyPromiseHoldsUnderEverySeed() {
        List<Simulation.Outcome> outcomes =
                Seeds.run(Long.getLong("firstSeed", 0), Integer.getInteger("seeds", SEEDS_PER_CORE * CORES), CORES);
        System.out.println(Seeds.summary(outcomes));
        assertThat(outcomes.stream().filter(outcome -> !outcome.violations().isEmpty()))
                .as("failing seeds; replay one with -Dseed=N")
                .isEmpty();
    }

    @Test
    @DisabledIfSystemProperty(named = "seed", matches = ".+")
    void aSeedRunTwiceLeavesTheSameTrace() {
        int seeds = Math.max(8, CORES);
        List<Long> first = Seeds.run(0, seeds, CORES).stream()
                .map(Simulation.Outcome::trace)
                .toList();
        assertThat(Seeds.run(0, seeds, CORES).stream()
                        .map(Simulation.Outcome::trace)
                        .toList())
                .isEqualTo(first)
                .doesNotHaveDuplicates();
    }

    @Test
    @EnabledIfSystemProperty(named = "seed", matches = ".+")
    void replay() {
        assertThat(Seeds.replay(Long.getLong("seed")).violations()).isEmpty();
    }
}
