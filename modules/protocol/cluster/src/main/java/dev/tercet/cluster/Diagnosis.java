package dev.tercet.cluster;

import dev.tercet.api.Status.Cause;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.ClusterTuning;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What holds T back, as far as gossip tells. Admission and status both ask here. No method waits or keeps
 * state, so a caller that must not react to a passing moment has to debounce the answer.
 */
public final class Diagnosis {
    public enum Kind {
        /** A site that is not retired is out of reach. */
        SITE,
        /**
         * A lane has no leader, T waits for one of another site that has stopped sealing, a part or a duty has no replicas that are ready
         * at T, or nobody can publish T.
         */
        ROLE,
        /** Nothing is missing. If T is late, there is too much work or a link is too narrow. */
        SLOW
    }

    private final Tuning tuning;
    private final ClusterTuning clusterTuning;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final AgreedClock clock;

    Diagnosis(Tuning tuning, ClusterState state, Peers peers, LinkHealth links, AgreedClock clock) {
        this.tuning = tuning;
        this.clusterTuning = tuning.cluster();
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.clock = clock;
    }

    /** How far T is behind the agreed time. */
    public long lagMillis() {
        return clock.nowMillis() - state.watermarkMillis();
    }

    public Kind kind() {
        if (peers.isSettled() && !peers.missingSites().isEmpty()) {
            return Kind.SITE;
        }
        long gapEpochs = Math.abs(new Frontier(state, peers).counted(tuning.deadlines().lateMillis)
                - state.progress().watermark());
        return gapEpochs > state.record().epochs(clusterTuning.publishingGapMillis)
                        || hasLeaderlessLane()
                        || waitsForAnotherSitesLane()
                ? Kind.ROLE
                : Kind.SLOW;
    }

    /**
     * For status, when T is not fresh: every wait that needs an operator, or else the earliest stage that is behind.
     *
     * @param configured this node's own configuration file
     */
    public List<Cause> causes(Topology configured) {
        List<Cause> blockers = blockers().all(configured);
        return blockers.isEmpty()
                ? new SlowStages(tuning, state, peers, links, clock.nowMillis()).earliest()
                : blockers;
    }

    /** Whether this node, or the leader of any lane, is too unsure of the time to stamp a batch. */
    public boolean refusesForTheClock() {
        return !blockers().clocks().isEmpty();
    }

    /** The absent nodes that lanes wait for. A lane that lacks only its receipts refuses batches while T stays fresh. */
    public List<Cause> stuckLanes() {
        return blockers().stuckLanes();
    }

    private boolean hasLeaderlessLane() {
        int lanesPerSite = state.record().settings().lanesPerSite();
        return IntStream.range(0, state.record().sites())
                .anyMatch(site -> IntStream.range(0, lanesPerSite)
                        .anyMatch(index -> peers.laneLeader(site, index).isEmpty()));
    }

    /**
     * An overload can make seals late too, but counting is then further behind than they are. And if this site's own are
     * late, it may be the one that sends more than its links carry.
     */
    private boolean waitsForAnotherSitesLane() {
        long dueMillis = clock.nowMillis() - tuning.deadlines().lateMillis;
        long awaitedMillis = Math.min(dueMillis, state.watermarkMillis() + clusterTuning.publishingGapMillis);
        return sealedMillis(state.site()) >= dueMillis
                && IntStream.range(0, state.record().sites()).anyMatch(site -> sealedMillis(site) < awaitedMillis);
    }

    /** See {@link #isHemmedInAndDispensable}. While T needs such a site to count, the others must send it less. */
    public boolean isAnotherSiteHemmedIn() {
        return !links.isHemmedIn(state.site())
                && IntStream.range(0, state.record().sites()).anyMatch(this::isHemmedInAndDispensable);
    }

    /** Whether the site is {@linkplain LinkHealth#isHemmedIn behind narrow links}, and T needs only its lanes. */
    public boolean isHemmedInAndDispensable(int site) {
        long recent = state.progress().watermark() - state.record().epochs(tuning.deadlines().freshMillis);
        return links.isHemmedIn(site) && new Frontier(state, peers).canDoWithout(site, Math.max(1, recent));
    }

    /** The stamp through which all lanes of the site are sealed. */
    private long sealedMillis(int site) {
        return IntStream.range(0, state.record().settings().lanesPerSite())
                .mapToObj(index -> peers.lane(site, index))
                .flatMap(Optional::stream)
                .mapToLong(
                        lane -> state.record().settings().stampOf(lane.report().sealed()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Blockers blockers() {
        return new Blockers(state, peers, clusterTuning.fullDiskBytes);
    }
}
