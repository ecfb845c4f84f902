package dev.tercet.api;

import dev.tercet.model.Topology;

/** What operators see and do. Calls block, and fail with a TercetException. */
public interface Operations {
    /** From what this node has heard; it never waits. */
    Status status();

    /** Whether this node has joined the cluster and its slices and tallies have caught up. */
    boolean isReady();

    /** Declares a site lost for good. Returns once that is agreed; the others then recount in the background. */
    void retire(String site);

    /** Lets empty nodes take a retired site's place. */
    void restore(String site);

    /**
     * Starts a new generation, planned from measured traffic, and returns its number.
     *
     * @param topology with new nodes or links, or null to keep the present one
     */
    int replan(Topology topology);

    void revoke(String tokenId);

    /** Cheap, and safe from any thread. */
    boolean isRevoked(String tokenId);
}
