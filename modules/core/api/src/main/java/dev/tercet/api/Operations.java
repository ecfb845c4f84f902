package dev.tercet.api;

import dev.tercet.model.Topology;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What operators see and do. Calls block, and fail with a TercetException. */
public interface Operations {
    /** For a change whose sender has not said what it had seen. */
    int ANY_VERSION = Integer.MAX_VALUE;

    record ListedToken(Token token, boolean revoked) {}

    /**
     * @param name tells this cluster from every other, also from one that is restored from it
     * @param firstStamp the watermark of the backup that it was restored from, rounded down to an epoch, or else 0
     * @param version of the cluster's record, as this node knows it; earlier releases did not say
     * @param format the one whose rules hold for every batch from now on. Releases before format 10 did not say.
     */
    record Identity(
            String name,
            long firstStamp,
            @Nullable Integer version,
            @Nullable Integer format) {
        public Identity(String name, long firstStamp) {
            this(name, firstStamp, null, null);
        }

        /** A fingerprint, so that the name does not give the seed away. */
        public static String nameOf(long seed) {
            return Privacy.fingerprint("cluster", seed);
        }
    }

    /** The batches of a lane with stamps after the one, through the other, are in no count. */
    record LostStamps(long after, long through) {}

    Identity identity();

    /**
     * The same operations, except that a revocation, or a change of the sites or the plan, fails with NOT_READY if an
     * operator has changed the cluster since that {@link Identity#version}.
     */
    Operations havingSeen(int version);

    /** From what this node has heard; it never waits. */
    Status status();

    /** Whether this node has joined the cluster and its graphs and tallies have caught up. */
    boolean isReady();

    /** Declares a site lost for good. Returns once that is agreed. T goes on, and new replicas follow. */
    void retire(String site);

    /** Lets empty nodes take a retired site's place. */
    void restore(String site);

    /**
     * Sets a new goal for the replicas, and returns how many moves it takes. They happen in the background.
     *
     * @param topology with other nodes, addresses or links; a node that it leaves out hands everything over and then
     *     stops. With null, the shadow sites are chosen anew for the measured traffic.
     */
    int replan(@Nullable Topology topology);

    /**
     * Sets a new goal for which duty counts each triple, and returns how many moves are then under way. Fails with
     * CONFLICT if the disks have no room for the way there.
     *
     * @param owners from triples such as "oslo,oslo,berlin" to a duty's name; the others keep their goal. If it is empty,
     *     the triples and the shadow sites are chosen for the measured traffic.
     */
    int reassign(Map<String, String> owners);

    /** Changes nothing, and fails as the change itself would. */
    Replan.Preview preview(Replan change);

    /** Leaves each triple with its present owner. What was copied is dropped. */
    int cancelReassignment();

    /**
     * Makes the site the home of a whole region, and returns how many moves are then under way.
     *
     * @param region the name of the site at which it was founded
     */
    int moveRegion(String region, String site);

    /**
     * Lets answers resume after tallies have disagreed, on the operator's word that the wrong replicas are gone. Fails
     * with CONFLICT while any still disagree, or some part has no tally at T.
     */
    void endDispute();

    /**
     * Lets a lane go on without records that status says are lost. No answer that was given changes. Fails with CONFLICT
     * if some node does not answer, or if the sites would be left with different edges.
     */
    LostStamps acceptLoss(String site, int lane);

    /** Asks every node. */
    Releases releases();

    /**
     * Raises the cluster's format, after which no older release can run in it. Fails with CONFLICT unless every node is up
     * and knows that format, and with IN_DOUBT if T does not reach the format's first epoch in time. It may be repeated.
     */
    void raiseFormat(int format);

    /** The tokens that were registered or used. One that expired a month ago is dropped. */
    List<ListedToken> tokens();

    /** Adds a token to the list, unless it is there. The caller has checked its signature. Fails with UNAUTHENTICATED if it is revoked. */
    void register(Token token);

    /**
     * Revokes the token with this id, or every token that this name has been given so far, listed or not. Returns the
     * listed tokens that it covers, and fails with NOT_FOUND if there are none.
     *
     * @param unlisted revoke the id or name even if none of its tokens is listed
     */
    List<Token> revoke(String idOrName, boolean unlisted);

    /**
     * Revokes every token that was created before this one, and returns those that are listed. One revocation then
     * stands for all the earlier ones, which makes room in a full list. Fails with BAD_REQUEST unless the token begins
     * an issue, since only that shows which tokens are younger.
     *
     * @param keyReplaced the operator's word that no node has the old token key. Without it, this fails with CONFLICT if
     *     it would have to drop the ids of unlisted tokens.
     */
    List<Token> revokeOlder(Token own, boolean keyReplaced);

    /** Cheap, and safe from any thread. */
    boolean isRevoked(Token token);

    /**
     * The mark of the name's latest revocation that this node knows of, or null. A token of that name works only if it
     * carries the mark, which proves without a clock that it was signed afterwards. Any thread may call this.
     */
    @Nullable
    Long markOf(String name);

    /** What a new token of some name must carry: {@link #markOf} that name, and the {@link #issue}. */
    record Marks(@Nullable Long mark, @Nullable String issue) {}

    /** An issue that a new token must name, or null if it need name none. Any thread may call this. */
    @Nullable
    String issue();

    /**
     * Takes records from what is left of the token's quota for today, for this node to spend. Returns how many it got,
     * which is fewer than wanted only if no more are left. Fails with QUOTA_EXCEEDED if none are left.
     */
    long reserveRecords(Token token, long wanted);

    /** Gives back reserved records that this node has not spent, and never will. Fails with IN_DOUBT if it may have. */
    void returnRecords(Token token, long records);

    /**
     * Keeps the key to the drafts of a backup until T has moved on by the history, after which they are of no use. Returns
     * the key that the folder still has from an earlier call, or else the given one.
     */
    String keepDraftKey(String folder, String key);

    /** The body of that request, and of its reply. */
    record DraftKey(String key) {}
}
