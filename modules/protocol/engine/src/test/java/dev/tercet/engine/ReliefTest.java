package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shadow sites stand by, with time and memory to spare. Then every machine of one home site becomes slow. */
@Tag("slow")
class ReliefTest {
    /** A leader then works for about a fifth of its time, as on real processes. */
    private static final int USUAL_SLOWNESS = 10;

    @Test
    void aShadowMakesNoTrialWhileItsProcessorsAreFull() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS))) {
            World world = cluster.startAll().world;
            world.machines().forEach(machine -> machine.setSlowness(USUAL_SLOWNESS));
            world.machines().forEach(machine -> machine.setProcessorLoad(0.9));
            SteadyLoad load = new SteadyLoad(cluster);
            world.runFor(6_000);
            world.machines(1).forEach(machine -> machine.setSlowness(7 * USUAL_SLOWNESS));
            world.runFor(8_000);
            load.finish();

            load.assertExact();
            assertThat(cluster.count(Counter.GRAPH_STANDBYS)).isPositive();
            assertThat(cluster.count(Counter.GRAPH_TRIALS)).isZero();
        }
    }

    /** The slow site recovers in between, since a shadow whose duty has lost much ground helps without a trial. */
    @Test
    void trialsBeginOnceItsProcessorsHaveTimeToSpareAgain() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS))) {
            World world = cluster.startAll().world;
            world.machines().forEach(machine -> machine.setSlowness(USUAL_SLOWNESS));
            world.machines().forEach(machine -> machine.setProcessorLoad(0.9));
            SteadyLoad load = new SteadyLoad(cluster);
            world.runFor(6_000);
            world.machines(1).forEach(machine -> machine.setSlowness(7 * USUAL_SLOWNESS));
            world.runFor(3_000);
            world.machines(1).forEach(machine -> machine.setSlowness(USUAL_SLOWNESS));
            world.runFor(5_000);
            assertThat(cluster.count(Counter.GRAPH_TRIALS)).isZero();

            world.machines().forEach(machine -> machine.setProcessorLoad(0.2));
            world.machines(1).forEach(machine -> machine.setSlowness(7 * USUAL_SLOWNESS));
            world.runFor(8_000);
            load.finish();

            load.assertExact();
            assertThat(cluster.count(Counter.GRAPH_TRIALS)).isPositive();
        }
    }

    /** Admission would otherwise slow ingest down to the slow site's pace, and the duty would never lose much ground. */
    @Test
    void theShadowTakesOverBeforeAnyBatchIsRefused() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 2, Cluster.FEW_SHARDS))) {
            World world = cluster.startAll().world;
            world.machines().forEach(machine -> machine.setSlowness(USUAL_SLOWNESS));
            SteadyLoad load = new SteadyLoad(cluster);
            world.runFor(12_000);
            assertThat(cluster.count(Counter.GRAPH_STANDBYS)).isPositive();
            assertThat(cluster.count(Counter.GRAPH_TRIALS)).isZero();

            long sinceMillis = world.nowMillis();
            world.machines(1).forEach(machine -> machine.setSlowness(7 * USUAL_SLOWNESS));
            world.runFor(20_000);
            load.finish();

            load.assertExact();
            assertThat(cluster.count(Counter.GRAPH_TRIALS)).isPositive();
            assertThat(load.serviceSince(sinceMillis).refusals()).isZero();
        }
    }
}
