package dev.tercet.query;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Scheduler;

/**
 * The epoch at which this node gives local answers. That is T, except after an outage: a site that returns hears of the new
 * T long before its tallies have reached it. An answer at that T could never be followed by an older one, so if the links
 * failed again, there would be none at all. Local answers therefore go no further than the site's own tallies meanwhile.
 * A question whose minimum is later waits for them, since its answer would bind all other clients.
 */
final class LocalWatermark {
    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    /** A node has read T through the quorum before it answers, so this does not go back at a restart either. */
    private long given;

    LocalWatermark(Scheduler scheduler, ClusterState state, Peers peers) {
        this.scheduler = scheduler;
        this.state = state;
        this.peers = peers;
        this.given = state.progress().watermark();
    }

    /** Returns the epoch of an answer, which is before the needed one if the time has run out. */
    long await(long needed, long timeoutMillis) {
        Caller caller = scheduler.caller();
        state.changed().await(() -> latest() >= needed || caller.hasGone(), timeoutMillis);
        long epoch = latest();
        if (epoch >= needed) {
            given = epoch;
        }
        return epoch;
    }

    long latest() {
        long latest = state.progress().watermark();
        if (latest > given && (state.hasLatelyStoodStill() || isCutOff())) {
            for (Part part : state.record().layout().allParts()) {
                latest = Math.min(latest, reachedHere(part));
            }
        }
        return latest;
    }

    /** Nothing waits for a tally that is too far behind to be of use. */
    private long reachedHere(Part part) {
        ClusterRecord record = state.record();
        long oldest = Math.max(given, state.progress().watermark() - record.historyEpochs());
        return peers.tallies(part).stream()
                .filter(tally -> record.topology().siteOf(tally.node()) == state.site())
                .mapToLong(tally -> tally.report().applied())
                .filter(applied -> applied >= oldest)
                .max()
                .orElse(Long.MAX_VALUE);
    }

    private boolean isCutOff() {
        return !state.record().isMajority(peers::isReachable);
    }
}
