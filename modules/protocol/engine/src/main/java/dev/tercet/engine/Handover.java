package dev.tercet.engine;

import dev.tercet.closing.Graphs;
import dev.tercet.closing.Slowness;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.platform.Platform;
import java.util.List;

/**
 * Tells the others whether this node is {@linkplain Fitness fit}. That is all that a handover takes, since the choices of
 * the graphs' leaders, the lanes' leaders, the gateways and the site leader each prefer a fit node.
 */
final class Handover {
    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final Slowness slowness;
    private boolean isStopping;

    Handover(Platform platform, Membership membership, Graphs graphs) {
        this.platform = platform;
        this.state = membership.state();
        this.peers = membership.peers();
        this.slowness = new Slowness(platform, state, peers, graphs::racesFreely);
        platform.scope().spawn("slowness", slowness::run);
        membership.reporter().fitness(this::fitness);
    }

    /** Returns once the neighbours have all the work that they can take, or have had their time. */
    void beforeStop() {
        isStopping = true;
        state.changed()
                .await(
                        () -> peers.report(state.self())
                                .filter(this::hasWorkToGive)
                                .isEmpty(),
                        platform.tuning().closing().handoverMillis);
        if (!peers.isPreferred(state.self())) {
            // Readers look for a better route only now and then, and those at other sites have yet to hear.
            platform.scheduler().sleep(2 * platform.tuning().feed().reviewMillis);
        }
    }

    private Fitness fitness() {
        if (isStopping) {
            return Fitness.STOPPING;
        }
        return slowness.fitness();
    }

    private boolean hasWorkToGive(Report own) {
        List<String> takers = peers.liveNodes(state.site()).stream()
                .filter(node -> !node.equals(state.self()) && peers.fitness(node) != Fitness.STOPPING)
                .toList();
        return !takers.isEmpty()
                && (own.fitness() != Fitness.STOPPING
                        || !own.lanes().isEmpty()
                        || own.graphs().stream().anyMatch(graph -> awaitsTwin(graph, takers)));
    }

    /** A replica whose site stands by leads nothing, but the site needs one that is ready. */
    private boolean awaitsTwin(GraphReport own, List<String> takers) {
        List<From<GraphReport>> twins = peers.graphs(own.part()).stream()
                .filter(twin -> takers.contains(twin.node()))
                .toList();
        return own.state() == GraphReport.State.READY
                && !twins.isEmpty()
                && (own.lead().leads()
                        || twins.stream().noneMatch(twin -> twin.report().state() == GraphReport.State.READY));
    }
}
