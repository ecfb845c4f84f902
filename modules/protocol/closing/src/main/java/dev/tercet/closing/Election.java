package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Works out from gossip who leads. Nodes may disagree for a moment, which costs time but cannot change a result.
 *
 * <p>While a leader at the duty's home site is {@linkplain DiskLoad disk-bound}, other sites <i>stand by</i>: they copy
 * its changes, which needs no reads, and leave their memory and disks to the duties whose home they are. They compute
 * again as soon as the home site lacks a part, or the duty has lost a few seconds.
 */
final class Election {
    private final ClusterState state;
    private final Peers peers;
    private final Part part;
    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Backoff helping;
    private final Counters counters;
    private boolean standsBy;
    private long slowestEpoch;

    /** The duty has lost as much ground as this is in the past. */
    private long keptUpMillis;

    Election(Platform platform, ClusterState state, Peers peers, Part part) {
        this.state = state;
        this.peers = peers;
        this.part = part;
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        this.tuning = platform.tuning().closing();
        this.helping = new Backoff(scheduler, tuning.helpMillis, tuning.maxComputingAnywayMillis, tuning.helpMillis);
        this.keptUpMillis = scheduler.monotonicMillis();
    }

    /** The leaders of the duty's parts at this site, or nobody. To be called several times a second. */
    List<String> team() {
        List<From<GraphReport>> team = teamAt(state.site());
        boolean stoodBy = standsBy;
        standsBy = shouldStandBy(team);
        if (standsBy && !stoodBy) {
            counters.increment(Counter.GRAPH_STANDBYS);
        }
        return standsBy ? List.of() : team.stream().map(From::node).toList();
    }

    boolean hasOtherReadyReplicaHere() {
        return readyAt(state.site(), part).anyMatch(replica -> !replica.node().equals(state.self()));
    }

    /**
     * Whether this replica, which is ready, should give way here. Two that are equally far behind may have become ready
     * at the same moment, and would step back and forth together for ever, so the first of them stays.
     */
    boolean shouldGiveWay() {
        List<String> order = state.record().replicas(part);
        return readyAt(state.site(), part)
                .filter(replica -> !replica.node().equals(state.self()))
                .anyMatch(replica -> order.indexOf(replica.node()) < order.indexOf(state.self())
                        || behindMillis(replica.report().applied()) <= tuning.fallenBehindMillis);
    }

    /** How far the epoch trails the most advanced replica that is ready, at any site. */
    long behindMillis(long epoch) {
        long best = ready(part).mapToLong(replica -> replica.report().applied()).reduce(epoch, Math::max);
        return (best - epoch) * state.record().settings().epochMs();
    }

    /** The part's leader at another site, or else the most advanced replica there that is ready. */
    Optional<From<GraphReport>> bestElsewhere() {
        List<String> here = state.record().topology().nodeNames(state.site());
        return ready(part)
                .filter(replica -> !here.contains(replica.node()))
                .max(Comparator.comparing(
                        From::report,
                        Comparator.comparing(
                                        (GraphReport report) -> report.lead().leads())
                                .thenComparingLong(GraphReport::applied)));
    }

    /** Every part goes by the slowest of both teams, so that all of them come to the same conclusion. */
    private boolean shouldStandBy(List<From<GraphReport>> team) {
        int home = state.record().layout().plan().home(part.duty());
        List<From<GraphReport>> atHome = home == state.site() || team.isEmpty() ? List.of() : teamAt(home);
        long now = scheduler.monotonicMillis();
        if (atHome.stream().noneMatch(leader -> leader.report().lead().role() == Lead.Role.BOTH_SITES)) {
            keptUpMillis = now;
            return false;
        }
        long slowest = Stream.concat(team.stream(), atHome.stream())
                .mapToLong(leader -> leader.report().applied())
                .min()
                .orElseThrow();
        // An epoch makes up only for the time that it covers, and a millisecond more, so that no drift of the clocks
        // adds up.
        long madeUpMillis =
                Math.max(0, slowest - slowestEpoch) * (state.record().settings().epochMs() + 1);
        keptUpMillis = Math.min(now, keptUpMillis + madeUpMillis);
        slowestEpoch = slowest;
        if (now - keptUpMillis > tuning.stalledMillis && !helping.isWaiting()) {
            helping.fail();
        }
        return !helping.isWaiting();
    }

    /** The first ready replica of each part. It is empty if some part has none, since the others cannot compute without it. */
    private List<From<GraphReport>> teamAt(int site) {
        List<From<GraphReport>> team = new ArrayList<>();
        for (int index = 0; index < state.record().settings().parts(); index++) {
            Optional<From<GraphReport>> leader =
                    readyAt(site, new Part(part.duty(), index)).findFirst();
            if (leader.isEmpty()) {
                return List.of();
            }
            team.add(leader.get());
        }
        return team;
    }

    private Stream<From<GraphReport>> readyAt(int site, Part of) {
        List<String> nodes = state.record().topology().nodeNames(site);
        return ready(of).filter(replica -> nodes.contains(replica.node()));
    }

    private Stream<From<GraphReport>> ready(Part of) {
        return peers.graphs(of).stream().filter(replica -> replica.report().state() == GraphReport.State.READY);
    }
}
