package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Json;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.platform.Registry;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Damage to the permanent record, mostly together with a second fault. Most tests end with a recount, which reads every
 * edge from the disks again. Site b has more nodes than the others, so its edges are split differently.
 */
@Tag("slow")
class RepairTest {
    /** After this, new edges have left the lanes and the nodes' buffers. */
    private static final long COLD_MILLIS = 30_000;

    private static final long SCRUB_MILLIS = 40_000;
    private static final int KEEPER = 2;
    /** Without this site, the keeper has the only copies of some edges. */
    private static final int OTHER_HOLDER = 1;

    private final Cluster cluster = new Cluster(5, Topologies.of(List.of(2, 3, 2), Settings.DEFAULT)).startAll();
    private final World world = cluster.world;
    private final Machine first = world.machine("c-1");
    private final Machine second = world.machine("c-2");

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aFlippedBitInColdDataIsReportedAndRepairedWhileTheNodeRuns() {
        growCold();
        PermanentRecord record = PermanentRecord.on(first);

        long flippedMillis = world.nowMillis();
        record.flipBit(0.5);

        cluster.await(status -> !status.redundant(), SCRUB_MILLIS);
        assertThat(cluster.status().repairs()).singleElement().asString().contains("c-1", "damaged");
        cluster.awaitWhole(0);
        world.runFor(SCRUB_MILLIS);
        assertThat(record.setAside()).isEmpty();
        assertThat(cluster.node("c-1").scrubs())
                .filteredOn(scrub -> scrub.timesDamaged() > 0)
                .singleElement()
                .matches(scrub -> scrub.problem() == null && scrub.checked() >= flippedMillis);

        // Leave the repaired copy as the only one.
        world.machines(OTHER_HOLDER).forEach(Machine::losePower);
        second.kill();
        PermanentRecord.on(second).files().forEach(second.disk()::delete);
        cluster.start(second);
        cluster.start(first);
        retire(OTHER_HOLDER);
        cluster.assertExact();
    }

    @Test
    void twoReplicasRepairEachOtherAfterTheOtherHolderIsRetired() {
        growCold();

        world.machines(OTHER_HOLDER).forEach(Machine::losePower);
        PermanentRecord.on(first).flipBit(0.3);
        PermanentRecord.on(second).flipBit(0.6);

        retire(OTHER_HOLDER);
        cluster.assertExact();
    }

    @Test
    void theyDoSoAfterAColdStartToo() {
        growCold();

        world.machines().forEach(Machine::losePower);
        PermanentRecord.on(first).erase(0.1, 0.3);
        PermanentRecord.on(second).erase(0.5, 0.7);
        world.machines().stream()
                .filter(machine -> machine.site() != OTHER_HOLDER)
                .forEach(cluster::start);

        retire(OTHER_HOLDER);
        cluster.assertExact();
    }

    @Test
    void aFileThatHasLostItsFirstSectorStillRepairsTheOtherReplica() {
        growCold();

        world.machines(OTHER_HOLDER).forEach(Machine::losePower);
        PermanentRecord.on(first).erase(0, 0.1);
        PermanentRecord.on(second).flipBit(0.6);
        world.machines(KEEPER).forEach(cluster::start);

        retire(OTHER_HOLDER);
        cluster.assertExact();
    }

    /** A log that has lost its last file is only shorter, and has no gap. */
    @Test
    void theEndOfALogIsSalvagedAlthoughNoOtherLogReachesIt() {
        growCold();
        world.machines(OTHER_HOLDER).forEach(Machine::losePower);
        world.machines(KEEPER).forEach(Machine::kill);
        PermanentRecord.on(first).erase(0, 0.1);
        PermanentRecord.on(second).erase(0.6, 1);
        world.machines(KEEPER).forEach(cluster::start);

        retire(OTHER_HOLDER);
        cluster.assertExact();
    }

    @Test
    void aRetiredSiteThatHasTheLastCopyCanBeRestored() {
        growCold();
        world.machines(OTHER_HOLDER).forEach(Machine::losePower);
        world.machines(KEEPER).forEach(machine -> PermanentRecord.on(machine).erase(0.3, 0.7));
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire("b"));
        world.runFor(SCRUB_MILLIS);
        assertThat(cluster.status().moves().size()).isZero();

        cluster.operate(operations -> operations.restore("b"));
        world.machines(OTHER_HOLDER).forEach(cluster::start);

        cluster.awaitWhole(2);
        cluster.assertExact();
    }

    @Test
    void whatBothReplicasLostComesFromOtherSitesHoweverTheyAreSplit() {
        growCold();

        world.machines(KEEPER).forEach(machine -> PermanentRecord.on(machine).erase(0.3, 0.7));
        awaitRepair();

        world.machines(OTHER_HOLDER)
                .forEach(machine -> PermanentRecord.on(machine).erase(0.3, 0.7));
        awaitRepair();
        assertRecountIsExact();
    }

    /** A recount would hide the other slices' edges as repeats, so this looks at the size. */
    @Test
    void aPatchFromASiteThatIsSplitDifferentlyHasOnlyTheSlicesOwnEdges() {
        growCold();
        long bytes = permanentBytes();
        for (Machine machine : world.machines(OTHER_HOLDER)) {
            PermanentRecord record = PermanentRecord.on(machine);
            record.files().forEach(path -> record.erase(path, 0.2, 0.8));
        }
        awaitRepair();

        assertThat(permanentBytes()).isBetween(bytes, bytes * 11 / 10);
    }

    @Test
    void whatEveryReplicaLostComesFromTheLanes() {
        // While a site is away the lanes keep everything, and the other sites count on.
        cluster.grow(5);
        world.machines(OTHER_HOLDER).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.grow(55);
        world.runFor(COLD_MILLIS);

        world.machines().forEach(Machine::losePower);
        world.machines().stream()
                .filter(machine -> machine.site() != OTHER_HOLDER)
                .forEach(machine -> PermanentRecord.on(machine).erase(0.4, 0.8));
        cluster.startAll().awaitWhole(0);

        assertRecountIsExact();
    }

    @Test
    void whatNobodyHasIsReportedAndNothingIsDeleted() {
        growCold();
        byte[] intact = first.disk().read(PermanentRecord.on(first).mainFile());
        long bytes = permanentBytes();

        world.machines().forEach(machine -> PermanentRecord.on(machine).erase(0.3, 0.7));
        world.runFor(2 * SCRUB_MILLIS);

        Status status = cluster.status();
        assertThat(status.redundant()).isFalse();
        assertThat(status.repairs()).anyMatch(repair -> repair.contains("no replica within reach has them"));
        assertThat(permanentBytes()).isGreaterThanOrEqualTo(bytes);
        assertThat(first.disk().read(PermanentRecord.on(first).mainFile()))
                .startsWith(Arrays.copyOf(intact, intact.length / 4));
        cluster.grow(2);
        cluster.assertExact();
    }

    @Test
    void aDamagedFileIsKeptUntilASecondSiteHasGoodCopies() {
        growCold();
        world.cutSite(OTHER_HOLDER);

        PermanentRecord record = PermanentRecord.on(first);
        record.flipBit(0.5);
        world.runFor(3 * SCRUB_MILLIS);
        assertThat(record.setAside()).hasSize(1);

        world.heal();
        assertThat(world.runUntil(() -> record.setAside().isEmpty(), 3 * SCRUB_MILLIS))
                .isTrue();
    }

    @Test
    void aReplicaWithAFullDiskWaitsAndStillRepairsTheOther() {
        growCold();
        world.machines(OTHER_HOLDER).forEach(Machine::losePower);

        // The node gives up its snapshot for room, which is then taken too.
        first.fillDisk(0);
        world.runFor(15_000);
        first.fillDisk(0);
        PermanentRecord.on(first).flipBit(0.3);
        PermanentRecord.on(second).flipBit(0.6);
        world.runFor(2 * SCRUB_MILLIS);
        assertThat(cluster.status().repairs())
                .anyMatch(repair -> repair.contains("on c-1 is not verified") && repair.contains("no room"))
                .noneMatch(repair -> repair.contains("on c-2 is not verified"));

        first.freeDisk();
        retire(OTHER_HOLDER);
        cluster.assertExact();
    }

    @Test
    void damageToBothGenerationsDuringAChangeOfPlanIsRepaired() {
        growCold();

        PermanentRecord.on(first).flipBit(0.3);
        PermanentRecord.on(second).flipBit(0.6);
        PermanentRecord.on(world.machine("a-1")).erase(0.1, 0.9);
        PermanentRecord.on(world.machine("b-1")).erase(0.1, 0.9);
        cluster.operate(operations -> operations.replan(null));
        for (Machine machine : List.of(first, second)) {
            PermanentRecord next = new PermanentRecord(machine, 1);
            world.runUntil(
                    () -> !next.files().isEmpty() && machine.disk().read(next.mainFile()).length > 10_000, 60_000);
            next.erase(0.3, 0.7);
        }
        cluster.awaitWhole(1);
        world.runFor(SCRUB_MILLIS);

        assertRecountIsExact();
    }

    @Test
    void aNodeThatWasAwayKeepsItsOldGenerationWhileTheNewOneLacksACopy() {
        growCold();
        first.losePower();
        cluster.operate(operations -> operations.replan(null));
        cluster.await(status -> status.moves().isEmpty(), 120_000);
        world.runFor(10_000);

        world.machines(OTHER_HOLDER).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.start(first);
        world.runFor(30_000);
        assertThat(PermanentRecord.on(first).files()).isNotEmpty();

        world.machines(OTHER_HOLDER).forEach(cluster::start);
        assertThat(world.runUntil(() -> PermanentRecord.on(first).files().isEmpty(), 120_000))
                .isTrue();
    }

    @Test
    void aRegistryThatHasForgottenAGenerationDoesNotMakeNodesDeleteIt() {
        cluster.grow(10);
        Registry.Document old = world.document(ClusterRecord.KEY);
        assertRecountIsExact();

        world.putDocument(ClusterRecord.KEY, old);
        world.machines().forEach(Machine::losePower);
        cluster.startAll();

        assertThat(world.machines())
                .allMatch(machine -> !new PermanentRecord(machine, 1).files().isEmpty())
                .anyMatch(machine -> machine.haltReason().orElse("").contains("newer than any generation"));
    }

    private void growCold() {
        assertThat(classesOnlyAtKeeperAndOtherHolder()).isNotZero();
        cluster.grow(60);
        world.runFor(COLD_MILLIS);
    }

    private void awaitRepair() {
        cluster.await(status -> !status.redundant(), SCRUB_MILLIS);
        world.runFor(SCRUB_MILLIS);
        cluster.awaitWhole(0);
    }

    private void retire(int site) {
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire(cluster.topology.siteName(site)));
        cluster.awaitWhole(1);
    }

    private void assertRecountIsExact() {
        int next = cluster.status().moves().size() + 1;
        cluster.operate(operations -> operations.replan(null));
        cluster.awaitWhole(next);
        cluster.grow(2);
        cluster.assertExact();
    }

    private long classesOnlyAtKeeperAndOtherHolder() {
        Plan plan = Json.read(world.document(ClusterRecord.KEY).bytes(), ClusterRecord.class)
                .layout()
                .plan();
        return plan.counted(KEEPER) & plan.counted(OTHER_HOLDER) & ~plan.counted(0);
    }

    private long permanentBytes() {
        return world.machines().stream()
                .mapToLong(machine -> PermanentRecord.on(machine).files().stream()
                        .mapToLong(path -> machine.disk().read(path).length)
                        .sum())
                .sum();
    }
}
