package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All nodes that hold the end of a lane's log start on empty folders, as when their disks fail to mount. */
@Tag("slow")
class LostLaneEndTest {
    private final Cluster cluster = new Cluster(5, Topologies.of(3, 2)).startAll();
    private final World world = cluster.world;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void nothingIsLostIfOneOfTheDisksComesBack() {
        cluster.grow(20);
        List<Machine> holders = holders();
        cluster.saveOneBatch();
        Machine.Backup disk = holders.getLast().backUp();
        startEmpty(holders);
        world.runFor(60_000);

        holders.getLast().rollBack(disk);
        cluster.start(holders.getLast());
        cluster.awaitWhole();
        cluster.grow(2);
        cluster.assertExact();
    }

    @Test
    void statusNamesTheNodesAndAcceptingTheLossEndsTheWait() {
        // The lanes move to site c, so that the three disks do not hold all the replicas of a part as well.
        world.cutLink(0, 1);
        world.runFor(10_000);
        cluster.grow(20);
        world.runFor(1_000);
        List<Machine> holders = holders();
        startEmpty(holders);
        world.heal();
        world.runFor(60_000);

        Status status = cluster.status();
        assertThat(status.state()).isEqualTo(Status.State.FROZEN);
        for (Machine holder : holders) {
            assertThat(status.heldBackBy())
                    .anyMatch(cause -> cause.name().equals(holder.name())
                            && String.valueOf(cause.remedy()).contains("tercet accept-loss"));
        }

        cluster.operate(operations -> operations.acceptLoss("a", 0));
        cluster.awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    /** Site b is down, so the duty that it shares with site a is left many epochs behind those of site c. */
    @Test
    void epochsThatWereEmptyNeedNotHaveBeenCountedEverywhere() {
        loseTheEndWhileSiteBIsDown(() -> {});

        acceptEveryLoss();

        cluster.awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    @Test
    @KnownBug(page = "loss-that-cannot-be-accepted", failsWith = "have been counted elsewhere")
    void aBatchThatOnlySomeDutiesHaveCountedCanBeGivenUp() {
        loseTheEndWhileSiteBIsDown(() -> cluster.grow(2));

        Throwable refusal = catchThrowable(this::acceptEveryLoss);

        // Nothing ends the bug, but the frozen T is still answered.
        assertThat(cluster.call("b-1", engine -> engine.answers().count(Moment.LATEST))
                        .edges())
                .as("the edges at the frozen T")
                .isPositive();
        assertThat(refusal).isNull();
        cluster.awaitWhole();
    }

    @Test
    void emptyEpochsCanBeGivenUpAfterEveryNodeHasRestarted() {
        loseTheEndWhileSiteBIsDown(() -> {});
        world.machines().forEach(Machine::kill);
        cluster.startAll();
        world.runFor(20_000);

        acceptEveryLoss();

        assertThat(cluster.call("b-1", engine -> engine.answers().count(Moment.LATEST))
                        .edges())
                .isEqualTo(cluster.edges());
        cluster.awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    private void loseTheEndWhileSiteBIsDown(Runnable meanwhile) {
        world.cutLink(0, 1);
        world.runFor(10_000);
        cluster.grow(3);
        world.runFor(20_000);
        world.machines(1).forEach(Machine::kill);
        world.runFor(15_000);
        meanwhile.run();
        world.runFor(5_000);
        startEmpty(holders());
        world.heal();
        world.machines(1).forEach(cluster::start);
        world.runFor(60_000);
    }

    /** Each ledger is a loss of its own, and status shows one at a time. */
    private void acceptEveryLoss() {
        for (int round = 0; round < 10 && cluster.status().state() == Status.State.FROZEN; round++) {
            if (cluster.status().heldBackBy().toString().contains("accept-loss a/0")) {
                cluster.operate(operations -> operations.acceptLoss("a", 0));
            }
            world.runFor(15_000);
        }
    }

    /** The leader of the lane that has taken the batches, and its partner, with the spare between them. */
    private List<Machine> holders() {
        Status.Buffer lane = cluster.status().buffers().stream()
                .max(Comparator.comparingLong(Status.Buffer::records))
                .orElseThrow();
        String spare = lane.node().equals("a-1") ? "a-2" : "a-1";
        return List.of(world.machine(lane.node()), world.machine(spare), world.machine(lane.partner()));
    }

    private void startEmpty(List<Machine> machines) {
        machines.forEach(Machine::wipe);
        machines.forEach(cluster::start);
    }
}
