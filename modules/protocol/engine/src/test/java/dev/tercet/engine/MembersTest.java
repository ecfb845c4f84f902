package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines and sites that come and go. */
class MembersTest {
    private final Topology topology = Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 1));

    @Test
    void aMachineThatHasBeenReplacedAtAnotherAddressDoesNotStart() {
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            cluster.awaitWhole();
            Machine machine = cluster.world.machine("b-2");
            Machine.Backup replaced = machine.backUp();
            cluster.start(machine);
            cluster.world.runFor(10_000);
            Topology.Node listed = topology.node("b-2").orElseThrow();
            Topology.Node elsewhere = new Topology.Node("b-2", "elsewhere", listed.port(), listed.httpPort());

            // A node may move with its disk, or stay with an old one.
            checkAtStart(cluster, elsewhere);
            machine.rollBack(replaced);
            checkAtStart(cluster, listed);

            assertThatThrownBy(() -> checkAtStart(cluster, elsewhere)).hasMessageContaining("has been replaced");
        }
    }

    @Test
    void norDoesItOnAnEmptyDiskWhileItsSuccessorRuns() {
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            Topology.Node elsewhere = withB2Elsewhere().node("b-2").orElseThrow();
            Platform empty = cluster.world.addMachine("old", 1).boot();

            assertThatThrownBy(() -> check(cluster, elsewhere, empty)).hasMessageContaining("has been replaced");

            cluster.world.machine("b-2").kill();
            cluster.world.runFor(1_000);
            check(cluster, elsewhere, empty);
        }
    }

    @Test
    void aNodeThatHasMovedMayStartOnceWithoutItsVolume() {
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            Machine machine = cluster.world.machine("b-2");
            Machine.Backup volume = machine.backUp();
            machine.wipe();
            cluster.start(machine, withB2Elsewhere());
            cluster.world.runFor(5_000);
            machine.rollBack(volume);

            assertThatCode(() ->
                            checkAtStart(cluster, withB2Elsewhere().node("b-2").orElseThrow()))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aMachineThatWakesUpAfterItHasBeenReplacedHalts() {
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            Machine old = cluster.world.machine("b-2");
            old.pause();
            cluster.world.runFor(5_000);
            Machine successor = cluster.world.addMachine("new", 1);
            Platform platform = successor.boot();
            successor.run(() -> Witness.begin(
                    platform, withB2Elsewhere().node("b-2").orElseThrow(), cluster.world.document(Witness.key("b-2"))));
            cluster.operate(operations -> operations.replan(withB2Elsewhere()));

            old.resume();
            cluster.world.runFor(5_000);

            assertThat(old.haltReason()).get().asString().contains("has been replaced");
        }
    }

    private Topology withB2Elsewhere() {
        List<Topology.Site> sites = new ArrayList<>(topology.sites());
        List<Topology.Node> nodes = sites.get(1).nodes();
        Topology.Node moved = new Topology.Node(
                "b-2", "elsewhere", nodes.getLast().port(), nodes.getLast().httpPort());
        sites.set(1, sites.get(1).withNodes(List.of(nodes.getFirst(), moved)));
        return new Topology(sites, topology.links(), topology.settings());
    }

    @Test
    void ofTwoFoundingSitesAndAThirdTheOneWithASingleVoterCanBeRetired() {
        ClusterRecord record = Founding.record(Topologies.withoutLastRegion(topology), 1, 0);

        assertThat(record.obstacleToRetiring(1)).isEmpty();
        assertThat(record.obstacleToRetiring(0)).isPresent();
        assertThat(record.isMajority(site -> site != 1)).isTrue();
        assertThat(record.isMajority(site -> site != 0)).isFalse();
        assertThat(record.isMajority(site -> site == 0)).isFalse();
    }

    @Test
    void aLeavingNodeLeadsWhileItsNeighbourIsDown() {
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            cluster.fill(5);
            cluster.remove(cluster.world.machine("b-2"));
            cluster.world.machine("b-1").kill();

            assertGoesOnWithBatchesAt("b-2", cluster);

            cluster.start(cluster.world.machine("b-1"));
            cluster.awaitWhole();
            cluster.assertExact();
        }
    }

    @Test
    void leavingNodesHoldTheSecondCopiesUntilTheirSuccessorsAreUp() {
        Topology old = topology.withoutNodes(List.of("b-2", "c-2"));
        Topology wanted = topology.withoutNodes(List.of("b-1", "c-1"));
        try (Cluster cluster = new Cluster(5, old).startAll()) {
            cluster.fill(5);
            List<Machine> successors = List.of(cluster.world.addMachine("b-2", 1), cluster.world.addMachine("c-2", 2));
            successors.forEach(Machine::boot);
            cluster.operate(operations -> operations.replan(wanted));
            cluster.start(cluster.world.machine("a-2"));
            cluster.start(cluster.world.machine("b-1"));

            assertGoesOnWithBatchesAt("a-2", cluster);

            successors.forEach(machine -> cluster.start(machine, wanted));
            cluster.awaitWhole();
            cluster.assertExact();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaneStaysWithTheNeighbourThatAloneCanReadItsReceipts(boolean isTakenForDead) {
        try (Cluster cluster = new Cluster(5, topology).startAll()) {
            Machine leader = cluster.world.machine("a-1");
            Machine neighbour = cluster.world.machine("a-2");
            neighbour.kill();
            cluster.world.runFor(10_000);
            List<Long> stamps = saveNamedBatches(cluster);
            cluster.world.runFor(5_000);
            int partners = topology.siteOf(cluster.status().buffers().getFirst().partner());
            neighbour.lose(leader);
            cluster.world.machines(partners).forEach(neighbour::lose);
            cluster.start(neighbour);
            cluster.world.runFor(90_000);
            if (isTakenForDead) {
                leader.pause();
                cluster.world.runFor(8_000);
                leader.resume();
                cluster.world.runFor(15_000);
            }

            assertThat(saveNamedBatches(cluster)).isEqualTo(stamps);
        }
    }

    private static List<Long> saveNamedBatches(Cluster cluster) {
        return cluster.call(
                "a-1",
                engine -> LongStream.rangeClosed(1, 4)
                        .mapToObj(sequence -> engine.ingest()
                                .save(new Ingest.Batch("feed", sequence, Edges.wrap(new long[] {sequence, 9})))
                                .stamp())
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"a-1", "b-1", "c-1"})
    void aSlowDiskLeavesTFreshWhileAMachineIsBeingReplaced(String slow) {
        try (Cluster cluster = new Cluster(5, topology.withoutNodes(List.of("a-2", "b-2", "c-2"))).startAll()) {
            cluster.fill(5);
            cluster.world.addMachine("b-2", 1).boot();
            cluster.operate(operations -> operations.replan(topology.withoutNodes(List.of("a-2", "b-1", "c-2"))));
            cluster.world.runFor(10_000);
            cluster.world.machine(slow).disk().slowSyncs(12_000);
            for (int second = 0; second < 90; second++) {
                cluster.world.runFor(1_000);
                assertThat(cluster.world.nowMillis() - cluster.status().watermark())
                        .as("the age of T")
                        .isLessThan(15_000);
            }
        }
    }

    private static void assertGoesOnWithBatchesAt(String node, Cluster cluster) {
        cluster.world.runFor(20_000);
        assertThat(cluster.status().state()).isEqualTo(Status.State.FRESH);
        // A dead node's copies are made again at about this time, once each.
        long repairs = -1;
        for (int waits = 0; repairs != cluster.count(Counter.SEGMENT_REPAIRS); waits++) {
            assertThat(waits).as("the waits for the repairs to end").isLessThan(3);
            repairs = cluster.count(Counter.SEGMENT_REPAIRS);
            cluster.world.runFor(2_000);
        }
        cluster.sendBatchesTo(node);
        cluster.grow(3);
        cluster.world.runFor(5_000);
        cluster.assertExact();
        assertThat(cluster.count(Counter.SEGMENT_REPAIRS))
                .as("copies are not moved from one leaving node to another")
                .isEqualTo(repairs);
    }

    private static void checkAtStart(Cluster cluster, Topology.Node self) {
        cluster.world.bootAll();
        Platform platform = cluster.world.machine(self.name()).platform();
        check(cluster, self, platform);
    }

    private static void check(Cluster cluster, Topology.Node self, Platform platform) {
        LongFunction<CompletableFuture<?>> timer = millis -> platform.scope().async(() -> {
            platform.scheduler().sleep(millis);
            return true;
        });
        cluster.world.await(Witness.checkFor(self, platform.disk(), platform.scheduler(), timer)
                .apply(platform.registry()));
    }
}
