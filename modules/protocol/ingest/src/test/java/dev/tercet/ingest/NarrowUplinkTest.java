package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** A burst shows a far higher speed than the batches after it, which still show all that the next one needs. */
    @Test
    void aBusyLinkIsNotMeasuredAgainWhenABurstIsForgotten() {
        try (Cluster cluster = wide()) {
            for (int batch = 1; batch <= 10; batch++) {
                cluster.save("a-1", Cluster.batch("warm", batch, 50_000));
                cluster.world.runFor(1_000);
            }
            for (int batch = 11; batch <= 14; batch++) {
                var _ = cluster.send("a-1", Cluster.batch("burst", batch, 50_000));
            }
            List<Long> millis = new ArrayList<>();
            for (int batch = 15; batch <= 30; batch++) {
                cluster.world.runFor(1_000);
                long sentMillis = cluster.world.nowMillis();
                cluster.save("a-1", Cluster.batch("p", batch, 50_000));
                millis.add(cluster.world.nowMillis() - sentMillis);
            }
            assertThat(Collections.max(millis) - Collections.min(millis))
                    .as("the spread of %s, where a round trip takes 40 virtual ms", millis)
                    .isLessThan(30);
        }
    }

    /** Each batch has 50 kB, so the traffic is eight or ten times what the links then carry. */
    @ParameterizedTest(name = "{1} batches a second on {0} Mbit/s")
    @CsvSource({"1, 20", "2, 50"})
    void manySmallBatchesLeaveTFreshAndAreMostlySavedOrRefused(double mbitS, int perS) {
        try (Cluster cluster = wide()) {
            List<ErrorCode> outcomes = narrowUnderLoad(cluster, mbitS, perS, 10_000);
            assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(15_000);
            assertThat(Collections.frequency(outcomes, ErrorCode.IN_DOUBT))
                    .as("the batches in doubt")
                    .isLessThan(Collections.frequency(outcomes, null) / 2);
        }
    }

    @Test
    @KnownBug(page = "uplink-that-all-but-closes", failsWith = "the age of T")
    void aLinkThatNarrowsToAnEightiethOfItsTrafficLeavesTFresh() {
        try (Cluster cluster = wide()) {
            narrowUnderLoad(cluster, 0.5, 50, 20_000);
            // Nothing bounds the bug but the return of the links. T is 25 s old by then.
            cluster.world.heal();
            cluster.awaitFresh();
            assertThat(cluster.worstLagMillis).as("what the bug costs").isLessThan(45_000);
            assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(15_000);
        }
    }

    /** What was stamped after the narrowing takes 20 s on such a link. Only some timings show the bug. */
    @Test
    void onceItsLoadHasEndedTheWatermarkMovesOnThoughItStaysNarrow() {
        for (int seed = 1; seed <= 8; seed++) {
            try (Cluster cluster = wide(seed)) {
                narrowUnderLoad(cluster, 0.5, 50, 20_000);
                Throwable standstill = catchThrowable(cluster::awaitFresh);

                // The bug ends with the return of the links.
                cluster.world.heal();
                assertThat(catchThrowable(cluster::awaitFresh) == null)
                        .as("T is fresh on wide links")
                        .isTrue();
                assertThat(standstill).isNull();
            }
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

    /** Each batch of site c gets a ticket from site a, and hands it back a round trip later. */
    @Test
    void aSiteWhoseLargeBatchesAreAllRefusedLeavesTurnsForTheOthers() {
        try (Cluster cluster = wide()) {
            cluster.millisPerBatch = 1_000;
            cluster.world.starveLink(2, 0, 2);
            cluster.world.starveLink(2, 1, 2);
            Ingest.Batch tooLarge = Cluster.batch(null, 1, 200_000);
            Senders others = new Senders(cluster, 20_000, 1, 100);
            for (int tick = 0; tick < 600; tick++) {
                var _ = cluster.send("c-1", tooLarge);
                if (tick >= 200 && tick % 40 == 0) {
                    others.send("b-1");
                }
                cluster.world.runFor(50);
            }
            assertThat(others.saved("b-1")).as("of ten batches").isGreaterThan(7);
        }
    }

    /** Returns how the batches have ended since the links narrowed, with null for one that was saved. */
    private static List<ErrorCode> narrowUnderLoad(Cluster cluster, double mbitS, int perS, int records) {
        List<ErrorCode> outcomes = new ArrayList<>();
        for (int batch = 0; batch < 30 * perS; batch++) {
            if (batch == 5 * perS) {
                cluster.world.starveLink(0, 1, mbitS);
                cluster.world.starveLink(0, 2, mbitS);
                outcomes.clear();
            }
            var _ = cluster.send("a-1", Cluster.batch("p", batch + 1, records))
                    .whenComplete(
                            (_, failure) -> outcomes.add(failure == null ? null : ((TercetException) failure).code()));
            cluster.world.runFor(1_000 / perS);
        }
        return outcomes;
    }

    private static void assertCountedOnce(Cluster cluster, long batch, long stamp, int edges) {
        cluster.awaitFresh();
        assertThat(cluster.readers.values())
                .allSatisfy(reader ->
                        assertThat(reader.batches.get(batch)).containsExactly(new Cluster.Sighting(stamp, edges)));
    }

    private static Cluster wide() {
        return wide(1);
    }

    private static Cluster wide(long seed) {
        return new Cluster(seed, Topologies.of(3, 1, new Settings(null, 1, null, null, null)));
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
