package dev.tercet.client;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The order of failover. Callers stay with one node until it fails, and then move to the next. Thread-safe. */
final class Rotation {
    private final List<NodeClient> nodes;
    private final AtomicInteger current = new AtomicInteger();

    Rotation(List<NodeClient> nodes) {
        if (nodes.isEmpty()) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "there is no node to talk to");
        }
        this.nodes = List.copyOf(nodes);
    }

    List<NodeClient> all() {
        return nodes;
    }

    List<NodeClient> fromCurrent() {
        List<NodeClient> ordered = new ArrayList<>(nodes);
        Collections.rotate(ordered, -current.get());
        return ordered;
    }

    void moveTo(NodeClient node) {
        current.set(nodes.indexOf(node));
    }

    /** If many callers fail on the same node, only the first of them moves the rotation on. */
    void moveOnFrom(NodeClient failed) {
        if (failed.isPaused()) {
            // Others may be silent for the same reason, and each would take seconds to find out in its turn.
            nodes.forEach(NodeClient::probe);
        }
        int index = nodes.indexOf(failed);
        current.compareAndSet(index, (index + 1) % nodes.size());
    }
}
