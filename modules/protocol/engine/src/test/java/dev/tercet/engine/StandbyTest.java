package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shadow sites copy once the graph has left memory, and compute again when they are needed. */
@Tag("slow")
class StandbyTest {
    private static final int SITE_B = 1;

    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS)).with(Tuning.from(Draw.random(new Random(1), true)));
    private final World world = cluster.world;

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aGraphThatFitsInMemoryIsComputedAtBothSites() {
        cluster.startAll().grow(50);

        assertThat(cluster.count(Counter.GRAPH_STANDBYS)).isZero();
    }

    @Test
    void theShadowCopiesWhileRecordsAreRepeatsAndStillComputesSamples() {
        cluster.startAll().grow(20);
        repeatFor(15_000);
        assertThat(countAtShadowOfB(Counter.GRAPH_STANDBYS)).isPositive();

        long before = work();
        int rounds = repeatFor(20_000);
        double whileCopying = (double) (work() - before) / (20 * rounds);
        assertThat(countAtShadowOfB(Counter.GRAPH_SAMPLES)).isPositive();

        cluster.grow(60);
        before = work();
        cluster.grow(30);
        assertThat(whileCopying / ((work() - before) / 30.0)).isBetween(0.5, 0.65);
        cluster.assertExact();
    }

    @Test
    void theShadowTakesOverFromAHomeThatIsStuckButStillGossips() {
        outgrowMemory();
        long starts = startsAtShadowOfB();

        world.machines(SITE_B).forEach(machine -> machine.setSlowness(100_000));
        cluster.saveOneBatch();
        world.runFor(8_000);

        assertThat(startsAtShadowOfB()).isGreaterThan(starts);
        assertThat(cluster.status().watermark()).isGreaterThanOrEqualTo(cluster.lastStamp());
        cluster.assertExact();
    }

    @Test
    void andFromOneThatIsLost() {
        outgrowMemory();

        cluster.saveOneBatch();
        world.machines(SITE_B).forEach(Machine::wipe);
        world.runFor(15_000);
        cluster.operate(operations -> operations.retire("b"));

        cluster.assertGraphsHoldEveryEdge();
    }

    private int repeatFor(long millis) {
        int rounds = 0;
        for (long end = world.elapsedMillis() + millis; world.elapsedMillis() < end; rounds++) {
            cluster.repeatEveryBatch();
        }
        return rounds;
    }

    private long work() {
        return cluster.status().nodes().stream().mapToLong(Status.Node::work).sum();
    }

    private void outgrowMemory() {
        world.machines().forEach(machine -> machine.setMemoryBytes(64 << 10));
        cluster.startAll();
        cluster.grow(50);
        assertThat(countAtShadowOfB(Counter.GRAPH_STANDBYS)).isPositive();
    }

    private long startsAtShadowOfB() {
        return countAtShadowOfB(Counter.GRAPH_LEADER_STARTS);
    }

    private long countAtShadowOfB(Counter counter) {
        return world.machines(cluster.record().layout().plan().shadow(SITE_B)).stream()
                .mapToLong(machine -> machine.platform().counters().get(counter))
                .sum();
    }
}
