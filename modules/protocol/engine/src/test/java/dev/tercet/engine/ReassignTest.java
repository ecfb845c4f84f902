package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Assignment;
import dev.tercet.model.Settings;
import dev.tercet.model.Transfer;
import dev.tercet.platform.Counter;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Triples go to other duties, long after the lanes have dropped their edges. */
@Tag("slow")
class ReassignTest {
    private static final int HISTORY_S = 20;
    private static final List<String> SITES = List.of("a", "b", "c");

    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, new Settings(null, null, null, HISTORY_S, null).withParts(2, 2)));
    private final World world = cluster.world;

    @BeforeEach
    void fill() {
        cluster.startAll().fill(15);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void everyAnswerIsExactAndFreshAtEveryStage() {
        List<Integer> before = newest().owners();
        cluster.grow(20);
        giveAllTo("c");
        Status.Move first = move(cluster.status()).orElseThrow();
        long startMillis = world.elapsedMillis();
        while (move(cluster.status()).isPresent()) {
            long earlier = cluster.lastStamp();
            List<List<Long>> edgesThen = cluster.edgeRows();
            cluster.grow(1);
            world.runFor(3_000);
            assertThat(cluster.status().state()).isEqualTo(Status.State.FRESH);
            cluster.assertExact();
            cluster.assertListsTriangles("c-1");
            if (earlier > world.nowMillis() - 10_000) {
                cluster.assertExports(edgesThen, Moment.asOf(earlier));
            }
        }
        assertThat(newest().owners()).isNotEqualTo(before).containsOnly(2);
        assertThat(newest().held().subList(0, 2)).containsOnly(0L);
        assertThat(first.bytesLeft()).isPositive();
        assertThat((world.elapsedMillis() - startMillis) / 1_000)
                .isBetween(first.secondsLeft() / 2, 2 * first.secondsLeft());
        assertNothingIsLost();
    }

    @Test
    void anExportCannotMovePastTheSwitch() {
        giveAllTo("c");
        cluster.await(_ -> cluster.count(Counter.TRIPLE_SWITCHES) == 1, 120_000);
        Answers.ExportPage before =
                cluster.call("a-2", engine -> engine.answers().export(ExportTable.EDGES, 10, null, Moment.atLeast(0)));
        cluster.awaitInForce(stage -> stage.owners().stream().allMatch(owner -> owner == 2));

        Moment after = Moment.asOf(cluster.status().watermark());
        assertThatThrownBy(() -> cluster.call(
                        "a-2", engine -> engine.answers().export(ExportTable.EDGES, 10, before.next(), after)))
                .hasMessageContaining("changed duties");
    }

    @Test
    void theFilesOfADutyThatHasGivenAllAwayShrink() {
        // With this tuning, even a few changes make a rewrite due.
        world.machines().forEach(cluster.with(Tuning.from(Draw.random(new Random(1), true)))::start);
        world.runFor(8_000);
        giveAllTo("a");
        cluster.awaitWhole();
        long full = shardBytes(0);
        giveAllTo("c");
        cluster.awaitWhole();
        world.runFor(60_000);
        assertThat(shardBytes(0)).isLessThan(full / 2);
        assertNothingIsLost();
    }

    @Test
    void itSurvivesPowerCutsEverywhereWhileItCopiesAndWhileItDrops() {
        giveAllTo("c");
        List<Predicate<Assignment>> stages = List.of(
                stage -> stage.transfer() != null && !stage.transfer().drops(),
                stage -> stage.transfer() != null && stage.transfer().drops());
        for (Predicate<Assignment> stage : stages) {
            cluster.awaitInForce(stage);
            cluster.grow(2);
            world.machines().forEach(Machine::losePower);
            world.machines().forEach(cluster::start);
            world.runFor(8_000);
        }
        cluster.awaitWhole();
        assertNothingIsLost();
    }

    @Test
    void tCrossesALongStopAtOnceThoughACopyWasPausedMidway() {
        giveAllTo("c");
        cluster.await(_ -> newest().transfer() != null && newest().transfer().stride() > 0, 60_000);
        pauseAfterTheFirstStep();
        world.machines().forEach(Machine::kill);
        world.runFor(12 * 3_600_000L);
        world.machines().forEach(cluster::start);
        world.runFor(30_000);

        Status status = cluster.status();
        assertThat(status.now() - status.watermark()).as("the age of T").isLessThan(15_000);
        cluster.await(later -> move(later).isEmpty(), 240_000);
        cluster.awaitWhole();
        assertNothingIsLost();
    }

    @Test
    void itGoesOnAfterTheSiteThatItCopiesFromIsLost() {
        giveAllTo("c");
        cluster.awaitWhole();
        giveAllTo("b");
        cluster.awaitInForce(stage -> stage.transfer() != null);
        world.machines(2).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire("c"));
        cluster.grow(2);
        cluster.awaitWhole();
        assertThat(newest().owners()).containsOnly(1);
        assertNothingIsLost();
    }

    @Test
    void aSecondChangeAndACancellationTakeOverMidway() {
        List<Integer> before = newest().owners();
        giveAllTo("c");
        cluster.awaitInForce(stage -> stage.transfer() != null);
        cluster.grow(2);
        giveAllTo("b");
        cluster.awaitInForce(
                stage -> stage.transfer() != null && stage.transfer().copiesTo(1));
        cluster.grow(2);
        cluster.operate(Operations::cancelReassignment);
        cluster.awaitWhole();
        assertThat(newest().owners()).isEqualTo(before);
        assertThat(cluster.count(Counter.TRIPLE_SWITCHES)).isZero();

        giveAllTo("c");
        cluster.awaitWhole();
        assertNothingIsLost();
    }

    @Test
    void itIsRefusedWithoutRoomAndPausesWhenADiskFills() {
        Machine gaining = world.machine("c-1");
        gaining.fillDisk(800 << 20);
        world.runFor(3_000);
        assertThatThrownBy(() -> giveAllTo("c")).hasMessageContaining("no room");
        assertThat(cluster.status().moves()).isEmpty();

        gaining.fillDisk(8L << 30);
        world.runFor(3_000);
        giveAllTo("c");
        cluster.await(_ -> newest().transfer() != null, 10_000);
        gaining.fillDisk(800 << 20);
        world.runFor(60_000);
        assertThat(newest().transfer()).extracting(Transfer::stride).isEqualTo(0);
        assertThat(move(cluster.status()).orElseThrow().started()).isFalse();
        cluster.grow(2);
        cluster.assertExact();

        gaining.fillDisk(8L << 30);
        cluster.awaitWhole();
        assertNothingIsLost();
    }

    /** As when the nodes are stopped one after the other, so that T is late while the others still run. */
    private void pauseAfterTheFirstStep() {
        world.machines(2).forEach(Machine::kill);
        world.runUntil(() -> newest().transfer() != null && newest().transfer().stride() == 0, 30_000);
        assertThat(newest().transfer().stride()).isZero();
        assertThat(newest().transfer().first()).isBetween(1, Transfer.PLACES - 1);
    }

    private void giveAllTo(String duty) {
        cluster.operate(operations -> operations.reassign(allTo(duty)));
    }

    static Map<String, String> allTo(String duty) {
        Map<String, String> owners = new TreeMap<>();
        SITES.forEach(a -> SITES.forEach(b -> SITES.forEach(c -> owners.put(String.join(",", a, b, c), duty))));
        return owners;
    }

    private Assignment newest() {
        return cluster.record().newestRules().assignment();
    }

    private long shardBytes(int duty) {
        return world.machines().stream()
                .flatMap(machine -> machine.disk().files().stream()
                        .filter(path -> path.matches("graphs/" + duty + "-\\d+/shards/.*"))
                        .map(path -> machine.disk().read(path).length))
                .mapToLong(size -> size)
                .sum();
    }

    private static Optional<Status.Move> move(Status status) {
        return status.moves().stream()
                .filter(move -> move.part().equals(Status.Move.TRIPLES))
                .findFirst();
    }

    private void assertNothingIsLost() {
        cluster.grow(2);
        cluster.assertExact();
        cluster.assertExports(cluster.edgeRows(), Moment.atLeast(cluster.lastStamp()));
        cluster.assertDisksHoldEveryEdge();
    }
}
