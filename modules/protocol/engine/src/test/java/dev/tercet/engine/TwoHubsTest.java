package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.platform.Holding;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwoHubsTest {
    /** Its contacts lie in two regions. */
    private static final long HUB = 1_997_000;

    private static final int COMMON = 8_000;

    @Test
    void theHeapThatOneEdgeTakesDoesNotGrowWithItsCommonContacts() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1)))
                .with(OldData.withCramped("feed"))
                .startAll()) {
            long few = largestPieceAfterJoining(cluster, 1_000_000, 2_000);
            long many = largestPieceAfterJoining(cluster, 1_100_000, 8_000);

            assertThat(many).as("the largest piece of credits").isLessThan(2 * few);
        }
    }

    /** With this tuning the edge's credits go in bulk, and the tallies' entries of it are large. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600})
    void itsCreditsSurviveALossOfPowerAndReachReplicasThatWereAway(int millisUntilTheLoss) {
        try (Cluster cluster = new Cluster(millisUntilTheLoss, Topologies.of(3, 2, Cluster.FEW_SHARDS))
                .with(OldData.withCramped("feed", "tally"))
                .startAll()) {
            List<Machine> away = List.of(cluster.world.machine("b-2"), cluster.world.machine("c-1"));
            meet(cluster, HUB, COMMON);
            away.forEach(Machine::kill);
            cluster.world.runFor(5_000);

            long stamp = save(cluster, Edges.wrap(new long[] {HUB, HUB + 1}));
            cluster.world.runFor(millisUntilTheLoss);
            cluster.world.machine("a-2").losePower();
            cluster.start(cluster.world.machine("a-2"));
            assertEachHas(cluster, stamp, 2, 1);

            cluster.world.runFor(20_000);
            away.getLast().wipe();
            away.forEach(cluster::start);
            cluster.awaitWhole();
            cluster.world.machine("b-1").kill();
            cluster.world.machine("c-2").kill();
            cluster.world.runFor(5_000);
            assertEachHas(cluster, stamp, 2, 1);
            assertThat(cluster.world.machine("a-1").disk().files()).noneMatch(path -> path.contains("bulk"));
        }
    }

    @Test
    void itLeavesAgainWithAnErasedHub() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS))
                .with(OldData.withCramped("feed", "tally"))
                .startAll()) {
            largestPieceAfterJoining(cluster, HUB, COMMON);

            cluster.call("a-1", engine -> engine.privacy().erase(List.of(HUB)));
            Supplier<Long> whenDone =
                    () -> cluster.call("a-1", engine -> engine.privacy().erasures(0, null))
                            .erasures()
                            .getFirst()
                            .done();
            cluster.await(_ -> whenDone.get() != null, 600_000);
            long done = whenDone.get();

            assertEachHas(cluster, done, 1, 0);
        }
    }

    private static void assertEachHas(Cluster cluster, long stamp, long contacts, long triangles) {
        cluster.await(status -> status.watermark() >= stamp, 30_000);
        Moment moment = Moment.atLeast(stamp);
        assertThat(cluster.call("a-1", engine -> engine.answers().count(moment)).triangles())
                .isEqualTo(triangles * COMMON);
        for (long first = 0; first < COMMON; first += 1_000) {
            List<Long> numbers = LongStream.range(first, first + 1_000)
                    .mapToObj(index -> HUB + 2 + index)
                    .toList();
            assertThat(cluster.call("a-1", engine -> engine.answers().subscribers(numbers, moment))
                            .subscribers())
                    .hasSize(1_000)
                    .allMatch(row -> row.contacts() == contacts && row.triangles() == triangles);
        }
    }

    private static long largestPieceAfterJoining(Cluster cluster, long hub, int common) {
        meet(cluster, hub, common);
        count(cluster, Edges.wrap(new long[] {hub, hub + 1}));
        return cluster.world.machines().stream()
                .mapToLong(machine -> machine.platform().counters().largestPiece(Holding.CREDITS))
                .max()
                .orElseThrow();
    }

    private static void meet(Cluster cluster, long hub, int common) {
        for (long first = hub + 2; first < hub + 2 + common; first += 500) {
            Edges calls = new Edges(0);
            LongStream.range(first, first + 500).forEach(contact -> {
                calls.add(hub, contact);
                calls.add(hub + 1, contact);
            });
            count(cluster, calls);
        }
    }

    private static long save(Cluster cluster, Edges calls) {
        return cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, calls)))
                .stamp();
    }

    private static void count(Cluster cluster, Edges calls) {
        long stamp = save(cluster, calls);
        cluster.call("a-1", engine -> engine.answers().count(Moment.atLeast(stamp)));
    }
}
