package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.cluster.LaneReport;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine's disk is slow, and all else is sound. */
class SlowDiskTest {
    @ParameterizedTest
    @CsvSource({"1, a-1", "1, b-1", "2, a-1", "2, a-2"})
    void refusalsAndStatusNameThatMachineAndNoOther(int nodesPerSite, String slow) {
        Topology topology = Topologies.of(3, nodesPerSite);
        try (Cluster cluster = new Cluster(1, topology)) {
            cluster.awaitRedundant();
            cluster.world.machine(slow).disk().slowSyncs(12_000);
            Set<String> refusals = new TreeSet<>();
            Set<String> blamed = new TreeSet<>();
            for (int sequence = 1; sequence < 120; sequence++) {
                var _ = cluster.send("a-1", Cluster.batch("p", sequence, 10))
                        .whenComplete((_, failure) -> refusals.add(failure == null ? "" : failure.getMessage()));
                cluster.world.runFor(300);
                cluster.nodes.get("c-1").membership().diagnosis().causes(topology).stream()
                        .filter(cause -> cause.detail().contains("copy of lane"))
                        .map(Status.Cause::name)
                        .forEach(blamed::add);
            }

            assertThat(refusals).noneMatch(refusal -> namesAnother(refusal, topology, slow));
            assertThat(blamed).isSubsetOf(slow);
            if (nodesPerSite == 1 && slow.equals("a-1")) {
                assertThat(refusals).anyMatch(refusal -> refusal.contains(slow));
                assertThat(blamed).contains(slow);
            }
        }
    }

    @Test
    void aLeaderWithASlowDiskKeepsItsPartner() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 2))) {
            cluster.awaitRedundant();
            List<String> partners = partnersOfFirstSite(cluster);
            cluster.world.machine("a-1").disk().slowSyncs(12_000);
            for (int second = 0; second < 15; second++) {
                cluster.world.runFor(1_000);
                assertThat(partnersOfFirstSite(cluster)).isEqualTo(partners);
            }
            assertThat(cluster.lanes()).allMatch(lane -> lane.laggards().isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theOnlyDiskOfASiteMayBeSlowAndLeaveTFresh(int seed) {
        try (Cluster cluster = new Cluster(seed, Topologies.of(3, 1))) {
            cluster.awaitRedundant();
            cluster.world.machine("a-1").disk().slowSyncs(12_000);
            new Senders(cluster, 10, 10).offer(90, "a-1", 2, "b-1", 2);
            assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(15_000);
        }
    }

    private static List<String> partnersOfFirstSite(Cluster cluster) {
        return cluster.lanes().stream()
                .filter(lane -> lane.site() == 0)
                .map(LaneReport::partner)
                .toList();
    }

    private static boolean namesAnother(String refusal, Topology topology, String slow) {
        return topology.nodeNames().stream().anyMatch(node -> !node.equals(slow) && refusal.contains(node));
    }
}
