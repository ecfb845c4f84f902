package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Nodes whose graphs have outgrown their memory. A real node far past its budget would be killed. No batch may be
 * refused, which would fail {@link Cluster#grow}.
 */
@Tag("slow")
class MemoryTest {
    /** A node may pass its budget by the epoch that fills it. */
    private static final double MAX_SHARE = 1.03;

    private final Cluster cluster = new Cluster().withLittleMemory().startAll();
    private final World world = cluster.world;
    private double peakShare;

    @BeforeEach
    void fill() {
        world.scope().spawn("gauge", () -> {
            while (true) {
                world.scheduler().sleep(100);
                cluster.statusIfUp().stream()
                        .flatMap(status -> status.nodes().stream())
                        .filter(Status.Node::up)
                        .forEach(node -> peakShare =
                                Math.max(peakShare, (double) node.memoryBytes() / node.memoryBudgetBytes()));
            }
        });
        cluster.grow(100);
        // Until the lanes may be trimmed, so that the edges are in the graphs' files only.
        world.runFor(13_000);
    }

    @AfterEach
    void check() {
        try (cluster) {
            cluster.awaitWhole();
            cluster.assertGraphsHoldEveryEdge();
            assertThat(peakShare).isBetween(0.1, MAX_SHARE);
        }
    }

    @Test
    void aGraphThatOutgrowsMemorySpills() {
        cluster.grow(300);

        assertThat(cluster.count(Counter.SHARD_REWRITES)).isPositive();
        cluster.assertListsTriangles("b-1");
        cluster.assertDisksHoldEveryEdge();
    }

    @Test
    void epochsThatOutrunTheRewritesStayWithinTheBudget() {
        world.machines().forEach(machine -> machine.disk().slowFileSyncs(300));
        cluster.growInEveryEpoch(200);

        assertThat(peakShare).isLessThanOrEqualTo(1);
    }

    @Test
    void aRetirementNeedsNoMoreMemory() {
        loseAndRetireSiteC();

        cluster.await(status -> status.state() == Status.State.FRESH, 30_000);
        cluster.grow(5);
    }

    @Test
    void norDoesAPowerCutDuringTheMovesThatFollow() {
        loseAndRetireSiteC();
        world.runFor(1_000);

        cluster.assertDisksHoldEveryEdge();
    }

    @Test
    void nodesJoinAndLeaveWithinTheBudget() {
        cluster.addNodes(1, 4);
        cluster.grow(20);
        cluster.awaitWhole();

        world.machines(1).subList(1, 5).forEach(cluster::remove);
        cluster.grow(20);
    }

    @Test
    void anEmptyDiskIsFilledWithinTheBudget() {
        world.machine("c-1").losePower();
        world.runFor(20_000);
        world.machine("c-2").wipe();
        cluster.start(world.machine("c-2"));
        world.runFor(20_000);
        cluster.start(world.machine("c-1"));
    }

    @Test
    void aBacklogSpillsToo() {
        world.machines(3).forEach(Machine::losePower);
        world.runFor(8_000);
        cluster.grow(100);
        world.runFor(15_000);

        world.machines(3).forEach(cluster::start);
    }

    @Test
    void aNodeStartsOnFilesAndLogsThatWereWrittenWithMoreMemory() {
        Machine machine = world.machine("b-1");
        machine.setMemoryBytes(256 << 20);
        cluster.start(machine);
        cluster.grow(300);

        machine.setMemoryBytes(Cluster.LITTLE_MEMORY_BYTES);
        cluster.start(machine);
    }

    private void loseAndRetireSiteC() {
        world.machines(2).forEach(Machine::wipe);
        world.runFor(15_000);
        cluster.operate(operations -> operations.retire("c"));
    }
}
