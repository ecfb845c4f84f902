package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Works out from gossip who leads. Nodes may disagree for a moment, which costs time but cannot change a result. */
record Election(ClusterState state, Peers peers, Part part) {
    /**
     * The first ready replica at this site of each of the duty's parts. It is empty if some part has none, since the
     * others cannot compute without it.
     */
    List<String> team() {
        List<String> team = new ArrayList<>();
        for (int index = 0; index < state.record().settings().parts(); index++) {
            Optional<String> leader = readyHere(new Part(part.duty(), index)).findFirst();
            if (leader.isEmpty()) {
                return List.of();
            }
            team.add(leader.get());
        }
        return team;
    }

    boolean hasOtherReadyReplicaHere() {
        return readyHere(part).anyMatch(node -> !node.equals(state.self()));
    }

    /** How far the epoch trails the most advanced replica that is ready, at any site. */
    long behindMillis(long epoch) {
        long best = ready(part).mapToLong(replica -> replica.report().applied()).reduce(epoch, Math::max);
        return (best - epoch) * state.record().settings().epochMs();
    }

    private Stream<String> readyHere(Part of) {
        List<String> neighbours = state.record().topology().nodeNames(state.site());
        return ready(of).map(From::node).filter(neighbours::contains);
    }

    private Stream<From<GraphReport>> ready(Part of) {
        return peers.graphs(of).stream().filter(replica -> replica.report().state() == GraphReport.State.READY);
    }
}
