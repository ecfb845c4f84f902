package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.engine.PermanentRecord.Kind;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Registry;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damage to the permanent record of one part, mostly together with a second fault. Most tests end with a power cut, after
 * which every edge is looked up on the disks again.
 */
@Tag("slow")
class RepairTest {
    /** A log keeps 200 epochs in memory, which must be less than {@link #COLD_MILLIS}. */
    private static final int EPOCH_MILLIS = 100;

    /** After this, new edges have left the lanes and the nodes' buffers. */
    private static final long COLD_MILLIS = 30_000;

    private static final long SCRUB_MILLIS = 40_000;
    private static final int HOME = 1;
    private static final int SHADOW = 2;
    private static final Part PART = new Part(HOME, 0);

    /** Site b lies in the middle and is the busiest, and so counts every triangle. Site c is nearest to it. */
    private static final List<Topology.Link> LINKS = List.of(
            new Topology.Link(List.of("a", "b"), 60, 1_000),
            new Topology.Link(List.of("b", "c"), 20, 1_000),
            new Topology.Link(List.of("a", "c"), 80, 1_000));

    /** Small files that are rewritten every few seconds, and otherwise the shipped values. */
    private static final Tuning CRAMPED = Tuning.from(new Draw() {
        @Override
        public long within(long shipped, long least, long most) {
            return shipped;
        }

        @Override
        public boolean cramped() {
            return true;
        }
    });

    private Cluster cluster;
    private World world;
    private Machine first;
    private Machine second;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void aFlippedBitInColdDataIsReportedAndRepairedWhileTheNodeRuns(Kind kind) {
        growCold(kind);
        long flippedMillis = world.nowMillis();
        on(first, kind).flipBit(0.5);

        awaitRepair(first);
        assertThat(cluster.node("b-1").scrubs())
                .filteredOn(scrub -> scrub.timesDamaged() > 0)
                .singleElement()
                .matches(scrub -> scrub.problem() == null && scrub.checked() >= flippedMillis);

        // Leave the repaired copy as the only one.
        world.machines(SHADOW).forEach(Machine::losePower);
        second.kill();
        PermanentRecord.allFiles(second, PART).forEach(second.disk()::delete);
        cluster.start(second);
        cluster.start(first);
        retireShadow();
    }

    @ParameterizedTest
    @EnumSource
    void twoReplicasRepairEachOtherAfterTheOtherSiteIsRetired(Kind kind) {
        growCold(kind);
        world.machines(SHADOW).forEach(Machine::losePower);
        on(first, kind).flipBit(0.3);
        on(second, kind).flipBit(0.6);

        retireShadow();
    }

    @ParameterizedTest
    @EnumSource
    void theyDoSoAfterAColdStartToo(Kind kind) {
        growCold(kind);
        world.machines().forEach(Machine::losePower);
        on(first, kind).erase(0.1, 0.3);
        on(second, kind).erase(0.5, 0.7);
        world.machines().stream().filter(machine -> machine.site() != SHADOW).forEach(cluster::start);

        retireShadow();
    }

    @ParameterizedTest
    @EnumSource(names = {"SHARD_FILE", "CHANGE_LOG"})
    void aFileThatHasLostItsFirstSectorStillRepairsTheOtherReplica(Kind kind) {
        growCold(kind);
        world.machines(SHADOW).forEach(Machine::losePower);
        on(first, kind).erase(0, 0.1);
        on(second, kind).flipBit(0.6);
        world.machines(HOME).forEach(cluster::start);

        retireShadow();
    }

    /** A log that has lost its end is only shorter, and has no gap. */
    @ParameterizedTest
    @EnumSource(names = {"SHARD_FILE", "CHANGE_LOG"})
    void theEndOfAFileIsSalvagedAlthoughNoOtherReplicaHasIt(Kind kind) {
        growCold(kind);
        world.machines(SHADOW).forEach(Machine::losePower);
        world.machines(HOME).forEach(Machine::kill);
        on(first, kind).erase(0, 0.1);
        on(second, kind).erase(0.6, 1);
        world.machines(HOME).forEach(cluster::start);

        retireShadow();
    }

    @ParameterizedTest
    @EnumSource(names = {"SHARD_FILE", "CHANGE_LOG"})
    void aRetiredSiteThatHasTheLastCopyCanBeRestored(Kind kind) {
        growCold(kind);
        world.machines(SHADOW).forEach(Machine::losePower);
        cluster.operate(operations -> operations.retire("c"));
        // Just before the restart, since a hot replica that noticed the damage would mend it from memory.
        world.machines(HOME).forEach(machine -> on(machine, kind).erase(0.3, 0.7));
        world.machines(HOME).forEach(cluster::start);
        world.runFor(10_000 + SCRUB_MILLIS);
        assertThat(cluster.status().redundant()).isFalse();

        cluster.operate(operations -> operations.restore("c"));
        world.machines(SHADOW).forEach(cluster::start);

        cluster.awaitWhole();
        cluster.assertDisksHoldEveryEdge();
    }

    /** Copying the shadow's files instead would make its damaged disk the last copy for a while. */
    @Test
    void aSiteThatReturnsComputesWhatTheOtherSitesLogHasLost() {
        growCold(Kind.SHARD_FILE);
        world.machines(HOME).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.grow(20);
        for (Machine shadow : world.machines(SHADOW)) {
            List<String> files = on(shadow, Kind.CHANGE_LOG).files();
            shadow.disk().delete(files.get(files.size() - 4));
        }
        world.runFor(SCRUB_MILLIS);

        world.machines(HOME).forEach(cluster::start);

        cluster.awaitWhole();
        assertThat(cluster.count(Counter.SHARD_COPIES)).isZero();
        cluster.assertDisksHoldEveryEdge();
    }

    /** The operator would go on to reuse its machines. The other site has lost the graph, the tally, or both. */
    @ParameterizedTest
    @ValueSource(strings = {HostedParts.GRAPHS, HostedParts.TALLIES, ""})
    void aSiteThatIsKnownToHaveTheLastCopyIsNotRetired(String lost) {
        growCold(Kind.SHARD_FILE);
        world.cutSite(HOME);
        for (Machine shadow : world.machines(SHADOW)) {
            shadow.kill();
            PermanentRecord.allFiles(shadow, PART).stream()
                    .filter(path -> path.startsWith(lost))
                    .forEach(shadow.disk()::delete);
        }
        world.machines(SHADOW).forEach(cluster::start);
        world.runFor(20_000);

        assertThat(cluster.status().heldBackBy())
                .isNotEmpty()
                .noneMatch(cause -> String.valueOf(cause.remedy()).contains("retire"));
        assertThatThrownBy(() -> cluster.operate(operations -> operations.retire("b")))
                .hasMessageContaining("no other site is running a complete copy of part");

        world.heal();
        cluster.awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    @ParameterizedTest
    @EnumSource
    void whatOneSiteLostComesFromTheOther(Kind kind) {
        growCold(kind);
        world.machines(HOME).forEach(machine -> on(machine, kind).erase(0.3, 0.7));
        awaitRepair(first);
        world.machines(SHADOW).forEach(machine -> on(machine, kind).erase(0.3, 0.7));
        awaitRepair(shadow());

        cluster.assertDisksHoldEveryEdge();
    }

    @Test
    void whatEveryReplicaLostComesFromTheLanes() {
        // While a site is away the lanes keep everything, and the other sites count on.
        start(Kind.CHANGE_LOG);
        cluster.grow(5);
        world.machines(SHADOW).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.grow(55);
        world.runFor(COLD_MILLIS);
        world.machines().forEach(Machine::losePower);
        world.machines(HOME).forEach(machine -> on(machine, Kind.CHANGE_LOG).erase(0.4, 0.8));

        cluster.startAll().awaitWhole();

        cluster.assertDisksHoldEveryEdge();
    }

    @ParameterizedTest
    @EnumSource(names = {"SHARD_FILE", "CHANGE_LOG"})
    void whatNobodyHasIsReportedAndNothingIsDeleted(Kind kind) {
        growCold(kind);
        byte[] intact = first.disk().read(on(first, kind).mainFile());
        long bytes = bytesOf(kind);
        cluster.replicas(PART).forEach(machine -> on(machine, kind).erase(0.3, 0.7));
        cluster.replicas(PART).forEach(cluster::start);

        world.runFor(2 * SCRUB_MILLIS);

        Status status = cluster.status();
        assertThat(status.redundant()).isFalse();
        assertThat(status.repairs()).anyMatch(repair -> repair.contains("b-1") && repair.contains("no replica"));
        assertThat(bytesOf(kind)).isGreaterThanOrEqualTo(bytes);
        assertThat(first.disk().read(on(first, kind).mainFile())).startsWith(Arrays.copyOf(intact, intact.length / 4));
        cluster.grow(2);
        world.runFor(5_000);
        world.machines().forEach(machine -> cluster.answersExactlyIfAtAll(machine.name(), Moment.LATEST));
    }

    @Test
    void whatOnlyTheMemoryHasIsWrittenAgain() {
        growCold(Kind.CHANGE_LOG);
        cluster.replicas(PART).forEach(machine -> on(machine, Kind.CHANGE_LOG).erase(0.3, 0.7));

        awaitRepair(first);

        cluster.assertDisksHoldEveryEdge();
    }

    @ParameterizedTest
    @EnumSource(names = {"SHARD_FILE", "CHANGE_LOG"})
    void aReplicaWithAFullDiskWaitsAndStillRepairsTheOther(Kind kind) {
        growCold(kind);
        world.machines(SHADOW).forEach(Machine::losePower);
        // The node may give up something for room, which is then taken too.
        first.fillDisk(0);
        world.runFor(15_000);
        first.fillDisk(0);
        on(first, kind).flipBit(0.3);
        on(second, kind).flipBit(0.6);

        world.runFor(2 * SCRUB_MILLIS);

        assertThat(cluster.status().repairs())
                .anyMatch(repair -> repair.contains("on b-1 is not verified") && repair.contains("no room"))
                .noneMatch(repair -> repair.contains("on b-2 is not verified"));
        first.freeDisk();
        retireShadow();
    }

    @ParameterizedTest
    @EnumSource
    void damageToBothEndsOfAMoveIsRepaired(Kind kind) {
        growCold(kind);
        on(first, kind).flipBit(0.3);
        on(second, kind).flipBit(0.6);
        Machine successor = replaceSecond();
        PermanentRecord copy = on(successor, kind);
        assertThat(world.runUntil(() -> copy.bytes() > 5_000, 60_000)).isTrue();
        copy.erase(0.3, 0.7);

        cluster.awaitWhole();
        world.runFor(SCRUB_MILLIS);
        cluster.assertDisksHoldEveryEdge();
    }

    @Test
    void aNodeThatWasAwayKeepsItsReplicasWhileTheirSuccessorsLackACopy() {
        growCold(Kind.SHARD_FILE);
        cluster.addNodes(SHADOW, 1);
        cluster.awaitWhole();
        Machine away = shadow();
        away.losePower();
        cluster.await(_ -> !cluster.replicas(PART).contains(away), 300_000);
        world.runFor(10_000);

        world.machines(HOME).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.start(away);
        world.runFor(30_000);
        assertThat(on(away, Kind.SHARD_FILE).files()).isNotEmpty();

        world.machines(HOME).forEach(cluster::start);
        cluster.awaitWhole();
        world.runFor(30_000);
        assertThat(PermanentRecord.allFiles(away, PART).isEmpty())
                .isEqualTo(!cluster.replicas(PART).contains(away));
    }

    @Test
    void aRegistryThatHasForgottenAMoveDoesNotMakeNodesDeleteTheirReplicas() {
        growCold(Kind.SHARD_FILE);
        cluster.addNodes(SHADOW, 1);
        cluster.awaitWhole();
        Registry.Document old = world.document(ClusterRecord.KEY);
        List<Machine> before = cluster.replicas(PART);
        cluster.remove(shadow());
        cluster.awaitWhole();
        Machine successor = shadow();
        assertThat(before).doesNotContain(successor);
        List<Machine> holders = cluster.replicas(PART);

        world.putDocument(ClusterRecord.KEY, old);
        world.machines().forEach(Machine::losePower);
        holders.forEach(cluster::start);
        world.machines(0).forEach(cluster::start);
        world.runFor(60_000);

        assertThat(holders)
                .allMatch(machine -> !on(machine, Kind.SHARD_FILE).files().isEmpty());
    }

    /** The edges end up either in the change log alone, or in shard files alone, once a short history has passed. */
    private void growCold(Kind kind) {
        start(kind);
        cluster.grow(60);
        world.runFor(kind == Kind.SHARD_FILE ? 2 * COLD_MILLIS : COLD_MILLIS);
        assertThat(first.disk().read(on(first, kind).mainFile()).length).isGreaterThan(20_000);
    }

    private void start(Kind kind) {
        boolean inFiles = kind == Kind.SHARD_FILE;
        Settings settings =
                new Settings(EPOCH_MILLIS, null, null, inFiles ? 6 : null, Settings.Routing.CENTRAL).withParts(1, 1);
        List<Topology.Site> sites = new ArrayList<>(Topologies.of(3, 2).sites());
        sites.set(
                HOME,
                new Topology.Site(
                        "b", "2", 100_000_000, 1_000_000, sites.get(HOME).nodes()));
        Topology topology = new Topology(sites, LINKS, settings);
        cluster = new Cluster(5, topology)
                .with(inFiles ? CRAMPED : Tuning.SHIPPED)
                .startAll();
        world = cluster.world;
        first = world.machine("b-1");
        second = world.machine("b-2");
        assertThat(cluster.replicas(PART)).map(Machine::site).containsExactlyInAnyOrder(HOME, HOME, SHADOW, SHADOW);
    }

    private Machine replaceSecond() {
        Machine added = cluster.addNodes(HOME, 1).getFirst();
        cluster.remove(second);
        return added;
    }

    private Machine shadow() {
        return cluster.replicas(PART).stream()
                .filter(machine -> machine.site() == SHADOW)
                .findFirst()
                .orElseThrow();
    }

    private static PermanentRecord on(Machine machine, Kind kind) {
        return new PermanentRecord(machine, PART, kind);
    }

    private void awaitRepair(Machine machine) {
        cluster.await(
                _ -> cluster.node(machine.name()).scrubs().stream().anyMatch(scrub -> scrub.timesDamaged() > 0),
                SCRUB_MILLIS);
        world.runFor(SCRUB_MILLIS);
        cluster.awaitWhole();
    }

    private void retireShadow() {
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire(cluster.topology.siteName(SHADOW)));
        cluster.awaitWhole();
        cluster.assertDisksHoldEveryEdge();
    }

    private long bytesOf(Kind kind) {
        return cluster.replicas(PART).stream()
                .mapToLong(machine -> on(machine, kind).bytes())
                .sum();
    }
}
