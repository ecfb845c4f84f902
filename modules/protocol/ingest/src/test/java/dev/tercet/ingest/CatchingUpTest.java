package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every site goes on acknowledging while T works its way through a site's outage. */
@Tag("slow")
class CatchingUpTest {
    private static final long PROMISED_MILLIS = 15_000;

    private final Map<String, Long> acknowledgedMillis = new TreeMap<>();
    private long longestGapMillis;
    private long batches;

    /** 30 batches arrive each second, so T gains ground at 20 ms a batch, and loses it at 80. */
    @ParameterizedTest(name = "site {0} loses a node, and counting then takes {1} ms a batch")
    @CsvSource({"2, 20", "2, 80", "0, 80"})
    void ingestGoesOnWhenANodeIsLostMeanwhile(int site, long millisPerBatch) {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.millisPerBatch = 10;
            offer(cluster, 15);
            cluster.world.machines(2).forEach(Machine::losePower);
            offer(cluster, 90);
            cluster.world.machines(2).forEach(cluster::boot);
            acknowledgedMillis.put("c", cluster.world.nowMillis());
            longestGapMillis = 0;
            offer(cluster, 15);

            assertThat(cluster.lagMillis()).isGreaterThan(30_000);
            cluster.world.machine(cluster.leaderOf(site, "p")).losePower();
            cluster.millisPerBatch = millisPerBatch;
            offer(cluster, 60);
            assertThat(longestGapMillis).isLessThan(PROMISED_MILLIS);

            cluster.millisPerBatch = 10;
            offer(cluster, 90);
            assertThat(longestGapMillis).isLessThan(PROMISED_MILLIS);
            assertThat(cluster.lagMillis()).isLessThan(1_500);
        }
    }

    /** A slight overload is the hardest: T gains now and then, but not enough. */
    @ParameterizedTest(name = "counting takes {0} ms a batch, and the outage {1} s")
    @CsvSource({"35, 90", "40, 150", "100, 30"})
    void theWatermarkCatchesUpThoughTooMuchIsOfferedThroughout(long millisPerBatch, int outageSeconds) {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.millisPerBatch = millisPerBatch;
            offer(cluster, 15);
            cluster.world.machines(2).forEach(Machine::losePower);
            offer(cluster, outageSeconds);
            cluster.world.machines(2).forEach(cluster::boot);
            acknowledgedMillis.put("c", cluster.world.nowMillis());
            longestGapMillis = 0;
            offer(cluster, 300);

            cluster.worstLagMillis = 0;
            offer(cluster, 60);
            assertThat(cluster.worstLagMillis).isLessThan(PROMISED_MILLIS);
            assertThat(longestGapMillis).isLessThan(PROMISED_MILLIS);
        }
    }

    /** Each outage's backlog must be gone before the next, and T must not go stale again in what was admitted meanwhile. */
    @ParameterizedTest(name = "counting takes {0} ms a batch")
    @CsvSource({"35", "45"})
    void shortOutagesUnderAnOverloadDoNotAddUp(long millisPerBatch) {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.millisPerBatch = millisPerBatch;
            offer(cluster, 15);
            for (int outage = 0; outage < 3; outage++) {
                cluster.world.machines(2).forEach(Machine::losePower);
                offer(cluster, 25);
                cluster.world.machines(2).forEach(cluster::boot);
                offer(cluster, 70);

                cluster.worstLagMillis = 0;
                offer(cluster, 30);
                assertThat(cluster.worstLagMillis).as("after outage %d", outage).isLessThan(PROMISED_MILLIS);
            }
        }
    }

    /** Ten batches a second from one producer at each site that has a running node. */
    private void offer(Cluster cluster, int seconds) {
        for (int tick = 0; tick < 10 * seconds; tick++) {
            for (String site : List.of("a", "b", "c")) {
                long nowMillis = cluster.world.nowMillis();
                longestGapMillis =
                        Math.max(longestGapMillis, nowMillis - acknowledgedMillis.getOrDefault(site, nowMillis));
                cluster.world.machines(cluster.world.topology().site(site)).stream()
                        .filter(Machine::isUp)
                        .findFirst()
                        .ifPresent(machine -> cluster.send(machine.name(), nextBatch())
                                .thenRun(() -> acknowledgedMillis.put(site, cluster.world.nowMillis())));
            }
            cluster.world.runFor(100);
        }
    }

    /** One edge, and loops that cost no bytes. All go to one lane, so that the other cannot hide its gaps. */
    private Ingest.Batch nextBatch() {
        Edges records = Cluster.batch(null, ++batches, 1).records();
        while (records.size() < 1_000) {
            records.add(1, 1);
        }
        return new Ingest.Batch("p", 2 * batches, records);
    }
}
