package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.cluster.Membership;
import dev.tercet.fakes.Topologies;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The links of site c still carry its gossip, but nothing that its lanes write. */
class SlowSiteTest {
    private final Cluster cluster = new Cluster(1, Topologies.of(3, 1));
    private final Senders healthy = new Senders(cluster, 1_000, 1);

    @BeforeEach
    void warmUp() {
        healthy.offer(30, "a-1", 10, "b-1", 10);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theOtherSitesTakeTheirWholeLoad() {
        cluster.world.stallBulk(2);
        healthy.offer(120, "a-1", 10, "b-1", 10);

        assertThat(cluster.lagMillis()).as("the age of T").isGreaterThan(100_000);
        assertThat(List.of(healthy.saved("a-1"), healthy.saved("b-1"))).allMatch(saved -> saved > 1_150);
        cluster.world.heal();
        cluster.awaitFresh();
    }

    @Test
    void statusNamesThatSiteAndNoOverload() {
        cluster.world.stallBulk(2);
        healthy.offer(40, "a-1", 10, "b-1", 10);

        Cluster.Node node = cluster.nodes.get("a-1");
        Membership membership = node.membership();
        assertThat(cluster.world.machine("a-1").call(node.lanes()::shortages)).isEmpty();
        assertThat(cluster.world
                        .machine("a-1")
                        .call(() -> membership.diagnosis().causes(cluster.world.topology())))
                .filteredOn(cause -> cause.kind().equals("link"))
                .extracting(Status.Cause::name)
                .containsExactly("a-c", "b-c");
    }
}
