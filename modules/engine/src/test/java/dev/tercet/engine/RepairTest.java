package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.membership.ClusterRecord;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.runtime.Registry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Damage to the permanent record, mostly together with a second fault. Most tests end with a recount, which reads every
 * edge from the disks again. Site b has more nodes than the others, so its edges are split differently.
 */
class RepairTest {
    /** After this, new edges have left the lanes and the nodes' buffers. */
    private static final long COLD_MILLIS = 45_000;

    private static final long SCRUB_MILLIS = 40_000;
    private static final int KEEPER = 2;

    private final Cluster cluster = new Cluster(5, Topologies.of(List.of(2, 4, 2, 2), Settings.DEFAULT)).startAll();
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
        byte[] intact = first.disk().read(record.mainFile());

        record.flipBit(0.5);

        cluster.await(status -> !status.redundant(), SCRUB_MILLIS);
        assertThat(cluster.status().repairs()).singleElement().asString().contains("c-1", "damaged");
        cluster.awaitWhole(0);
        assertThat(first.disk().read(record.mainFile())).startsWith(intact);
        assertThat(record.setAside()).isEmpty();
    }

    @Test
    void twoReplicasRepairEachOtherAfterTheOtherHolderIsRetired() {
        growCold();
        int lost = onlyOtherHolder();

        world.machines(lost).forEach(Machine::losePower);
        PermanentRecord.on(first).flipBit(0.3);
        PermanentRecord.on(second).flipBit(0.6);

        retire(lost);
        cluster.assertExact();
    }

    @Test
    void theyDoSoAfterAColdStartToo() {
        growCold();
        int lost = onlyOtherHolder();

        world.machines().forEach(Machine::losePower);
        PermanentRecord.on(first).erase(0.1, 0.3);
        PermanentRecord.on(second).erase(0.5, 0.7);
        world.machines().stream().filter(machine -> machine.site() != lost).forEach(cluster::start);

        retire(lost);
        cluster.assertExact();
    }

    @Test
    void whatBothReplicasLostComesFromOtherSitesHoweverTheyAreSplit() {
        growCold();

        world.machines(KEEPER).forEach(machine -> PermanentRecord.on(machine).erase(0.3, 0.7));
        awaitRepair();

        world.machines(1).forEach(machine -> PermanentRecord.on(machine).erase(0.3, 0.7));
        awaitRepair();
        assertRecountIsExact();
    }

    @Test
    void whatEveryReplicaLostComesFromTheLanes() {
        // While a site is away the lanes keep everything, and the other sites count on.
        cluster.grow(5);
        world.machines(3).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.grow(55);
        world.runFor(COLD_MILLIS);

        world.machines().forEach(Machine::losePower);
        world.machines().stream()
                .filter(machine -> machine.site() != 3)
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
        int away = onlyOtherHolder();
        world.cutSite(away);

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
        world.machines(onlyOtherHolder()).forEach(Machine::losePower);

        first.fillDisk(0);
        PermanentRecord.on(first).flipBit(0.3);
        PermanentRecord.on(second).flipBit(0.6);
        world.runFor(2 * SCRUB_MILLIS);
        assertThat(cluster.status().repairs())
                .anyMatch(repair -> repair.contains("on c-1 is not verified") && repair.contains("no room"))
                .noneMatch(repair -> repair.contains("on c-2 is not verified"));

        first.freeDisk();
        retire(onlyOtherHolder());
        cluster.assertExact();
    }

    @Test
    void damageToBothGenerationsDuringAChangeOfPlanIsRepaired() {
        growCold();

        world.machines().forEach(machine -> PermanentRecord.on(machine).flipBit(isFirstAtItsSite(machine) ? 0.3 : 0.6));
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
        cluster.await(status -> status.generation() == 1, 120_000);
        world.runFor(10_000);

        world.machines(3).forEach(Machine::losePower);
        cluster.start(first);
        world.runFor(30_000);
        assertThat(PermanentRecord.on(first).files()).isNotEmpty();

        world.machines(3).forEach(cluster::start);
        assertThat(world.runUntil(() -> PermanentRecord.on(first).files().isEmpty(), 120_000))
                .isTrue();
    }

    @Test
    void aRegistryThatHasForgottenAGenerationDoesNotMakeNodesDeleteIt() {
        cluster.grow(10);
        Registry.Document old = world.document(ClusterRecord.KEY);
        assertRecountIsExact();

        world.machines().forEach(Machine::losePower);
        world.putDocument(ClusterRecord.KEY, old);
        cluster.startAll();

        assertThat(new PermanentRecord(first, 1).files()).isNotEmpty();
        assertThat(first.haltReason()).get().asString().contains("newer than any generation in the registry");
    }

    private void growCold() {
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
        int next = cluster.status().generation() + 1;
        cluster.operate(operations -> operations.replan(null));
        cluster.awaitWhole(next);
        cluster.grow(2);
        cluster.assertExact();
    }

    /** A site, other than the one that the tests ask, without which the keeper has the only copies of some edges. */
    private int onlyOtherHolder() {
        List<Long> held = Json.read(world.document(ClusterRecord.KEY).bytes(), ClusterRecord.class)
                .generations()
                .getFirst()
                .plan()
                .held();
        return IntStream.of(1, 3)
                .filter(site -> (held.get(KEEPER) & held.get(site) & ~held.get(0) & ~held.get(4 - site)) != 0)
                .findFirst()
                .orElseThrow();
    }

    private long permanentBytes() {
        return world.machines().stream()
                .mapToLong(machine -> PermanentRecord.on(machine).files().stream()
                        .mapToLong(path -> machine.disk().read(path).length)
                        .sum())
                .sum();
    }

    private static boolean isFirstAtItsSite(Machine machine) {
        return machine.name().endsWith("-1") || machine.name().endsWith("-3");
    }
}
