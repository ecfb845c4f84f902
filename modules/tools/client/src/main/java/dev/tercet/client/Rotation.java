package dev.tercet.client;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Nodes in a circle. Callers stay with one until it fails them. Thread-safe. */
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

    /** Many callers that fail on the same node move the circle by one step between them. */
    void moveOnFrom(NodeClient failed) {
        int index = nodes.indexOf(failed);
        current.compareAndSet(index, (index + 1) % nodes.size());
    }
}
