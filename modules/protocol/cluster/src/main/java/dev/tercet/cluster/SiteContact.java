package dev.tercet.cluster;

import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClusterTuning;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A site leader's contact with one other site: which node to gossip with, and how long the last reply took. */
final class SiteContact {
    private final Scheduler scheduler;
    private final ClusterTuning tuning;
    private @Nullable String target;

    /** How far the search through the site's nodes has got, while the target is a leader that one of them has named. */
    private @Nullable String searched;

    private long targetSinceMillis;
    private long repliedMillis;
    private int roundTripMillis = -1;

    SiteContact(Scheduler scheduler, ClusterTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
    }

    /** The site's leader, or while that is silent, each of its nodes in turn, and between them whom they take for the leader. */
    String target(List<String> nodes) {
        if (target == null
                || !nodes.contains(target)
                || scheduler.monotonicMillis() - targetSinceMillis > tuning.retargetMillis) {
            String silent = target;
            int next = silent == null ? 0 : nodes.indexOf(searched == null ? silent : searched) + 1;
            target = nodes.get((nodes.get(next % nodes.size()).equals(silent) ? next + 1 : next) % nodes.size());
            searched = null;
            targetSinceMillis = scheduler.monotonicMillis();
        }
        return target;
    }

    void heardLeader(String node) {
        target = node;
        searched = null;
        targetSinceMillis = scheduler.monotonicMillis();
    }

    /**
     * The node's idea may be out of date, so the search goes on if that leader stays silent. Without this, two leaders that
     * had missed each other would meet only after trying every node.
     */
    void heardOfLeader(String leader, String from) {
        if (leader.equals(from)) {
            heardLeader(leader);
        } else if (from.equals(target)) {
            heardLeader(leader);
            searched = from;
        }
    }

    void replied(int afterMillis) {
        roundTripMillis = afterMillis;
        repliedMillis = scheduler.monotonicMillis();
    }

    /** Negative while the direct link is down. */
    int roundTripMillis() {
        return scheduler.turnMillis() - repliedMillis < tuning.linkSilenceMillis ? roundTripMillis : -1;
    }
}
