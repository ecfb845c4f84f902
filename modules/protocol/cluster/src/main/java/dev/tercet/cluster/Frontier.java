package dev.tercet.cluster;

import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How far a generation has got, going by the reports of its live replicas. A part without any holds it at zero. */
public record Frontier(Peers peers, Layout layout) {
    /** Every part has a tally that can answer at this epoch. */
    public long finished() {
        return slowestPart(peers::tallies, TallyReport::applied);
    }

    /** Every part has a tally, and a slice with its graph loaded, that have reached this epoch. */
    public long counted() {
        return Math.min(
                finished(),
                slowestPart(peers::graphs, slice -> slice.state() == GraphReport.State.LOADING ? 0 : slice.applied()));
    }

    /** Every part at the site has a slice that has closed its triangles through this epoch. */
    public long closedAt(int site) {
        return layout.allParts().stream()
                .filter(part -> part.duty() == site)
                .mapToLong(part -> furthest(peers.graphs(part), GraphReport::applied))
                .min()
                .orElse(0);
    }

    /** Every part has a tally that is on disk through this epoch. */
    public long tallied() {
        return slowestPart(peers::tallies, TallyReport::durable);
    }

    /** Every part has a first-seen log that is on disk through this epoch. */
    public long archived() {
        return slowestPart(peers::graphs, GraphReport::durable);
    }

    /** Like {@link #finished}, for the slower of the live replicas. */
    public long finishedByAll() {
        return LongStream.concat(
                        all(peers::tallies).mapToLong(TallyReport::applied),
                        all(peers::graphs).mapToLong(GraphReport::applied))
                .min()
                .orElse(0);
    }

    /** Some part has lost its totals on every live replica. By then, they have already waited for any that is down. */
    public boolean isStuck() {
        return layout.allParts().stream()
                .map(peers::tallies)
                .anyMatch(replicas -> !replicas.isEmpty()
                        && replicas.stream()
                                .allMatch(replica -> replica.report().stuck()));
    }

    /** Whether two of the generation's tallies disagree now, or ever have. */
    public boolean isDisputed(Progress progress) {
        return progress.disputed() || hasDisagreement();
    }

    private boolean hasDisagreement() {
        return all(peers::graphs).anyMatch(graph -> graph.state() == GraphReport.State.DISAGREEING)
                || hasDisagreement(all(peers::tallies).toList())
                || layout.allParts().stream()
                        .anyMatch(part -> hasDisagreement(
                                peers.tallies(part).stream().map(From::report).toList()));
    }

    /** The publisher asks many times a second, so each tally is compared with just one of those at each epoch. */
    private static boolean hasDisagreement(List<TallyReport> tallies) {
        Map<Long, TallyReport> byEpoch = new TreeMap<>();
        tallies.stream()
                .filter(tally -> tally.fingerprints().length > 0)
                .forEach(tally -> byEpoch.putIfAbsent(tally.applied(), tally));
        return tallies.stream().anyMatch(tally -> byEpoch.values().stream().anyMatch(tally::disagreesWith));
    }

    /** The nodes whose tallies disagree with the most others. That is a hint for an operator, not proof. */
    public List<String> oddOnesOut() {
        List<From<TallyReport>> tallies = layout.allParts().stream()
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
                ? List.of()
                : List.copyOf(byDisagreements.lastEntry().getValue());
    }

    private <T> Stream<T> all(Function<Part, List<From<T>>> replicas) {
        return layout.allParts().stream()
                .flatMap(part -> replicas.apply(part).stream())
                .map(From::report);
    }

    private <T> long slowestPart(Function<Part, List<From<T>>> replicas, ToLongFunction<T> epoch) {
        return layout.allParts().stream()
                .mapToLong(part -> furthest(replicas.apply(part), epoch))
                .min()
                .orElse(0);
    }

    private static <T> long furthest(List<From<T>> replicas, ToLongFunction<T> epoch) {
        return replicas.stream().map(From::report).mapToLong(epoch).max().orElse(0);
    }
}
