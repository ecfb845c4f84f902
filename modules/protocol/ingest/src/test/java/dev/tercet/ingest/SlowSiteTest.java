package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.cluster.Membership;
import dev.tercet.fakes.Topologies;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The links of site c still carry its gossip, but not what its lanes write. */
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
    void aSiteThatSendsTenTimesWhatItsLinksCarryIsTheOnlyOneToSlowDown() {
        Senders narrow = new Senders(cluster, 2_000, 2_000, 1_000_000);
        cluster.world.scope().spawn("producer", () -> {
            while (true) {
                narrow.send("c-1");
                cluster.world.scheduler().sleep(40);
            }
        });
        healthy.offer(20, "a-1", 10, "b-1", 10);
        cluster.world.starveLink(2, 0, 0.3);
        cluster.world.starveLink(2, 1, 0.3);
        healthy.offer(60, "a-1", 10, "b-1", 10);

        cluster.worstLagMillis = 0;
        int before = narrow.saved("c-1");
        healthy.offer(120, "a-1", 10, "b-1", 10);

        assertThat(healthy.refused()).as("the refusals at the other sites").isZero();
        assertThat(cluster.worstLagMillis).as("the age of T").isLessThan(15_000);
        assertThat(narrow.saved("c-1") - before)
                .as("the batches of the narrow site")
                .isGreaterThan(60);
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
