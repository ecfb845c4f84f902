package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.Fitness;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a lane changes its leader, and what that costs. All times are virtual. */
@Tag("slow")
class HandoversTest {
    private static final long ROUND_TRIP_MILLIS = 160;

    private long batches;
    private long slowestAckMillis;

    @Test
    void aStoppingLeaderLeavesNoBatchInDoubt() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.awaitRedundant();
            String leader = cluster.leaderOf(0, "p");
            report(cluster, leader, Fitness.STOPPING);
            send(cluster, leader, null, 3_000);
            assertThat(cluster.leaderOf(0, "p")).isNotEqualTo(leader);
        }
    }

    /** A takeover of the same lane holds T for five round trips, and its readers need more. */
    @ParameterizedTest
    @ValueSource(ints = {0, 70, 140, 210})
    void aHandoverHoldsTForLessThanARoundTrip(int phaseMillis) {
        try (Cluster cluster = new Cluster(2, distantSites())) {
            cluster.awaitRedundant();
            String leader = cluster.leaderOf(0, "p");
            cluster.worstLagMillis = 0;
            send(cluster, "a-1", "p", 2_000 + phaseMillis);
            long usualMillis = cluster.worstLagMillis;

            report(cluster, leader, Fitness.STOPPING);
            send(cluster, "a-1", "p", 5_000);

            assertThat(cluster.leaderOf(0, "p")).isNotEqualTo(leader);
            assertThat(cluster.worstLagMillis).isLessThan(usualMillis + ROUND_TRIP_MILLIS);
            assertThat(slowestAckMillis).isLessThan(4 * ROUND_TRIP_MILLIS);
            cluster.awaitFresh();
            assertThat(cluster.readers.values())
                    .allSatisfy(reader -> assertThat(reader.batches.values())
                            .hasSize((int) batches)
                            .allMatch(sightings -> sightings.size() == 1));
        }
    }

    /** By then the successor has the receipts' log, so the leader must take its own lane over again. */
    @Test
    void aLeaderWhoseSuccessorDiesGoesOnAtOnce() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.awaitRedundant();
            String leader = cluster.leaderOf(0, "p");
            report(cluster, leader, Fitness.STOPPING);
            send(cluster, leader, "p", 800);
            cluster.world.machine(leader.equals("a-1") ? "a-2" : "a-1").kill();
            cluster.world.runFor(2_000);

            slowestAckMillis = 0;
            send(cluster, leader, "p", 8_000);
            assertThat(slowestAckMillis).isLessThan(1_000);
        }
    }

    @Test
    void aLaneLeavesOnlyANodeWhoseThreadsAreMuchLater() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 5))) {
            cluster.awaitRedundant();
            String first = cluster.leaderOf(0, "p");
            cluster.world.machine(first).setSlowness(15);
            report(cluster, first, Fitness.SLOW);
            cluster.world.runFor(10_000);
            assertThat(cluster.leaderOf(0, "p")).isEqualTo(first);

            cluster.world.machine(first).setSlowness(50);
            cluster.world.runFor(5_000);
            String second = cluster.leaderOf(0, "p");
            assertThat(second).isNotEqualTo(first);

            // It neither wanders on nor returns, even when the first node has recovered.
            cluster.world.machine(first).setSlowness(1);
            report(cluster, first, Fitness.FIT);
            assertThat(cluster.world.runUntil(() -> !cluster.leaderOf(0, "p").equals(second), 20_000))
                    .isFalse();
        }
    }

    private static void report(Cluster cluster, String node, Fitness fitness) {
        cluster.nodes.get(node).membership().reporter().fitness(() -> fitness);
    }

    /** Fails unless every batch is saved at its first attempt. */
    private void send(Cluster cluster, String node, String producer, long millis) {
        List<CompletableFuture<Ingest.Receipt>> sent = new ArrayList<>();
        for (long elapsed = 0; elapsed < millis; elapsed += 20) {
            long sentMillis = cluster.world.nowMillis();
            sent.add(cluster.send(node, Cluster.batch(producer, ++batches, 1))
                    .whenComplete((_, _) ->
                            slowestAckMillis = Math.max(slowestAckMillis, cluster.world.nowMillis() - sentMillis)));
            cluster.world.runFor(20);
        }
        assertThat(sent)
                .allSatisfy(reply ->
                        assertThat(cluster.world.await(reply).records()).isEqualTo(1));
    }

    private static Topology distantSites() {
        Topology near = Topologies.of(3, 4);
        List<Topology.Link> links = near.links().stream()
                .map(link -> new Topology.Link(link.between(), ROUND_TRIP_MILLIS, 1_000))
                .toList();
        return new Topology(near.sites(), links, near.settings());
    }
}
