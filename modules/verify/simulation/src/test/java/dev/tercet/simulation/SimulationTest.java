package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Counter;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Runs a fixed set of seeds from each {@link Family}, or a small one with {@code -Dtercet.quick=true}.
 *
 * <p>{@code -Dseeds=N -DfirstSeed=M} runs any other range, and {@code -Dseed=N} replays one seed with its logs.
 */
@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    // Use the quick set as you work, since it takes a few minutes of a few cores (journal/test-schedule.md). It is off
    // because it runs only a few seeds of each family (journal/simulation.md).
    private static final boolean QUICK = Boolean.getBoolean("tercet.quick");

    /** Seeds that pass say nothing about code that they never reach. */
    private static final List<Counter> MUST_HAPPEN = List.of(
            Counter.SHARD_REWRITES,
            Counter.SHARD_PACKINGS,
            Counter.LAYER_LOADS,
            Counter.SHARD_REWINDS,
            Counter.SHARD_COPIES,
            Counter.SHARD_TAKES,
            Counter.GRAPH_WAKINGS,
            Counter.PAGE_REPAIRS,
            Counter.SHARD_SALVAGES,
            Counter.LOG_FILES_REPAIRED,
            Counter.GRAPH_REWINDS,
            Counter.GRAPH_RACES_LOST,
            Counter.GRAPH_LETTERS_COMPARED,
            Counter.GRAPH_TRACED_EPOCHS,
            Counter.GRAPH_TRACE_FAILURES,
            Counter.HUB_CHANGES,
            Counter.TALLY_CATCH_UPS,
            Counter.TALLY_COPIES,
            Counter.TALLY_TAKES,
            Counter.TALLY_SPILLS,
            Counter.TALLY_RELOADS,
            Counter.REPLICA_MOVES,
            Counter.TRIPLE_SWITCHES,
            Counter.DEAD_NODE_REPLACEMENTS);

    private static final int LEAST_SEEDS = 20;

    @Test
    @DisabledIfSystemProperty(named = "seed", matches = ".+")
    void everyPromiseHoldsUnderEverySeed() {
        // Set these to search more seeds after a change to the protocol; the gain was not measured. They are unset so
        // that every machine runs the same seeds (journal/simulation.md).
        long first = Long.getLong("firstSeed", 0);
        Long count = Long.getLong("seeds");
        LongStream seeds = count == null
                ? Stream.of(Family.values())
                        .flatMapToLong(family -> LongStream.concat(family.seeds(QUICK), family.upgradeSeeds(QUICK)))
                        .filter(seed -> seed != DeafNodeTest.SEED)
                : LongStream.range(first, first + count);
        List<Simulation.Outcome> outcomes = Seeds.run(seeds, CORES);
        System.out.println(Seeds.summary(outcomes));
        MUST_HAPPEN.forEach(
                counter -> System.out.println(counter + " in " + Seeds.reaching(counter, outcomes) + " seeds"));
        assertThat(outcomes.stream().filter(outcome -> !outcome.violations().isEmpty()))
                .as("failing seeds; replay one with -Dseed=N")
                .isEmpty();
        if (count == null && !QUICK) {
            assertThat(MUST_HAPPEN)
                    .allSatisfy(counter -> assertThat(Seeds.reaching(counter, outcomes))
                            .as("seeds with %s", counter)
                            .isGreaterThanOrEqualTo(LEAST_SEEDS));
            assertThat(Seeds.reaching(Counter.SHARD_SALVAGES, outcomes))
                    .as("seeds with a salvage, which every seed of upkeep aims at")
                    .isGreaterThanOrEqualTo(Family.UPKEEP.seeds(false).count() / 2);
        }
    }

    @Test
    @DisabledIfSystemProperty(named = "seed", matches = ".+")
    void aSeedRunTwiceLeavesTheSameTrace() {
        assertThat(traces()).isEqualTo(traces()).doesNotHaveDuplicates();
    }

    private static List<Long> traces() {
        LongStream seeds = Stream.of(Family.values())
                .flatMapToLong(family -> family.seeds(QUICK).limit(QUICK ? 1 : 12));
        // These run beside the other seeds, and each thread holds a whole cluster in the heap.
        return Seeds.run(seeds, Math.ceilDiv(CORES, 4)).stream()
                .map(Simulation.Outcome::trace)
                .toList();
    }

    @Test
    // Set -Dseed to debug a failure with every node's log (journal/simulation.md); there is no gain to measure. It is
    // unset because it runs that seed in place of all the others.
    @EnabledIfSystemProperty(named = "seed", matches = ".+")
    void replay() {
        assertThat(Seeds.replay(Long.getLong("seed")).violations()).isEmpty();
    }
}
