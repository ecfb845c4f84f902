package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.platform.Counter;
import java.util.Optional;

/**
 * Decides whether a site's tallies should wait for one of its leaders, although the other site is ahead. What this site is
 * about to make costs the links nothing. And tallies that wait hold T back, which slows ingest down and so ends the lag,
 * while tallies that turn away let it grow until the site has to copy its changes too.
 *
 * <p>So they wait, unless the leader is {@linkplain Lag#isOutrun outrun} and the link has room, or T has left it behind,
 * or its team has just changed. They return once that costs T nothing.
 */
final class Standing {
    private final Surroundings node;
    private final ClusterState state;
    private final Lag lag;
    private boolean isAwaited;
    private long teamStart;

    Standing(Surroundings node) {
        this.node = node;
        this.state = node.state();
        this.lag = new Lag(node.platform().scheduler(), node.platform().tuning().closing());
    }

    /** A new team may have to rewind first, and nobody knows how long that takes. */
    void noteNewTeam(long applied) {
        isAwaited = false;
        teamStart = applied;
    }

    /**
     * To be called several times a second.
     *
     * @param other the part's best replica at another site
     */
    void observe(long applied, Lead own, Optional<From<GraphReport>> other) {
        lag.observe(applied, own, other);
        long lateEpochs = state.record().epochs(node.platform().tuning().deadlines().lateMillis);
        boolean turningHelps = lag.isOutrun() && other.filter(this::hasRoomFrom).isPresent();
        if (isAwaited && turningHelps) {
            node.platform().counters().increment(Counter.GRAPH_LAGS);
        }
        isAwaited = own.leads()
                && !turningHelps
                && applied > teamStart
                && applied >= state.progress().watermark() - (isAwaited ? lateEpochs : 0);
    }

    boolean isAwaited() {
        return isAwaited;
    }

    long delayMillis() {
        return lag.delayMillis();
    }

    private boolean hasRoomFrom(From<GraphReport> other) {
        return node.links().load(state.record().topology().siteOf(other.node()), state.site())
                < node.platform().tuning().closing().fullLinkShare;
    }
}
