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
    private long targetSinceMillis;
    private long repliedMillis;
    private int roundTripMillis = -1;

    SiteContact(Scheduler scheduler, ClusterTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
    }

    /** The site's leader, or while that is silent, each of its nodes in turn. */
    String target(List<String> nodes) {
        if (target == null
                || !nodes.contains(target)
                || scheduler.monotonicMillis() - targetSinceMillis > tuning.retargetMillis) {
            target = nodes.get(target == null ? 0 : (nodes.indexOf(target) + 1) % nodes.size());
            targetSinceMillis = scheduler.monotonicMillis();
        }
        return target;
    }

    void heardLeader(String node) {
        target = node;
        targetSinceMillis = scheduler.monotonicMillis();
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
