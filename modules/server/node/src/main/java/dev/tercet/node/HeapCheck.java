package dev.tercet.node;

import dev.tercet.api.Releases;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.function.Supplier;

/** Refuses a change after which a running node would have too small a heap to start again. */
final class HeapCheck {
    private HeapCheck() {}

    /** @param running is asked only if some node's share grows, since that waits for the nodes that are down */
    static void require(Topology present, Topology wanted, Supplier<List<Releases.Node>> running) {
        Topology next = wanted.with(present.settings());
        List<String> burdened = next.nodeNames().stream()
                .filter(node -> present.node(node).isPresent() && next.leastHeapMb(node) > present.leastHeapMb(node))
                .toList();
        if (burdened.isEmpty()) {
            return;
        }
        for (Releases.Node node : running.get()) {
            if (burdened.contains(node.name()) && node.heapMb() < next.leastHeapMb(node.name())) {
                long neededMb = next.leastHeapMb(node.name());
                throw new TercetException(
                        ErrorCode.CONFLICT,
                        node.name() + " has a heap of " + node.heapMb() + " MB, and would need " + neededMb
                                + " MB for its larger share; first restart it with TERCET_JAVA_OPTS=-Xmx"
                                + Topology.heapOptionMb(neededMb) + "m or more");
            }
        }
    }
}
