package dev.tercet.bookkeeper;

import dev.tercet.model.Topology;
import java.util.function.Consumer;

/** What a node knows of its cluster before it has reached the registry. Thread-safe. */
public interface Bearings {
    /** The cluster's newest topology that the node has heard of, or else that of its file. */
    Topology topology();

    /** Gives the listener that topology at once, and each newer one until the node has joined. It must not block. */
    void follow(Consumer<Topology> listener);

    /** Whether this node may help to begin a new registry. */
    boolean mayFound();
}
