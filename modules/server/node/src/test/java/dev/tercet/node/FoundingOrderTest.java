package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingOrderTest {
    @TempDir
    private Path folder;

    @Test
    void anOrderThatHasEndedLeavesNoneBehind() throws Exception {
        FoundingOrder order = orderForANodeAt("192.0.2.1");
        assertThat(order.isGiven()).isFalse();

        try (DataFolder _ = new DataFolder(folder)) {
            assertThatThrownBy(() -> FoundingOrder.give(folder, Duration.ZERO))
                    .hasMessageContaining("must be up and empty");
        }

        assertThat(order.isGiven()).isFalse();
    }

    @Test
    void aTrialNeedsNoOrderOnlyTheFirstTime() throws Exception {
        assertThat(orderForANodeAt("127.0.0.1").isGiven()).isTrue();

        orderForANodeAt("127.0.0.1").useUp();

        assertThat(orderForANodeAt("127.0.0.2").isGiven()).isFalse();
    }

    private FoundingOrder orderForANodeAt(String host) throws Exception {
        Topology.Site site = WarmUp.topology().sites().getFirst();
        Topology file = new Topology(
                List.of(site.withNodes(List.of(new Topology.Node("a-1", host, 7000, 7100)))), List.of(), null);
        return new FoundingOrder(folder, folder.resolve("cluster.json"), file);
    }
}
