package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.Usage;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Erasure;
import dev.tercet.platform.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoarsenessTest {
    private static final long STEP_MILLIS = 500;

    private long batches = 1_000_000;

    @Test
    void stampsAreCoarseOnlyWhileTheWatermarkIsLate() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.world.runFor(12_000);
            assertThat(stamps(cluster)).anyMatch(stamp -> stamp % STEP_MILLIS != 0);

            cluster.world.cutSite(2);
            cluster.world.runFor(8_000);
            assertThat(stamps(cluster)).allMatch(stamp -> stamp % STEP_MILLIS == 0);

            cluster.world.heal();
            cluster.awaitFresh();
            cluster.world.runFor(12_000);
            assertThat(stamps(cluster)).anyMatch(stamp -> stamp % STEP_MILLIS != 0);
            assertThat(cluster.readers.values())
                    .allSatisfy(reader ->
                            assertThat(reader.batches).hasSize(60).isEqualTo(cluster.readers.get("a-1").batches));
        }
    }

    /** The first epoch of the step may have been sealed by then. The cut comes in either half of a step. */
    @ParameterizedTest
    @ValueSource(longs = {0, STEP_MILLIS / 2})
    void stampsNeverGoBackWhenTheyBecomeCoarse(long delayMillis) {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.world.runFor(12_000 + delayMillis);
            cluster.world.cutSite(2);
            List<Long> stamps = new ArrayList<>();
            for (long end = cluster.world.nowMillis() + 5_000; cluster.world.nowMillis() < end; ) {
                stamps.add(cluster.save("a-1", Cluster.batch("switch", ++batches, 1)));
            }
            assertThat(stamps).isSorted();
            assertThat(stamps(cluster)).allMatch(stamp -> stamp % STEP_MILLIS == 0);
        }
    }

    @Test
    void anErasureIsNeverStampedEarly() {
        try (Cluster cluster = new Cluster(3, Topologies.of(3, 2))) {
            cluster.world.cutSite(2);
            cluster.world.runFor(8_000);
            Lanes lanes = cluster.nodes.get("a-1").lanes();
            for (int sequence = 0; sequence < 10; sequence++) {
                long sentMillis = cluster.world.nowMillis();
                long ownSequence = sequence;
                assertThat(cluster.world
                                .machine("a-1")
                                .call(() -> lanes.erase("e", ownSequence, List.of(new Erasure(7, 1)))
                                        .stamp()))
                        .isGreaterThanOrEqualTo(sentMillis);
                cluster.world.runFor(530);
            }
        }
    }

    @Test
    void anIdleClusterSealsOnceAStepUntilAnyLaneHasARecord() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.world.runFor(45_000);
            assertThat(sealsAtSiteB(cluster)).hasSizeGreaterThan(5).allMatch(epoch -> epoch % 2 == 1);
            long sentMillis = cluster.world.nowMillis();
            assertThat(cluster.save("a-1", Cluster.batch(null, ++batches, 1))).isGreaterThanOrEqualTo(sentMillis);
            cluster.world.runFor(1_000);
            assertThat(sealsAtSiteB(cluster)).anyMatch(epoch -> epoch % 2 == 0);
        }
    }

    private static Set<Long> sealsAtSiteB(Cluster cluster) {
        Set<Long> sealed = new TreeSet<>();
        for (int look = 0; look < 80; look++) {
            sealed.add(cluster.nodes
                    .get("b-1")
                    .membership()
                    .peers()
                    .lane(1, 0)
                    .orElseThrow()
                    .report()
                    .sealed());
            cluster.world.runFor(50);
        }
        return sealed;
    }

    @Test
    void stampsAreCoarseWhileMostLeadersOfOneSiteAreBusy() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.world.runFor(12_000);
            reportBusy(cluster, "b-2", 40);
            reportBusy(cluster, "b-1", 100);
            assertThat(stamps(cluster)).anyMatch(stamp -> stamp % STEP_MILLIS != 0);

            reportBusy(cluster, "b-2", 70);
            assertThat(stamps(cluster)).allMatch(stamp -> stamp % STEP_MILLIS == 0);

            reportBusy(cluster, "b-2", 40);
            cluster.world.runFor(10_000);
            assertThat(stamps(cluster)).anyMatch(stamp -> stamp % STEP_MILLIS != 0);
        }
    }

    private static void reportBusy(Cluster cluster, String node, int percent) {
        List<Integer> percents = Stream.of(Stage.values())
                .map(stage -> stage == Stage.IDLE ? 100 - percent : stage == Stage.COMPUTING ? percent : 0)
                .toList();
        cluster.nodes.get(node).membership().reporter().usage(() -> new Usage(percents, 0, 0, 0));
        cluster.world.runFor(2_000);
    }

    /** Each is also checked against the moment at which its batch was sent. */
    private List<Long> stamps(Cluster cluster) {
        List<Long> stamps = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            long sentMillis = cluster.world.nowMillis();
            stamps.add(cluster.save("a-1", Cluster.batch(null, ++batches, 1)));
            assertThat(stamps.getLast()).isBetween(sentMillis - STEP_MILLIS, cluster.world.nowMillis() + STEP_MILLIS);
            cluster.world.runFor(70);
        }
        cluster.world.runFor(2_000);
        return stamps;
    }
}
