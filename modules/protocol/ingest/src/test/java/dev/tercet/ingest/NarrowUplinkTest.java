package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every link of one site carries 2 Mbit/s, and its lane is idle until a large batch arrives. */
@Tag("slow")
class NarrowUplinkTest {
    @Test
    void aBatchThatWouldHoldTBackIsRefusedUntilTheLinksAreWideAgain() {
        try (Cluster cluster = narrow()) {
            assertThatThrownBy(() -> cluster.save("a-1", Cluster.batch("p", 1, 600_000)))
                    .hasMessageContaining("too narrow");
            cluster.world.runFor(20_000);
            assertThat(cluster.worstLagMillis).isLessThan(15_000);

            cluster.world.heal();
            assertThat(cluster.save("a-1", Cluster.batch("p", 1, 600_000))).isPositive();
        }
    }

    @Test
    void batchesOfAnySizeLeaveTFresh() {
        try (Cluster cluster = narrow()) {
            for (int records = 50_000; records <= 250_000; records += 25_000) {
                var _ = cluster.send("a-1", Cluster.batch("p", records, records));
                cluster.world.runFor(20_000);
            }
            assertThat(cluster.worstLagMillis).isLessThan(15_000);
            assertThat(cluster.readers.get("c-1").batches).containsKeys(50_000L, 75_000L);
        }
    }

    @Test
    void aLinkThatHasJustNarrowedLeavesTFresh() {
        try (Cluster cluster = wide()) {
            assertThat(cluster.save("a-1", Cluster.batch("p", 1, 600_000))).isPositive();
            cluster.world.runFor(2_000);
            narrow(cluster);
            var _ = cluster.send("a-1", Cluster.batch("p", 2, 600_000));
            cluster.world.runFor(20_000);
            assertThat(cluster.worstLagMillis)
                    .as("the worst lag after the links have narrowed")
                    .isLessThan(15_000);
        }
    }

    @Test
    void aWithdrawnBatchIsNotCountedUntilItIsSentAgain() {
        try (Cluster cluster = wide()) {
            assertThat(cluster.save("a-1", Cluster.batch("p", 1, 600_000))).isPositive();
            cluster.world.runFor(2_000);
            var sent = narrow(cluster).send("a-1", Cluster.batch("p", 2, 600_000));
            cluster.world.runFor(30_000);
            assertThat(sent).isCompletedExceptionally();
            assertThat(cluster.readers.values()).allMatch(reader -> !reader.batches.containsKey(2L));
            assertThat(Cluster.failureOf(() -> cluster.stampOf("a-1", "a", Cluster.batch("p", 2, 0))))
                    .isEqualTo(ErrorCode.NOT_FOUND);

            cluster.world.heal();
            cluster.world.runFor(10_000);
            assertCountedOnce(cluster, 2, cluster.save("a-1", Cluster.batch("p", 2, 600_000)), 600_000);
        }
    }

    @Test
    void aBatchWhosePartnerIsLostIsStampedAgainAndCountedOnce() {
        try (Cluster cluster = wide()) {
            assertThat(cluster.save("a-1", Cluster.batch("p", 1, 100_000))).isPositive();
            cluster.world.cutLink(
                    0,
                    cluster.world.machine(cluster.lanes().getFirst().partner()).site());
            long sentMillis = cluster.world.nowMillis();
            var large = cluster.send("a-1", Cluster.batch("p", 2, 100_000));
            var resent = cluster.send("a-1", Cluster.batch("p", 2, 100_000));
            var small = cluster.send("a-1", Cluster.batch("p", 3, 10));

            long stamp = cluster.world.await(large).stamp();
            assertThat(stamp).isGreaterThan(sentMillis + 1_000);
            assertThat(cluster.world.await(resent).stamp()).isEqualTo(stamp);
            assertCountedOnce(cluster, 2, stamp, 100_000);
            assertCountedOnce(cluster, 3, cluster.world.await(small).stamp(), 10);
        }
    }

    private static void assertCountedOnce(Cluster cluster, long batch, long stamp, int edges) {
        cluster.awaitFresh();
        assertThat(cluster.readers.values())
                .allSatisfy(reader ->
                        assertThat(reader.batches.get(batch)).containsExactly(new Cluster.Sighting(stamp, edges)));
    }

    private static Cluster wide() {
        return new Cluster(1, Topologies.of(3, 1, new Settings(null, 1, null, null, null)));
    }

    private static Cluster narrow() {
        return narrow(wide());
    }

    private static Cluster narrow(Cluster cluster) {
        cluster.world.starveLink(0, 1, 2);
        cluster.world.starveLink(0, 2, 2);
        cluster.worstLagMillis = 0;
        return cluster;
    }
}
