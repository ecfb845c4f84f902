package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({"24, 10001", "12, 100000"})
    void anIdleClusterTakesAFirstFlushOfCheapLargeBatches(int batches, int records) {
        Topology near = Topologies.of(3, 1, Settings.DEFAULT.withEpochs(250, 2));
        List<Topology.Link> links = near.links().stream()
                .map(link -> new Topology.Link(link.between(), 300, 1_000))
                .toList();
        try (Cluster distant = new Cluster(1, new Topology(near.sites(), links, near.settings()))) {
            distant.world.runFor(40_000);
            distant.millisPerBatch = 1_000 / batches;
            Senders senders = new Senders(distant, records, 1);
            for (int batch = 0; batch < batches; batch++) {
                senders.send(distant.world.machines().get(batch % 3).name());
            }
            distant.world.runFor(6_000);
            assertThat(senders.saved("a-1") + senders.saved("b-1") + senders.saved("c-1"))
                    .isEqualTo(batches);
        }
    }

    @Test
    void oneSmallerBatchDoesNotMakeTheClusterForgetItsSpeed() {
        cluster.millisPerBatch = 500;
        Senders senders = new Senders(cluster, 500_000, 1);
        senders.send("a-1");
        cluster.world.runFor(10_000);
        new Senders(cluster, 60_000, 1, 100).send("a-1");
        cluster.world.runFor(20_000);

        cluster.world.machines().forEach(machine -> senders.send(machine.name()));
        cluster.world.runFor(700);
        assertThat(senders.saved("a-1") + senders.saved("b-1") + senders.saved("c-1"))
                .isEqualTo(4);
    }

    @Test
    void aResendDoesNotMakeSlowBatchesSeemFast() {
        cluster.millisPerBatch = 6_000;
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.world.runFor(15_000);
            new Senders(cluster, 500_000, 1).send("a-1");
        }
        cluster.world.runFor(15_000);
        new Senders(cluster, 500_000, 1, 100).offer(2, "a-1", 4, "b-1", 2);
        cluster.world.runFor(30_000);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }

    /** The first of these keeps the tickets. */
    @ParameterizedTest
    @ValueSource(strings = {"a-1", "c-2"})
    void slowBatchesThatComeDuringAFailoverLeaveTFresh(String lost) {
        try (Cluster pairs = new Cluster(2, Topologies.of(3, 2))) {
            pairs.world.runFor(10_000);
            pairs.millisPerBatch = 5_000;
            pairs.world.machine(lost).losePower();
            Senders senders = new Senders(pairs, 100_000, 1);
            senders.offer(40, "b-1", 4, "c-1", 2);
            assertThat(senders.saved("b-1") + senders.saved("c-1"))
                    .as("most of the eight that could be counted")
                    .isGreaterThan(4);
            assertThat(pairs.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
        }
    }

    @Test
    void cheapLargeBatchesGoOnWhenTheSiteThatKeepsTheTicketsIsLost() {
        cluster.world.runFor(10_000);
        cluster.world.cutSite(0);
        Senders senders = new Senders(cluster, 20_000, 1);
        senders.offer(15, "b-1", 1, "c-1", 1);
        assertThat(senders.refused()).isZero();
    }

    /** Starved nodes look dead, so the tickets get a keeper that knows nothing of the first batch. */
    @Test
    void aBatchThatHasMadeTStaleIsNotFollowedByAnother() {
        try (Cluster pairs = new Cluster(2, Topologies.of(3, 2))) {
            pairs.world.runFor(10_000);
            pairs.millisPerBatch = 50_000;
            Senders senders = new Senders(pairs, 200_000, 1);
            senders.offer(10, "b-1", 1, "c-1", 1);
            assertThat(senders.saved("b-1") + senders.saved("c-1")).isOne();
            pairs.world.machine("a-1").losePower();
            senders.offer(35, "b-1", 1, "c-1", 1);
            assertThat(senders.saved("b-1") + senders.saved("c-1")).isZero();
        }
    }

    /** T is not yet late when the keeper dies. One such batch leaves it fresh, and two in a row would not. */
    @ParameterizedTest
    @CsvSource({"300, false", "3000, false", "300, true"})
    void aNewKeeperLetsNoSlowBatchInBehindOneThatItDoesNotKnow(int lostAfterMillis, boolean restarts) {
        try (Cluster pairs = new Cluster(2, Topologies.of(3, 2))) {
            pairs.world.runFor(20_000);
            pairs.millisPerBatch = 11_000;
            Senders senders = new Senders(pairs, 200_000, 1);
            senders.send("b-1");
            pairs.world.runFor(lostAfterMillis);
            assertThat(senders.saved("b-1")).isOne();
            pairs.world.machine("a-1").losePower();
            if (restarts) {
                pairs.world.runFor(2_000);
                pairs.boot(pairs.world.machine("a-1"));
            }
            senders.offer(40, "b-1", 1, "c-1", 1);
            assertThat(pairs.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
            assertThat(senders.saved("b-1") + senders.saved("c-1")).isGreaterThan(1);
        }
    }

    /** The cluster cannot tell these apart until it has counted the first. */
    @ParameterizedTest
    @CsvSource({"1000, 3", "6000, 1"})
    void anIdleClusterTakesAsManyFullBatchesAtOnceAsLeaveTFresh(int millisPerBatch, int taken) {
        cluster.world.runFor(20_000);
        cluster.millisPerBatch = millisPerBatch;
        Senders senders = new Senders(cluster, Ingest.MAX_RECORDS, 1);
        cluster.world.machines().forEach(machine -> senders.send(machine.name()));
        cluster.world.runFor(30_000);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
        assertThat(senders.saved("a-1") + senders.saved("b-1") + senders.saved("c-1"))
                .isEqualTo(taken);
    }

    @Test
    @KnownBug(page = "slow-batch-in-every-lane", failsWith = "the age of T")
    void aSingleBatchThatTakesTooLongLeavesTFresh() {
        cluster.millisPerBatch = 20_000;
        new Senders(cluster, Ingest.MAX_RECORDS, 1).send("a-1");
        cluster.world.runFor(30_000);
        cluster.awaitFresh();
        assertThat(cluster.worstLagMillis)
                .as("what the bug costs, which is 20 s")
                .isLessThan(30_000);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }

    @Test
    @KnownBug(page = "large-batches-as-an-outage-begins", failsWith = "the batches that each site saved in 15 s")
    void sitesThatGetOnlySlowBatchesAllGoOnAcknowledging() {
        cluster.millisPerBatch = 12_000;
        Senders senders = new Senders(cluster, 200_000, 1);
        List<Integer> atA = new ArrayList<>();
        List<Integer> atB = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            senders.offer(15, "a-1", 1, "b-1", 1);
            atA.add(senders.saved("a-1"));
            atB.add(senders.saved("b-1"));
        }
        assertThat(List.of(atA, atB))
                .as("the bug shuts no site out for a minute")
                .allMatch(saved -> Collections.max(saved) > 0);
        assertThat(List.of(atA, atB))
                .as("the batches that each site saved in 15 s")
                .noneMatch(saved -> saved.contains(0));
    }

    /** No subscriber is in two records, so none looks busy, though each has 30,000 contacts. */
    @Test
    @KnownBug(page = "costly-batch-escapes-the-sample", failsWith = "the age of T")
    void aBatchThatPairsOffManyHubsLeavesTFresh() {
        cluster.millisPerEdge = 2;
        cluster.nodes
                .get("a-1")
                .lanes()
                .weighWith(numbers -> numbers.stream().collect(Collectors.toMap(number -> number, _ -> 30_000L)));
        Edges pairs = Edges.wrap(LongStream.rangeClosed(1, 40_000).toArray());
        var _ = cluster.send("a-1", new Ingest.Batch(null, 0, pairs));
        cluster.world.runFor(30_000);
        cluster.awaitFresh();
        assertThat(cluster.worstLagMillis)
                .as("what the bug costs, which is 40 s")
                .isLessThan(60_000);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }

    @Test
    void aNewClusterLetsInNoMoreThanItCanCount() {
        cluster.millisPerBatch = 100;
        new Senders(cluster, 1_000, 1).offer(30, "a-1", 50, "b-1", 50);
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(FRESH_MILLIS);
    }
}
