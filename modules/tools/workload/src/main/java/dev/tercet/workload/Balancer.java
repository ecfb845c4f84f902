package dev.tercet.workload;

import dev.tercet.client.NodeClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Spreads a site's batches as a load balancer does: a node that has not answered gets none until {@code /readyz} says
 * that it is back. Thread-safe.
 */
final class Balancer {
    private static final long CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<NodeClient> nodes;

    /** The nodes that are left out, with the time of each one's next check. */
    private final Map<NodeClient, Long> checkNanos = new ConcurrentHashMap<>();

    Balancer(List<NodeClient> nodes) {
        this.nodes = nodes;
    }

    NodeClient next() {
        long now = System.nanoTime();
        checkNanos.forEach((node, due) -> {
            if (now - due >= 0 && checkNanos.replace(node, due, now + CHECK_NANOS)) {
                Thread.startVirtualThread(() -> check(node));
            }
        });
        List<NodeClient> ready =
                nodes.stream().filter(node -> !checkNanos.containsKey(node)).toList();
        return Feed.any(ready.isEmpty() ? nodes : ready);
    }

    void leaveOut(NodeClient node) {
        checkNanos.putIfAbsent(node, System.nanoTime());
    }

    private void check(NodeClient node) {
        if (node.isReady()) {
            checkNanos.remove(node);
        }
    }
}
