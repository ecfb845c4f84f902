package dev.tercet.cluster;

import dev.tercet.model.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the live replicas of one part have reported. Every node looks at every part many times for each new report, so
 * {@link Peers} keeps this until one of them reports again, dies or returns.
 */
final class Holders {
    private final Peers.Heard[] nodes;
    private final boolean[] wereAlive;
    final List<From<GraphReport>> graphs;
    final List<From<TallyReport>> tallies;

    /** @param heard the nodes that have the part in the layout, in its order */
    Holders(Part part, List<Peers.Heard> heard, Predicate<Peers.Heard> isAlive, Comparator<String> fitterFirst) {
        nodes = heard.toArray(Peers.Heard[]::new);
        wereAlive = new boolean[nodes.length];
        List<From<GraphReport>> foundGraphs = new ArrayList<>(nodes.length);
        List<From<TallyReport>> foundTallies = new ArrayList<>(nodes.length);
        for (int i = 0; i < nodes.length; i++) {
            wereAlive[i] = isAlive.test(nodes[i]);
            if (!wereAlive[i]) {
                continue;
            }
            Report report = nodes[i].report();
            for (GraphReport graph : report.graphs()) {
                if (graph.part().equals(part)) {
                    foundGraphs.add(new From<>(report.node(), graph));
                }
            }
            for (TallyReport tally : report.tallies()) {
                if (tally.part().equals(part)) {
                    foundTallies.add(new From<>(report.node(), tally));
                }
            }
        }
        foundGraphs.sort(Comparator.comparing(From::node, fitterFirst));
        graphs = List.copyOf(foundGraphs);
        tallies = List.copyOf(foundTallies);
    }

    boolean hasSameLiveNodes(Predicate<Peers.Heard> isAlive) {
        for (int i = 0; i < nodes.length; i++) {
            if (isAlive.test(nodes[i]) != wereAlive[i]) {
                return false;
            }
        }
        return true;
    }
}
