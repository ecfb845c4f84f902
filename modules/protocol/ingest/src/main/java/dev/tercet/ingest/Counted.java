package dev.tercet.ingest;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.Peers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;

/**
 * <b>How far counting has got, which is what admission goes by.</b> Usually that is T. While a site is missing, T is frozen
 * on purpose and the others count on. It is then the epoch that all tallies have passed, to which a retirement takes T.
 */
final class Counted {
    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    private final long farAheadMillis;
    private long epoch;
    private long movedMillis;

    Counted(Platform platform, ClusterState state, Peers peers) {
        this.scheduler = platform.scheduler();
        this.state = state;
        this.peers = peers;
        this.farAheadMillis = platform.tuning().admission().quietestBacklogMillis;
    }

    /** To be called several times a second. After a site's return, it follows the tallies until T has come near. */
    void refresh() {
        if (!peers.missingSites().isEmpty() || isPastFrozenT()) {
            long tallied = new Frontier(state, peers).tallied();
            if (tallied > epoch()) {
                epoch = tallied;
                movedMillis = scheduler.monotonicMillis();
            }
        }
    }

    long epoch() {
        return Math.max(epoch, state.progress().watermark());
    }

    long stamp() {
        return state.record().settings().stampOf(epoch());
    }

    /** How far it is ahead of T. */
    long aheadMillis() {
        return stamp() - state.watermarkMillis();
    }

    /** Whether it is further ahead than T ever trails the tallies while all sites are there. */
    boolean isPastFrozenT() {
        return aheadMillis() > farAheadMillis;
    }

    long stillMillis() {
        return aheadMillis() > 0 ? scheduler.monotonicMillis() - movedMillis : state.watermarkStillMillis();
    }
}
