package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Batches that get in before anything has measured what they cost. */
class UnweighedBatchesTest {
    private static final long FRESH_MILLIS = 15_000;

    private final Cluster cluster = new Cluster(1, Topologies.of(3, 1));

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** 200 subscribers with 30,000 contacts each call one another. Such an edge takes 2 ms, as on real processes. */
    @Test
    void smallBatchesAmongHubsLeaveTFresh() {
        cluster.millisPerEdge = 2;
        cluster.nodes
                .get("a-1")
                .lanes()
                .weighWith(numbers -> numbers.stream().collect(Collectors.toMap(number -> number, _ -> 30_000L)));
        Edges records = new Edges(0);
        for (int one = 1; one <= 200; one++) {
            for (int other = 1; other < one; other++) {
                records.add(one, other);
                if (records.size() == 1_000) {
                    var _ = cluster.send("a-1", new Ingest.Batch(null, 0, records));
                    cluster.world.runFor(50);
                    records = new Edges(0);
                }
            }
        }
        cluster.world.runFor(30_000);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }

    /** The nodes count 2,000 records a second, and are offered 100,000. */
    @Test
    void aClusterThatCountsVerySlowlyLetsInNoMoreThanItCanCount() {
        cluster.millisPerBatch = 500;
        new Senders(cluster, 1_000, 1).offer(20, "a-1", 50, "b-1", 50);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }

    /** The nodes count 10,000 records a second, and are offered 100,000. */
    @Test
    void batchesThatEachTakeSecondsLeaveTFresh() {
        cluster.millisPerBatch = 6_000;
        new Senders(cluster, 50_000, 1).offer(20, "a-1", 2, "b-1", 2);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }

    /** Every 20 s, forty producers each send one. The first flushes find the speed. */
    @Test
    void cheapLargeBatchesThatComeTogetherAreNotTimedAnewAtEachFlush() {
        long slowestMillis = 0;
        for (int flush = 0; flush < 4; flush++) {
            Senders senders = new Senders(cluster, 20_000, 1, 100L * flush);
            long beganMillis = cluster.world.nowMillis();
            for (int producer = 0; producer < 40; producer++) {
                senders.send("b-1");
            }
            cluster.world.runUntil(() -> senders.saved("b-1") == 40, 10_000);
            slowestMillis = cluster.world.nowMillis() - beganMillis;
            cluster.world.runFor(20_000 - slowestMillis);
        }
        assertThat(slowestMillis).as("the longest wait of the last flush").isLessThan(1_000);
    }

    @Test
    void aNewClusterLetsInNoMoreThanItCanCount() {
        cluster.millisPerBatch = 100;
        new Senders(cluster, 1_000, 1).offer(30, "a-1", 50, "b-1", 50);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }
}
