package dev.tercet.api;

import dev.tercet.model.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What operators see and do. Calls block, and fail with a TercetException. */
public interface Operations {
    record ListedToken(Token token, boolean revoked) {}

    /** From what this node has heard; it never waits. */
    Status status();

    /** Whether this node has joined the cluster and its slices and tallies have caught up. */
    boolean isReady();

    /** Declares a site lost for good. Returns once that is agreed; the others then recount in the background. */
    void retire(String site);

    /** Lets empty nodes take a retired site's place. */
    void restore(String site);

    /**
     * Starts a new generation, planned from measured traffic, and returns its number. A topology that only changes
     * addresses is adopted without one.
     *
     * @param topology with new nodes, links or addresses, or null to keep the present one
     */
    int replan(@Nullable Topology topology);

    /** The tokens that were registered or used. One that expired a month ago is dropped. */
    List<ListedToken> tokens();

    /** Adds a token to the list, unless it is there. The caller has checked its signature. */
    void register(Token token);

    /**
     * Revokes the token with this id, or every token that this name has been given so far, listed or not. Returns the
     * listed tokens that it covers, and fails with NOT_FOUND if there are none.
     *
     * @param unlisted revoke the name even if none of its tokens is listed
     */
    List<Token> revoke(String idOrName, boolean unlisted);

    /** Cheap, and safe from any thread. */
    boolean isRevoked(Token token);

    /**
     * Takes records from what is left of the token's quota for today, for this node to spend. Returns how many it got,
     * which is fewer than wanted only if no more are left. Fails with QUOTA_EXCEEDED if none are left.
     */
    long reserveRecords(Token token, long wanted);
}
