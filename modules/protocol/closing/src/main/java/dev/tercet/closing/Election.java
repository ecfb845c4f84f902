package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Works out from gossip who leads. Nodes may disagree for a moment, which costs time but cannot change a result.
 */
final class Election {
    private final ClusterState state;
    private final Peers peers;
    private final Part part;
    private final ClosingTuning tuning;
    private final Standby standby;

    Election(Platform platform, ClusterState state, Peers peers, Part part) {
        this.state = state;
        this.peers = peers;
        this.part = part;
        this.tuning = platform.tuning().closing();
        this.standby = new Standby(platform, state);
    }

    /** To be called several times a second, with this replica's epoch. */
    void review(long logged) {
        List<From<GraphReport>> team = teamAt(state.site());
        int home = state.record().layout().plan().home(part.duty());
        boolean isInTeam = !team.isEmpty() && team.get(part.index()).node().equals(state.self());
        standby.review(logged, isInTeam, team, home == state.site() ? List.of() : teamAt(home));
    }

    /** The leaders of the duty's parts at this site, or nobody. */
    List<String> team() {
        return standby.copies()
                ? List.of()
                : teamAt(state.site()).stream().map(From::node).toList();
    }

    Standby standby() {
        return standby;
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

    /** The first ready replica of each part. It is empty if some part has none, since the others cannot compute without it. */
    private List<From<GraphReport>> teamAt(int site) {
        List<String> nodes = state.record().topology().nodeNames(site);
        List<From<GraphReport>> leaders = new ArrayList<>();
        for (int index = 0; index < state.record().settings().parts(); index++) {
            for (From<GraphReport> replica : peers.graphs(new Part(part.duty(), index))) {
                if (isReady(replica) && nodes.contains(replica.node())) {
                    leaders.add(replica);
                    break;
                }
            }
            if (leaders.size() == index) {
                return List.of();
            }
        }
        return leaders;
    }

    private Stream<From<GraphReport>> readyAt(int site, Part of) {
        List<String> nodes = state.record().topology().nodeNames(site);
        return ready(of).filter(replica -> nodes.contains(replica.node()));
    }

    private Stream<From<GraphReport>> ready(Part of) {
        return peers.graphs(of).stream().filter(Election::isReady);
    }

    private static boolean isReady(From<GraphReport> replica) {
        return replica.report().state() == GraphReport.State.READY;
    }
}
