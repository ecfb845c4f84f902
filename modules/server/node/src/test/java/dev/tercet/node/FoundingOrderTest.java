package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.tercet.fakes.KnownBug;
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

        try (DataFolder _ = new DataFolder(folder.resolve("data"))) {
            assertThatThrownBy(() -> FoundingOrder.give(folder.resolve("data"), Duration.ZERO))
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

    @Test
    void aTrialIsNotFoundedAgainUnderAnotherFileOrOnOtherFolders() throws Exception {
        order("127.0.0.1", "data", "cluster.json").useUp();

        assertThat(order("127.0.0.1", "data", "renamed.json").isGiven()).isFalse();
        assertThat(order("127.0.0.1", "mistyped", "cluster.json").isGiven()).isFalse();
        assertThat(order("127.0.0.1", "second", "second.json").isGiven()).isTrue();
    }

    @Test
    @KnownBug(page = "new-machines-found-their-own-cluster", failsWith = "an order that nobody gave")
    void norOnceEveryMarkIsGone() throws Exception {
        orderForANodeAt("127.0.0.1").useUp();

        MoreFiles.deleteDirectoryContents(folder);

        assertThat(orderForANodeAt("127.0.0.1").isGiven())
                .as("an order that nobody gave")
                .isFalse();
    }

    private FoundingOrder orderForANodeAt(String host) throws Exception {
        return order(host, "data", "cluster.json");
    }

    private FoundingOrder order(String host, String data, String config) throws Exception {
        Topology.Site site = WarmUp.topology().sites().getFirst();
        Topology file = new Topology(
                List.of(site.withNodes(List.of(new Topology.Node("a-1", host, 7000, 7100)))), List.of(), null);
        return new FoundingOrder(folder.resolve(data), folder.resolve(config), file);
    }
}
