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
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.platform.Counter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sites a to c have the prefixes 1 to 3. A quarter of the subscribers begin with 4, and so are spread by hash. */
@Tag("slow")
class PrefixTest {
    private static final int HISTORY_S = 20;

    private final Cluster cluster =
            new Cluster(5, Topologies.of(3, 2, new Settings(null, null, null, HISTORY_S, null).withParts(2, 2)));
    private final World world = cluster.world;

    @BeforeEach
    void fill() {
        cluster.startAll().grow(15);
        world.runFor(20_000);
        cluster.awaitWhole();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void everyAnswerIsExactAndFreshAtEveryStage() {
        cluster.operate(operations -> operations.movePrefix("1", "c"));
        Status.Move first = cluster.status().moves().getFirst();
        long startMillis = world.elapsedMillis();
        while (!cluster.status().moves().isEmpty()) {
            long earlier = cluster.lastStamp();
            List<List<Long>> edgesThen = cluster.edgeRows();
            cluster.growInEveryEpoch(3);
            world.runFor(3_000);
            assertThat(cluster.status().state()).isEqualTo(Status.State.FRESH);
            cluster.assertExact();
            cluster.assertListsTriangles("c-1");
            if (earlier > world.nowMillis() - 10_000) {
                cluster.assertExports(edgesThen, Moment.asOf(earlier));
            }
        }

        assertThat(prefixesAt(0)).isEmpty();
        assertThat(prefixesAt(2)).containsExactly("1", "3");
        assertThat(first.part()).isEqualTo(Status.Move.PREFIXES);
        assertThat(first.bytesLeft()).isPositive();
        assertThat((world.elapsedMillis() - startMillis) / 1_000)
                .isBetween(first.secondsLeft() / 2, 2 * first.secondsLeft());
        assertThat(cluster.record().territory().packing()).hasSize(1);
        assertNothingIsLost();
    }

    @Test
    void theEdgesOfANewPrefixAreCountedByOneDuty() {
        int duty = cluster.record().layout().plan().owner(1, 1, 1);
        assertThat(dutiesWithEdgesAmongFours()).hasSizeGreaterThan(1);

        cluster.operate(operations -> operations.movePrefix("4", "b"));
        cluster.awaitWhole();

        assertThat(dutiesWithEdgesAmongFours()).containsExactly(duty);
        assertNothingIsLost();
    }

    @Test
    void itSurvivesPowerCutsEverywhereWhileItCopiesAndWhileItDrops() {
        cluster.operate(operations -> operations.movePrefix("4", "b"));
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
        assertThat(prefixesAt(1)).containsExactly("2", "4");
        assertNothingIsLost();
    }

    @Test
    void aCancelledMoveLeavesNothingBehindThatCouldCountLater() {
        cluster.operate(operations -> operations.movePrefix("1", "c"));
        cluster.awaitInForce(stage -> stage.transfer() != null);
        cluster.grow(2);
        cluster.operate(Operations::cancelReassignment);
        cluster.awaitWhole();
        assertThat(cluster.count(Counter.PREFIX_SWITCHES)).isZero();

        // A copy that was left behind would miss this, and bring the edges back.
        cluster.erase(0);
        cluster.operate(operations -> operations.movePrefix("1", "c"));
        cluster.awaitInForce(stage -> stage.transfer() != null);
        cluster.operate(operations -> operations.movePrefix("4000", "a"));
        cluster.await(status -> status.moves().isEmpty(), 300_000);
        assertThat(prefixesAt(0)).containsExactly("4000");
        assertNothingIsLost();
    }

    @Test
    void anExportCannotMovePastTheSwitch() {
        cluster.operate(operations -> operations.movePrefix("1", "c"));
        cluster.await(_ -> cluster.count(Counter.PREFIX_SWITCHES) == 1, 120_000);
        Answers.ExportPage before =
                cluster.call("a-2", engine -> engine.answers().export(ExportTable.EDGES, 10, null, Moment.atLeast(0)));
        cluster.await(_ -> prefixesAt(0).isEmpty(), 20_000);
        Moment after = Moment.asOf(cluster.status().watermark());

        assertThatThrownBy(() -> cluster.call(
                        "a-2", engine -> engine.answers().export(ExportTable.EDGES, 10, before.next(), after)))
                .hasMessageContaining("changed duties");
    }

    @Test
    void aMoveIsRefusedWithoutRoomOrWithoutARegionToGoTo() {
        world.machines().forEach(machine -> machine.fillDisk(800 << 20));
        world.runFor(3_000);
        assertThatThrownBy(() -> cluster.operate(operations -> operations.movePrefix("4", "b")))
                .hasMessageContaining("no room");
        assertThatThrownBy(() -> cluster.operate(operations -> operations.movePrefix("04", "b")))
                .hasMessageContaining("digits");
        assertThat(cluster.status().moves()).isEmpty();

        world.machines().forEach(machine -> machine.fillDisk(8L << 30));
        world.runFor(3_000);
        cluster.operate(operations -> operations.moveRegion("b", "c"));
        assertThatThrownBy(() -> cluster.operate(operations -> operations.movePrefix("4", "b")))
                .hasMessageContaining("take-region");
    }

    @Test
    void aRegionStaysWhereItWasMovedAndOutlivesItsFirstSite() {
        cluster.operate(operations -> operations.moveRegion("b", "c"));
        cluster.awaitWhole();
        cluster.operate(operations -> operations.replan(null));
        cluster.awaitWhole();
        assertThat(prefixesAt(2)).containsExactly("2", "3");
        assertThat(cluster.record().replicas(new Part(1, 0))).contains("c-1", "c-2");

        world.machines(1).forEach(Machine::losePower);
        world.runFor(10_000);
        cluster.operate(operations -> operations.retire("b"));
        cluster.awaitWhole();
        cluster.assertGraphsHoldEveryEdge();
    }

    /** Two of five sites are each other's partners, and acknowledge batches without hearing of the move. */
    @Test
    void aMoveWaitsForLanesThatHaveNotHeardOfIt() {
        try (Cluster five = new Cluster(5, Topologies.of(5, 2, cluster.topology.settings())).startAll()) {
            five.grow(3);
            five.awaitWhole();
            int partner = five.record().layout().plan().partners().get(4).getFirst();
            five.world.scope().spawn("split", () -> {
                while (five.record().territory().packingNumber() == 0) {
                    five.world.scheduler().sleep(1);
                }
                for (int site = 0; site < 4; site++) {
                    if (site != partner) {
                        five.world.cutLink(site, partner);
                        five.world.cutLink(site, 4);
                    }
                }
            });
            five.operate(operations -> operations.movePrefix("1", "b"));
            five.world.runFor(12_000);
            five.sendBatchesTo("e-1");
            five.grow(40);
            five.world.heal();
            five.awaitWhole();

            five.assertGraphsHoldEveryEdge();
        }
    }

    private List<String> prefixesAt(int site) {
        return cluster.status().sites().get(site).regions().stream()
                .flatMap(region -> region.prefixes().stream())
                .toList();
    }

    /** An export lists each duty's two parts as shares of their own. */
    private List<Integer> dutiesWithEdgesAmongFours() {
        return IntStream.range(0, 3)
                .filter(duty -> Arrays.stream(cluster.call(
                                        "a-2",
                                        engine -> engine.answers()
                                                .export(ExportTable.EDGES, 100_000, 2 * duty + "/6", Moment.atLeast(0)))
                                .rows())
                        .anyMatch(edge -> edge[0] >= 4_000_000))
                .boxed()
                .toList();
    }

    private void assertNothingIsLost() {
        cluster.grow(2);
        cluster.assertExact();
        cluster.assertExports(cluster.edgeRows(), Moment.atLeast(cluster.lastStamp()));
        cluster.assertDisksHoldEveryEdge();
    }
}
