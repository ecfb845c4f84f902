package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The graph has outgrown its caches, so leaders read for their next epochs while they wait. */
class ScoutTest {
    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).with(Tuning.from(Draw.random(new Random(1), true)));
    private final World world = cluster.world;

    @BeforeEach
    void outgrowMemory() {
        world.machines().forEach(machine -> machine.setMemoryBytes(64 << 10));
        cluster.startAll().grow(50);
    }

    @AfterEach
    void check() {
        try (cluster) {
            cluster.assertExact();
        }
    }

    @Test
    void teamMatesTellEachOtherWhatToReadAlsoAfterADeath() {
        assertThat(hintsDuringSomeEpochs()).isPositive();

        cluster.saveOneBatch();
        world.machine("b-1").losePower();
        cluster.start(world.machine("b-1"));
        world.runFor(8_000);

        assertThat(hintsDuringSomeEpochs()).isPositive();
    }

    @Test
    void busyProcessorsAreLeftToTheEpochs() {
        world.machines().forEach(machine -> machine.setProcessorLoad(0.9));

        assertThat(hintsDuringSomeEpochs()).isZero();
    }

    private long hintsDuringSomeEpochs() {
        world.runFor(2_000);
        long before = cluster.count(Counter.GRAPH_HINTS);
        cluster.grow(10);
        return cluster.count(Counter.GRAPH_HINTS) - before;
    }
}
