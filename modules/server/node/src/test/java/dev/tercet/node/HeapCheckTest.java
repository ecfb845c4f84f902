package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Releases;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapCheckTest {
    @Test
    void aRemovalIsRefusedIfTheNodeThatStaysCouldNotStartAgain() {
        Topology present = Topologies.of(3, 2, Settings.DEFAULT.withParts(8, 16));
        Topology wanted = present.withoutNode("a-2").with(Settings.DEFAULT);

        HeapCheck.require(present, wanted, () -> withHeap(1120));
        assertThatThrownBy(() -> HeapCheck.require(present, wanted, () -> withHeap(1119)))
                .hasMessageContainingAll("a-1", "would need 1120 MB");
    }

    private static List<Releases.Node> withHeap(long heapMb) {
        return List.of(new Releases.Node("a-1", "", 0, heapMb, ""), new Releases.Node("a-2", "", 0, 608, ""));
    }
}
