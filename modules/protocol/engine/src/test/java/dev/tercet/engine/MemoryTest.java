package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Recounts and backlogs on nodes that are short of memory. A real node far past its budget would be killed. */
@Tag("slow")
class MemoryTest {
    /** A node stops after the epoch that fills it, and here one epoch is about a hundredth of the graph. */
    private static final double MAX_SHARE = 1.03;

    private final Cluster cluster = new Cluster().startAll();
    private final World world = cluster.world;
    private long graphBytes;
    private double peakShare;

    /** No site holds more than every edge, which is what site a does. */
    @BeforeEach
    void fill() {
        cluster.grow(100);
        // Until the lanes may be trimmed, so that a recount reads the first-seen logs.
        world.runFor(13_000);
        graphBytes = cluster.node("a-1").memoryBytes();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRetirementNeedsRoomForOnlyOneGraph() {
        restartWith(graphBytes * 10 / 7, world.machines());
        loseAndRetireSiteC();

        watchUntil(status -> status.moves().isEmpty());

        assertThat(peakShare).as("ingest is refused from 0.9").isLessThan(0.9);
        cluster.grow(5);
        cluster.awaitWhole(1);
        cluster.assertExact();
    }

    @Test
    void aRecountThatCannotFitWaitsForMemoryAndCountsAreStillAnswered() {
        long budgetBytes = cluster.node("b-1").memoryBytes() * 10 / 8;
        restartWith(budgetBytes, world.machines(1));
        loseAndRetireSiteC();

        watchUntil(status -> isHeldByMemoryAt(status, "b-1") && isHeldByMemoryAt(status, "b-2"));
        world.runFor(1_000);
        assertThatThrownBy(() -> cluster.grow(1)).hasMessageContaining("memory budget");
        world.machines().stream().filter(Machine::isUp).forEach(Machine::losePower);
        IntStream.of(0, 1, 3).forEach(site -> world.machines(site).forEach(cluster::start));
        world.runFor(10_000);
        watchUntil(status -> isHeldByMemoryAt(status, "b-1"));

        assertThat(peakShare).isLessThan(MAX_SHARE);
        assertThat(cluster.status().moves().size()).isZero();
        cluster.assertExact();
        assertThatThrownBy(() -> cluster.listTriangles("a-1", 1)).hasMessageContaining("has let go of its graph");

        assertThat(cluster.status().heldBackBy())
                .anyMatch(cause -> cause.name().equals("b-2") && cause.remedy().contains("`--memory-mb`"));

        // One replica is enough.
        restartWith(2 * graphBytes, List.of(world.machine("b-2")));
        watchUntil(status -> status.moves().isEmpty() && status.state() == Status.State.FRESH);
        cluster.assertExact();
    }

    @Test
    void aRecountThatCannotFitIsRescuedByMoreNodes() {
        long budgetBytes = cluster.node("b-1").memoryBytes() * 10 / 8;
        restartWith(budgetBytes, world.machines(1));
        loseAndRetireSiteC();
        watchUntil(status -> isHeldByMemoryAt(status, "b-1"));

        addNodesToSiteB(budgetBytes);
        watchUntil(status -> status.moves().isEmpty());

        assertThat(peakShare).isLessThan(MAX_SHARE);
        cluster.awaitWhole(2);
        cluster.grow(5);
        cluster.assertExact();
    }

    @Test
    void moreNodesEndTheRefusalsOfAFullSite() {
        long budgetBytes = cluster.node("b-1").memoryBytes() * 100 / 93;
        restartWith(budgetBytes, world.machines(1));
        assertThatThrownBy(() -> cluster.grow(1)).hasMessageContaining("memory budget");
        assertThatThrownBy(() -> cluster.operate(operations -> operations.replan(null)))
                .hasMessageContaining("no room");

        addNodesToSiteB(budgetBytes);
        watchUntil(status -> status.moves().isEmpty() && status.shortages().isEmpty());

        assertThat(peakShare).isLessThan(MAX_SHARE);
        cluster.awaitWhole(1);
        cluster.grow(5);
        cluster.assertExact();
    }

    @Test
    void aRecountAfterALostTallyNeedsRoomForOnlyOneGraph() {
        restartWith(graphBytes * 10 / 7, world.machines());
        world.machine("c-1").losePower();
        world.runFor(20_000);
        world.machine("c-2").wipe();
        cluster.start(world.machine("c-2"));

        watchUntil(status -> status.moves().isEmpty());

        assertThat(peakShare).isLessThan(MAX_SHARE);
        cluster.assertExact();
    }

    /** The times are simulated. A recount that gave way to the evicted graphs paused for 2 s before each step. */
    @Test
    void aReplanThatHasEvictedTheOldGraphsDoesNotGiveWayToThem() {
        cluster.grow(200);
        world.runFor(13_000);
        long budgetBytes = cluster.node("a-1").memoryBytes();
        cluster.operate(operations -> operations.replan(null));
        world.machines().forEach(Machine::losePower);
        world.runFor(20_000);
        for (Machine machine : world.machines()) {
            machine.setMemoryBytes(budgetBytes);
            cluster.start(machine);
            machine.setSlowness(30);
        }
        world.runFor(15_000);
        world.machines().forEach(machine -> machine.setSlowness(1));

        cluster.await(status -> status.moves().isEmpty(), 15_000);
        cluster.assertExact();
    }

    @Test
    void aReplanIsRefusedWhileTheGraphGrowsTooFastForBothToFit() {
        long budgetBytes = 4 * graphBytes;
        restartWith(budgetBytes, world.machines());
        while (cluster.node("a-1").memoryBytes() < 0.43 * budgetBytes) {
            cluster.grow(1);
        }
        assertThatThrownBy(() -> cluster.operate(operations -> operations.replan(null)))
                .hasMessageContaining("growth during the recount");

        world.runFor(25_000);
        cluster.operate(operations -> operations.replan(null));
        watchUntil(status -> status.moves().isEmpty());
        assertThat(peakShare).as("ingest is refused from 0.9").isLessThan(0.9);
    }

    @Test
    void aBacklogStopsAtTheBudget() {
        restartWith(cluster.node("d-1").memoryBytes() * 10 / 8, world.machines(3));
        world.machines(3).forEach(Machine::losePower);
        world.runFor(8_000);
        cluster.grow(100);
        world.runFor(15_000);
        world.machines(3).forEach(cluster::start);

        watchUntil(status -> isHeldByMemoryAt(status, "d-1") && isHeldByMemoryAt(status, "d-2"));
        assertThat(peakShare).isLessThan(MAX_SHARE);

        restartWith(4 * graphBytes, world.machines(3));
        cluster.awaitWhole(0);
        cluster.assertExact();
    }

    private void restartWith(long budgetBytes, List<Machine> machines) {
        for (Machine machine : machines) {
            machine.setMemoryBytes(budgetBytes);
            cluster.start(machine);
        }
        world.runFor(8_000);
    }

    private void addNodesToSiteB(long budgetBytes) {
        Topology larger = Topologies.of(List.of(2, 6, 2, 2), Settings.DEFAULT);
        larger.nodeNames(1).stream().skip(2).forEach(name -> {
            world.addMachine(name, 1).setMemoryBytes(budgetBytes);
            cluster.start(world.machine(name), larger);
        });
        cluster.operate(operations -> operations.replan(larger));
    }

    private void loseAndRetireSiteC() {
        world.machines(2).forEach(Machine::wipe);
        world.runFor(15_000);
        cluster.operate(operations -> operations.retire("c"));
    }

    private void watchUntil(Predicate<Status> condition) {
        cluster.await(
                status -> {
                    status.nodes().stream()
                            .filter(Status.Node::up)
                            .forEach(node -> peakShare =
                                    Math.max(peakShare, (double) node.memoryBytes() / node.memoryBudgetBytes()));
                    return condition.test(status);
                },
                90_000);
    }

    private static boolean isHeldByMemoryAt(Status status, String node) {
        return status.heldBackBy().stream()
                .anyMatch(cause -> cause.name().equals(node) && cause.detail().contains("memory budget"));
    }
}
