package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Registry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks with records of a lane are lost. If no copy is left, that must be told, and cost nothing but those records. */
@Tag("slow")
class LostLaneRecordsTest {
    private static final Settings ONE_LANE = Settings.DEFAULT.withParts(1, 1).withEpochs(500, 1);
    private static final long SUBSCRIBER = 1_900_000;

    @Test
    void theSpareOutlivesTheDisksOfTheLeaderAndItsPartnerInAPowerCut() {
        try (Cluster cluster = started(3, 2)) {
            cluster.growInEveryEpoch(11);
            List<Machine> holders = holders(cluster);
            cluster.world.machines().forEach(Machine::losePower);
            holders.forEach(Machine::wipe);
            cluster.startAll().awaitWhole();
            cluster.assertGraphsHoldEveryEdge();
        }
    }

    @Test
    void aSpareThatDidNotSurviveAPowerCutIsWaitedForUntilItIsRemoved() {
        try (Cluster cluster = started(List.of(3, 1, 1))) {
            cluster.growInEveryEpoch(3);
            Machine spare =
                    cluster.world.machine(holders(cluster).getFirst().name().equals("a-2") ? "a-3" : "a-2");
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().stream()
                    .filter(machine -> !machine.equals(spare))
                    .forEach(cluster::start);
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy())
                    .extracting(Status.Cause::name)
                    .contains(spare.name());

            cluster.remove(spare);
            cluster.awaitWhole();
            assertThat(cluster.record().topology().nodeNames()).doesNotContain(spare.name());
            assertThat(edges(cluster)).isEqualTo(cluster.edges());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void soIsTheLeaderOrItsPartner(int holder) {
        try (Cluster cluster = started(3, 2)) {
            cluster.growInEveryEpoch(3);
            Machine dead = holders(cluster).get(holder);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.world.machines().stream()
                    .filter(machine -> !machine.equals(dead))
                    .forEach(cluster::start);
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy())
                    .extracting(Status.Cause::name)
                    .contains(dead.name());

            cluster.remove(dead);
            cluster.awaitWhole();
            assertThat(cluster.record().topology().nodeNames()).doesNotContain(dead.name());
            assertThat(edges(cluster)).isEqualTo(cluster.edges());
        }
    }

    /** The bookmark shows that the other two disks are old, so the removal must not give the third up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalWaitsForTheOnlyGoodDiskAndStatusNamesIt(boolean isDiskLost) {
        try (Cluster cluster = started(List.of(2, 2, 2, 1, 1))) {
            cluster.world.cutSite(4);
            cluster.world.runFor(2_000);
            Machine dead = holders(cluster).getLast();
            List<Machine> others = cluster.world.machines(0);
            List<Machine.Backup> old = others.stream().map(Machine::backUp).toList();
            cluster.saveOneBatch();
            cluster.world.runFor(1_500);
            cluster.world.machines().forEach(Machine::kill);
            others.getFirst().rollBack(old.getFirst());
            others.getLast().rollBack(old.getLast());
            cluster.world.heal();
            cluster.world.machines().stream()
                    .filter(machine -> !machine.equals(dead))
                    .forEach(cluster::start);
            cluster.world.runFor(10_000);
            cluster.remove(dead);
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy())
                    .anyMatch(cause -> cause.name().equals(dead.name())
                            && String.valueOf(cause.remedy()).startsWith("start it"));

            if (isDiskLost) {
                startEmpty(cluster, List.of(dead));
                awaitAndAcceptLoss(cluster);
            } else {
                cluster.start(dead);
            }
            cluster.awaitWhole();
            assertThat(cluster.record().topology().nodeNames()).doesNotContain(dead.name());
            assertThat(edges(cluster) == cluster.edges()).isEqualTo(!isDiskLost);
        }
    }

    /** Two of the lane's three nodes are removed, so one disk alone would settle where its log ends. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "2, false", "2, true"})
    void norIsOneOldDiskBelievedWhenBothOthersAreRemoved(int survivor, boolean areDisksLost) {
        try (Cluster cluster = started(List.of(3, 2, 2, 1, 1))) {
            cluster.world.cutSite(4);
            cluster.world.runFor(2_000);
            List<Machine> holders = holders(cluster);
            Machine spare = cluster.world.machine(holders.getFirst().name().equals("a-2") ? "a-3" : "a-2");
            List<Machine> dead = new ArrayList<>(List.of(holders.getFirst(), spare, holders.getLast()));
            Machine left = dead.remove(survivor);
            Machine.Backup old = left.backUp();
            cluster.saveOneBatch();
            cluster.world.runFor(1_500);
            cluster.world.machines().forEach(Machine::kill);
            left.rollBack(old);
            cluster.world.heal();
            cluster.world.machines().stream()
                    .filter(machine -> !dead.contains(machine))
                    .forEach(cluster::start);
            cluster.world.runFor(10_000);
            cluster.remove(dead.getFirst());
            cluster.remove(dead.getLast());
            cluster.world.runFor(20_000);
            assertThat(cluster.status().heldBackBy())
                    .filteredOn(cause -> String.valueOf(cause.remedy()).startsWith("start it"))
                    .extracting(Status.Cause::name)
                    .contains(dead.getFirst().name(), dead.getLast().name());

            if (areDisksLost) {
                startEmpty(cluster, dead);
                awaitAndAcceptLoss(cluster);
            } else {
                dead.forEach(cluster::start);
            }
            cluster.awaitWhole();
            assertThat(edges(cluster) == cluster.edges()).isEqualTo(!areDisksLost);
        }
    }

    /** No epoch is counted while a site is cut off. The lane begins a ledger because its partner pauses. */
    @Test
    void aNewLedgerThatNobodyHasCountedIsMissedUntilADiskIsBack() {
        try (Cluster cluster = started(5, 1)) {
            cluster.world.cutSite(4);
            cluster.world.runFor(1_000);
            changePartner(cluster, 0);
            cluster.saveOneBatch();
            List<Machine> holders = holders(cluster);
            Machine.Backup disk = holders.getLast().backUp();
            cluster.world.heal();
            cluster.world.machines().forEach(Machine::kill);
            holders.forEach(Machine::wipe);
            cluster.startAll();
            awaitLoss(cluster, "a");

            putBack(cluster, holders.getLast(), disk);
            assertThat(edges(cluster)).isEqualTo(cluster.edges());
        }
    }

    @Test
    void twoOldDisksAreNoticedByWhatTheOtherNodesHaveReceived() {
        try (Cluster cluster = started(5, 1)) {
            cluster.world.cutSite(4);
            cluster.world.runFor(2_000);
            List<Machine> holders = holders(cluster);
            List<Machine.Backup> old = holders.stream().map(Machine::backUp).toList();
            cluster.saveOneBatch();
            cluster.world.runFor(2_000);
            holders.getFirst().rollBack(old.getFirst());
            holders.getLast().rollBack(old.getLast());
            holders.forEach(cluster::start);
            awaitLoss(cluster, "a");
        }
    }

    @Test
    void twoOldDisksAreNoticedByTheBookmarkAndTheNewestEndsTheWait() {
        try (Cluster cluster = started(5, 1)) {
            cluster.world.cutSite(4);
            cluster.world.runFor(2_000);
            List<Machine> holders = holders(cluster);
            List<Machine.Backup> old = holders.stream().map(Machine::backUp).toList();
            cluster.saveOneBatch();
            cluster.world.runFor(1_500);
            cluster.world.machines().forEach(Machine::kill);
            Machine.Backup newest = holders.getLast().backUp();
            holders.getFirst().rollBack(old.getFirst());
            holders.getLast().rollBack(old.getLast());
            cluster.world.heal();
            cluster.startAll();
            awaitLoss(cluster, "a");

            putBack(cluster, holders.getLast(), newest);
            assertThat(edges(cluster)).isEqualTo(cluster.edges());
        }
    }

    /** Nothing but the two copies' machines is within reach, so no other disk can know of the batch. */
    @Test
    void disksThatAllForgetTheirLastMomentLoseNothingEarlier() {
        afterAllDisksForget(
                (cluster, earlier) -> assertThat(edges(cluster)).isPositive().isEqualTo(earlier));
    }

    @Test
    @KnownBug(page = "every-copy-of-a-lane-is-old", failsWith = "the edges of a cluster that calls itself fresh")
    void andTheLossOfThatMomentIsNoticed() {
        afterAllDisksForget((cluster, _) -> {
            if (cluster.status().state() == Status.State.FRESH) {
                assertThat(edges(cluster))
                        .as("the edges of a cluster that calls itself fresh")
                        .isEqualTo(cluster.edges());
            } else {
                awaitLoss(cluster, "a");
            }
        });
    }

    /** @param judge is given the number of edges before the batch that was forgotten */
    private static void afterAllDisksForget(ObjLongConsumer<Cluster> judge) {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, ONE_LANE)).startAll()) {
            cluster.awaitWhole();
            cluster.world.cutSite(2);
            cluster.world.runFor(6_000);
            cluster.saveOneBatch();
            List<Machine> holders = holders(cluster);
            List<Machine.Backup> old = holders.stream().map(Machine::backUp).toList();
            // The fake registry keeps its documents apart from the voters' disks.
            Map<String, Registry.Document> documents = cluster.world.documents();
            long earlier = cluster.edges();
            cluster.saveOneBatch();
            cluster.world.machines().forEach(Machine::kill);
            holders.getFirst().rollBack(old.getFirst());
            holders.getLast().rollBack(old.getLast());
            documents.forEach(cluster.world::putDocument);
            cluster.world.heal();
            cluster.startAll().world.runFor(20_000);

            judge.accept(cluster, earlier);
        }
    }

    /** The same bytes would be there if the batch had never been sent, so the lane goes on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneOldDiskBesideAnEmptyOneIsReportedAsDoubtful(boolean areDisksBad) {
        try (Cluster cluster = started(5, 1)) {
            cluster.world.cutSite(4);
            cluster.world.runFor(2_000);
            List<Machine> holders = holders(cluster);
            Machine.Backup old = holders.getLast().backUp();
            Map<String, Registry.Document> documents = cluster.world.documents();
            cluster.saveOneBatch();
            cluster.world.machines().forEach(Machine::kill);
            if (areDisksBad) {
                holders.getFirst().wipe();
                holders.getLast().rollBack(old);
                documents.forEach(cluster.world::putDocument);
            }
            cluster.world.heal();
            cluster.startAll().awaitWhole();

            assertThat(cluster.count(Counter.DOUBTFUL_LANE_ENDS) > 0).isEqualTo(areDisksBad);
        }
    }

    /** The second batch is sent while the first is on its way, so no copy says that the first was confirmed. */
    @Test
    void aBatchThatIsDamagedEverywhereIsMissedAndTheNextOneIsKept() {
        try (Cluster cluster = started(5, 1)) {
            cluster.world.cutSite(4);
            cluster.world.runFor(2_000);
            List<Machine> holders = holders(cluster);
            Machine leader = cluster.world.machine("a-1");
            Ingest ingest = cluster.call("a-1", Engine::ingest);
            Ingest.Batch large = new Ingest.Batch(
                    "p",
                    1,
                    Edges.wrap(new Random(1).longs(600, 1_000_000, 1_800_000).toArray()));
            long stored = holders.getFirst().ledgerBytes();
            CompletableFuture<Long> stamp =
                    leader.start(() -> ingest.save(large).stamp());
            assertThat(cluster.world.runUntil(() -> holders.getFirst().ledgerBytes() > stored + 500, 1_000))
                    .isTrue();
            save(cluster, 2);
            cluster.world.machines().forEach(Machine::kill);
            holders.forEach(holder -> holder.disk().damageLedgerEntriesOver(500));
            cluster.world.heal();
            cluster.startAll();

            Operations.LostStamps lost = awaitAndAcceptLoss(cluster);
            assertThat(stamp.join()).isGreaterThan(lost.after()).isLessThanOrEqualTo(lost.through());
            cluster.awaitWhole();
            assertThat(edges(cluster)).isOne();
        }
    }

    @Test
    void anErasureThatIsGivenUpIsNotListedAsDone() {
        try (Cluster cluster = started(5, 1)) {
            save(cluster, 1);
            cluster.fill(3);
            // Counting stops before the ledger begins that will be lost, so no duty has any of its epochs.
            cluster.world.cutSite(4);
            cluster.world.runFor(1_000);
            changePartner(cluster, 0);
            cluster.call("a-1", engine -> engine.privacy().erase(List.of(SUBSCRIBER)));
            List<Machine> holders = holders(cluster);
            cluster.world.machines().forEach(Machine::kill);
            holders.forEach(holder -> holder.disk().damageLedgers(_ -> true));
            cluster.world.heal();
            cluster.startAll();
            awaitAndAcceptLoss(cluster);
            cluster.awaitWhole();

            long contacts = cluster.call(
                            "a-1", engine -> engine.answers().subscribers(List.of(SUBSCRIBER), Moment.LATEST))
                    .subscribers()
                    .getFirst()
                    .contacts();
            assertThat(cluster.call("a-1", engine -> engine.privacy().erasures(0, null))
                            .erasures())
                    .as("the listed erasures of a subscriber who is %s", contacts > 0 ? "still there" : "gone")
                    .hasSize(contacts > 0 ? 0 : 1);
            assertThat(cluster.call("b-1", engine -> engine.privacy().erasures(0, null))
                            .lost())
                    .hasSize(contacts > 0 ? 1 : 0);
        }
    }

    @Test
    void theEdgesCanBeBackedUpWhenALossCannotBeAccepted() {
        try (Cluster cluster = started(3, 1)) {
            cluster.fill(3);
            List<Machine> holders = holders(cluster);
            List<Machine.Backup> old = holders.stream().map(Machine::backUp).toList();
            cluster.grow(3);
            cluster.awaitWhole();
            // The lane's two nodes hold both replicas of a duty, which thus forgets epochs that T has passed.
            holders.getFirst().rollBack(old.getFirst());
            holders.getLast().rollBack(old.getLast());
            holders.forEach(cluster::start);
            assertThatThrownBy(() -> awaitAndAcceptLoss(cluster)).hasMessageContaining("restore a backup");
            assertThat(edges(cluster)).isPositive();

            Moment moment = cluster.status().lastReadableBeforeT().orElse(Moment.LATEST);
            List<long[]> rows = new ArrayList<>();
            assertThatCode(() -> {
                        String cursor = null;
                        do {
                            String from = cursor;
                            Answers.ExportPage page = cluster.call(
                                    "a-1", engine -> engine.answers().export(ExportTable.EDGES, 100_000, from, moment));
                            rows.addAll(List.of(page.rows()));
                            cursor = page.next();
                        } while (cursor != null);
                    })
                    .as("reading the edges for a backup")
                    .doesNotThrowAnyException();
            assertThat((long) rows.size())
                    .isPositive()
                    .isEqualTo(cluster.call("a-1", engine -> engine.answers().count(moment))
                            .edges());
        }
    }

    @Test
    void aBatchThatIsGivenUpCanBeSentAgain() {
        try (Cluster cluster = started(5, 1)) {
            cluster.fill(3);
            changePartner(cluster, 0);
            long stamp = save(cluster, 1);
            cluster.world.runFor(5_000);
            long lostStamp = save(cluster, 2);
            startEmpty(cluster, holders(cluster));

            Operations.LostStamps lost = awaitAndAcceptLoss(cluster);
            assertThat(stamp).isLessThanOrEqualTo(lost.after());
            assertThat(lostStamp).isGreaterThan(lost.after()).isLessThanOrEqualTo(lost.through());
            cluster.awaitWhole();
            assertThat(edges(cluster)).isEqualTo(cluster.edges() + 1);
            assertThatThrownBy(
                            () -> cluster.call("a-1", engine -> engine.ingest().stampOf("a", "p", 2)))
                    .as("a look-up does not deny an acknowledged batch")
                    .hasMessageContaining("cannot tell");

            assertThat(save(cluster, 2)).isGreaterThan(lost.through());
            cluster.awaitWhole();
            assertThat(edges(cluster)).isEqualTo(cluster.edges() + 2);
        }
    }

    @Test
    void aLossIsNotAcceptedIfOnlySomeDutiesHaveCountedTheBatches() {
        try (Cluster cluster = started(4, 1)) {
            cluster.growInEveryEpoch(41);
            List<Machine> holders = holders(cluster);
            cluster.world.machines().forEach(Machine::losePower);
            Machine.Backup disk = holders.getLast().backUp();
            holders.forEach(Machine::wipe);
            cluster.startAll();

            assertThatThrownBy(() -> awaitAndAcceptLoss(cluster)).hasMessageContaining("restore a backup");
            assertThatThrownBy(
                            () -> cluster.operate(operations -> operations.retire(siteOf(cluster, holders.getLast()))))
                    .hasMessageContaining("tercet accept-loss a/0");

            putBack(cluster, holders.getLast(), disk);
            assertThat(edges(cluster)).isEqualTo(cluster.edges());
        }
    }

    @Test
    void anOlderSegmentThatIsLostIsNamedAndCanBeGivenUp() {
        try (Cluster cluster = started(5, 1)) {
            cluster.world.cutSite(4);
            cluster.world.runFor(1_000);
            changePartner(cluster, 0);
            List<Machine> holders = holders(cluster);
            long stamp = save(cluster, 1);
            cluster.world.runFor(3_000);
            changePartner(cluster, 0);
            cluster.world.runFor(1_000);
            cluster.world.heal();
            cluster.world.machines().forEach(Machine::kill);
            holders.forEach(holder -> holder.disk().damageLedgers(_ -> true));
            cluster.startAll();

            Operations.LostStamps lost = awaitAndAcceptLoss(cluster);
            assertThat(stamp).isGreaterThan(lost.after()).isLessThanOrEqualTo(lost.through());
            cluster.awaitWhole();
            assertThat(edges(cluster)).isZero();
            assertThat(save(cluster, 1)).as("the stamp of a resend").isGreaterThan(lost.through());
            cluster.awaitWhole();
            assertThat(edges(cluster)).isOne();
        }
    }

    @Test
    void aLaneWhoseSitesAreBothRetiredGoesOnOnceItsLossIsAccepted() {
        try (Cluster cluster = started(List.of(2, 1, 1, 1, 1))) {
            cluster.fill(3);
            changePartner(cluster, 4);
            cluster.world.runFor(3_000);
            List<Machine> holders = holders(cluster, 4);
            holders.forEach(Machine::wipe);
            cluster.world.runFor(20_000);
            holders.forEach(lost -> cluster.operate(operations -> operations.retire(siteOf(cluster, lost))));

            awaitLoss(cluster, "e");
            cluster.operate(operations -> operations.acceptLoss("e", 0));
            cluster.awaitWhole();
            cluster.assertGraphsHoldEveryEdge();
        }
    }

    /** The first partner is also the shadow site, and to lose both would be to lose a duty. */
    private static void changePartner(Cluster cluster, int site) {
        List<Machine> holders = holders(cluster, site);
        holders.getLast().pause();
        cluster.await(_ -> !holders(cluster, site).equals(holders), 5_000);
        holders.getLast().resume();
    }

    private static void putBack(Cluster cluster, Machine machine, Machine.Backup disk) {
        machine.rollBack(disk);
        cluster.start(machine);
        cluster.awaitWhole();
    }

    private static Cluster started(int sites, int nodesPerSite) {
        return started(Collections.nCopies(sites, nodesPerSite));
    }

    private static Cluster started(List<Integer> nodesBySite) {
        Cluster cluster = new Cluster(5, Topologies.of(nodesBySite, ONE_LANE)).startAll();
        cluster.awaitWhole();
        return cluster;
    }

    private static void awaitLoss(Cluster cluster, String site) {
        cluster.world.runFor(20_000);
        assertThat(cluster.status().heldBackBy())
                .anyMatch(cause -> String.valueOf(cause.remedy()).contains("`tercet accept-loss " + site + "/0`"));
    }

    private static Operations.LostStamps awaitAndAcceptLoss(Cluster cluster) {
        awaitLoss(cluster, "a");
        return cluster.call("a-1", engine -> engine.operations().acceptLoss("a", 0));
    }

    private static long save(Cluster cluster, long sequence) {
        return cluster.call("a-1", engine -> engine.ingest().save(batch(sequence)))
                .stamp();
    }

    private static Ingest.Batch batch(long sequence) {
        return new Ingest.Batch("p", sequence, Edges.wrap(SUBSCRIBER, 1_800_000 + sequence));
    }

    private static long edges(Cluster cluster) {
        return cluster.call("a-1", engine -> engine.answers().count(Moment.LATEST))
                .edges();
    }

    private static String siteOf(Cluster cluster, Machine machine) {
        return cluster.topology.siteName(machine.site());
    }

    /** The lane's leader, and its partner. */
    private static List<Machine> holders(Cluster cluster) {
        return holders(cluster, 0);
    }

    private static List<Machine> holders(Cluster cluster, int site) {
        Status.Buffer lane = cluster.status().buffers().get(site);
        return List.of(cluster.world.machine(lane.node()), cluster.world.machine(lane.partner()));
    }

    private static void startEmpty(Cluster cluster, List<Machine> machines) {
        machines.forEach(Machine::wipe);
        machines.forEach(cluster::start);
    }
}
