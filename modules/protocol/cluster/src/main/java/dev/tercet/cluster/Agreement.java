package dev.tercet.cluster;

import dev.tercet.model.Part;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the fingerprints of all live tallies. Graphs compare their own content, and report the outcome. */
public record Agreement(ClusterState state, Peers peers) {
    /** Whether any two replicas disagree now. */
    public boolean isBroken() {
        return state.record().layout().allParts().stream()
                        .flatMap(this::disagreeingGraphs)
                        .findAny()
                        .isPresent()
                || doTalliesDisagree();
    }

    private Stream<String> disagreeingGraphs(Part part) {
        return peers.graphs(part).stream()
                .filter(graph -> graph.report().state() == GraphReport.State.DISAGREEING)
                .map(From::node);
    }

    /**
     * Those that disagree in the most parts. Both sides of a difference remember it for a while, so a part tells nothing
     * once one of its replicas has been stopped or emptied: only the right side may be left.
     */
    private List<String> oddGraphs() {
        Map<String, Long> parts = state.record().layout().allParts().stream()
                .filter(part -> disagreeingGraphs(part).count()
                        == state.record().replicas(part).size())
                .flatMap(this::disagreeingGraphs)
                .collect(Collectors.groupingBy(node -> node, TreeMap::new, Collectors.counting()));
        long most = parts.values().stream().reduce(0L, Math::max);
        return parts.keySet().stream()
                .filter(node -> parts.getOrDefault(node, 0L) == most)
                .toList();
    }

    private boolean doTalliesDisagree() {
        List<List<From<TallyReport>>> parts =
                state.record().layout().allParts().stream().map(peers::tallies).toList();
        // The publisher asks many times a second, so each tally is compared with just one of the others at each epoch.
        Map<Long, TallyReport> byEpoch = new HashMap<>();
        for (List<From<TallyReport>> replicas : parts) {
            for (From<TallyReport> replica : replicas) {
                if (replica.report().fingerprints().length > 0) {
                    byEpoch.putIfAbsent(replica.report().applied(), replica.report());
                }
            }
        }
        for (List<From<TallyReport>> replicas : parts) {
            List<TallyReport> reports = replicas.stream().map(From::report).toList();
            for (TallyReport report : reports) {
                if (disagrees(report, reports) || disagrees(report, byEpoch.values())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The nodes whose tallies disagree with the most others, or else whose graphs do. That is a hint for an operator, not proof. */
    public List<String> oddOnesOut() {
        List<From<TallyReport>> tallies = state.record().layout().allParts().stream()
                .flatMap(part -> peers.tallies(part).stream())
                .toList();
        TreeMap<Long, Set<String>> byDisagreements = new TreeMap<>();
        for (From<TallyReport> tally : tallies) {
            long count = tallies.stream()
                    .filter(other -> other.report().disagreesWith(tally.report()))
                    .count();
            if (count > 0) {
                byDisagreements.computeIfAbsent(count, _ -> new TreeSet<>()).add(tally.node());
            }
        }
        return byDisagreements.isEmpty()
                ? oddGraphs()
                : List.copyOf(byDisagreements.lastEntry().getValue());
    }

    private static boolean disagrees(TallyReport tally, Collection<TallyReport> others) {
        for (TallyReport other : others) {
            if (tally.disagreesWith(other)) {
                return true;
            }
        }
        return false;
    }
}
