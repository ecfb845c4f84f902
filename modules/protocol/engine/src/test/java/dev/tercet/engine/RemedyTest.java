package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test causes a wait that does not end by itself, does what status says, and sees the wait end. */
@Tag("slow")
class RemedyTest {
    private final Cluster cluster = new Cluster(5, Topologies.of(4, 3)).startAll();
    private final World world = cluster.world;

    @BeforeEach
    void fill() {
        cluster.grow(10);
        cluster.awaitWhole();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aLostSiteIsRetired() {
        world.machines(2).forEach(Machine::wipe);
        assertThat(awaitRemedy("c")).contains("c-1, c-2, c-3", "`tercet site retire c`");

        cluster.operate(operations -> operations.retire("c"));
        assertRecovers();
    }

    @Test
    void aSiteThatCannotBeRetiredIsStartedAgain() {
        world.machines(2).forEach(Machine::wipe);
        cluster.operate(operations -> operations.retire("c"));
        cluster.awaitWhole();
        world.machines(3).forEach(Machine::isolate);
        assertThat(awaitRemedy("d")).contains("d-1, d-2, d-3").doesNotContain("retire");

        world.heal();
        assertRecovers();
    }

    @Test
    void oneOfTheReplicasOfAPartIsStartedOnItsDisk() {
        Part part = new Part(2, 0);
        List<Machine> replicas = cluster.replicas(part);
        replicas.forEach(Machine::losePower);

        for (Machine replica : replicas) {
            assertThat(awaitRemedy(replica.name()))
                    .contains("`tercet node --config FILE --name " + replica.name() + " ");
        }

        replicas.getFirst().wipe();
        for (Machine emptied : replicas.subList(0, 3)) {
            PermanentRecord.allFiles(emptied, part).forEach(emptied.disk()::delete);
            cluster.start(emptied);
        }
        cluster.start(replicas.getLast());
        assertRecovers();
    }

    @Test
    void aRetirementNamesTheReplicasThatItWaitsFor() {
        world.machines(2).forEach(Machine::wipe);
        world.runFor(15_000);
        world.machine("d-2").losePower();
        world.machine("d-3").losePower();
        cluster.operate(operations -> operations.retire("c"));
        assertThat(awaitRemedy("d-2")).contains("--name d-2");

        cluster.start(world.machine("d-2"));
        assertThat(awaitRemedy("d-3"))
                .as("it holds the end of a lane of site c")
                .contains("--name d-3");
        cluster.start(world.machine("d-3"));
        assertRecovers();
    }

    @Test
    void theNodesThatHoldTheEndOfALaneAreStarted() {
        Status.Buffer lane = cluster.status().buffers().getLast();
        world.machine(lane.node()).losePower();
        world.machine(lane.partner()).losePower();
        Machine spare = world.machine(lane.node().equals("d-2") ? "d-3" : "d-2");
        spare.losePower();
        assertThat(awaitRemedy(lane.node())).contains("--name " + lane.node());
        assertThat(awaitRemedy(lane.partner())).contains("--name " + lane.partner());
        assertThat(cluster.status().shortages()).anyMatch(shortage -> shortage.contains("lane " + lane.lane()));

        cluster.start(world.machine(lane.node()));
        cluster.start(world.machine(lane.partner()));
        cluster.start(spare);
        assertRecovers();
    }

    @Test
    void aMachineThatDidNotSurviveAPowerLossIsReplacedByAnEmptyOne() {
        String absent = cluster.status().buffers().getLast().node();
        world.machines().forEach(Machine::losePower);
        world.machines().stream()
                .filter(machine -> !machine.name().equals(absent))
                .forEach(cluster::start);
        world.runFor(8_000);
        assertThat(awaitRemedy(absent)).contains("--name " + absent, "empty folder");
        assertThat(cluster.status().heldBackBy()).extracting(Status.Cause::name).containsOnly(absent);

        world.machine(absent).wipe();
        cluster.start(world.machine(absent));
        assertRecovers();
    }

    @Test
    void spaceIsFreedOnAFullDisk() {
        world.machines(3).forEach(machine -> machine.fillDisk(0));
        assertThat(awaitRemedy("d-2")).contains("free some space");

        world.machines(3).forEach(Machine::freeDisk);
        assertRecovers();
    }

    /** The simulated network goes by names, so here it is a cut that holds T back, not the addresses themselves. */
    @Test
    void newAddressesAreAdoptedWithoutAMove() {
        Topology moved = new Topology(
                cluster.topology.sites().stream()
                        .map(site -> site.withNodes(site.nodes().stream()
                                .map(node -> new Topology.Node(node.name(), "new-" + node.host(), 7000, 7100))
                                .toList()))
                        .toList(),
                cluster.topology.links(),
                cluster.topology.settings());
        world.machines().forEach(machine -> cluster.start(machine, moved));
        world.runFor(8_000);
        world.cutSite(3);
        assertThat(awaitRemedy("b-2")).contains("`tercet replan --config FILE`");
        assertThat(cause("b-2").orElseThrow().detail()).contains("at b-2:7000", "at new-b-2:7000");

        cluster.operate(operations -> operations.replan(moved));
        assertThat(cluster.status().heldBackBy()).extracting(Status.Cause::kind).containsExactly("site");
        assertThat(cluster.status().moves()).isEmpty();
    }

    /** The wait must still be there half a minute later. */
    private String awaitRemedy(String name) {
        cluster.await(_ -> cause(name).isPresent(), 60_000);
        world.runFor(30_000);
        assertThat(cluster.status().state()).isEqualTo(Status.State.FROZEN);
        return cause(name).orElseThrow().remedy();
    }

    private Optional<Status.Cause> cause(String name) {
        return cluster.status().heldBackBy().stream()
                .filter(cause -> cause.name().equals(name) && cause.remedy() != null)
                .findFirst();
    }

    private void assertRecovers() {
        cluster.await(status -> status.state() == Status.State.FRESH, 120_000);
        cluster.grow(2);
        cluster.assertExact();
    }
}
