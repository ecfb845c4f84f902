package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks for rings among the subscribers who surged. Each tally supplies two lists of suspects: those who closed the
 * most triangles, and those whose contacts became most densely linked. The second list is needed because the neighbours
 * of hubs can fill the first. The edges among all suspects are then fetched and searched for {@link DenseGroups}.
 */
final class RingFinder {
    private static final int MOST_CLOSED_PER_TALLY = 1_000;
    private static final int MOST_CLOSED = 5_000;
    private static final int DENSEST_PER_TALLY = 200;
    private static final int DENSEST = 1_000;
    private static final int MAX_CONTACTS = 4_096;
    private static final int SEARCHES_KEPT = 16;

    private record Window(long since, long epoch) {}

    private record Suspect(long number, long contacts, double score) {}

    private record Candidates(List<Suspect> mostClosed, List<Suspect> densest) {}

    private final Platform platform;
    private final ClusterState state;
    private final Watermarks watermarks;
    private final Gather gather;
    private final TallyClient tallies;
    private final GraphClient graphs;
    /** Recent searches. Consoles ask at round stamps, so all those that use this node share one search. */
    private final SequencedMap<Window, CompletableFuture<List<Answers.Ring>>> searches = new LinkedHashMap<>();

    RingFinder(
            Platform platform,
            ClusterState state,
            Watermarks watermarks,
            Gather gather,
            TallyClient tallies,
            GraphClient graphs) {
        this.platform = platform;
        this.state = state;
        this.watermarks = watermarks;
        this.gather = gather;
        this.tallies = tallies;
        this.graphs = graphs;
    }

    Answers.Rings find(long windowEpochs, int limit, Moment moment) {
        Watermarks.Mark mark = watermarks.resolve(moment);
        watermarks.requireHistory(mark.stamp());
        watermarks.layout();
        long since = mark.epoch() - windowEpochs;
        List<Answers.Ring> rings = platform.scheduler().await(shared(new Window(since, mark.epoch())));
        return new Answers.Rings(
                mark.stamp(),
                state.record().settings().stampOf(since),
                rings.stream().limit(limit).toList());
    }

    private CompletableFuture<List<Answers.Ring>> shared(Window window) {
        searches.values().removeIf(CompletableFuture::isCompletedExceptionally);
        CompletableFuture<List<Answers.Ring>> search =
                searches.computeIfAbsent(window, _ -> platform.scope().async(() -> search(window)));
        if (searches.size() > SEARCHES_KEPT) {
            searches.pollFirstEntry();
        }
        return search;
    }

    private List<Answers.Ring> search(Window window) {
        return gather.inCurrentLayout(layout -> {
            List<Suspect> suspects = suspects(layout, window.epoch, window.epoch - window.since);
            long[] numbers = suspects.stream().mapToLong(Suspect::number).toArray();
            long[] contacts = suspects.stream().mapToLong(Suspect::contacts).toArray();
            List<SiteGraph.Edge> edges = graphs
                    .ask(
                            layout,
                            layout.allParts().stream().mapToInt(Part::duty),
                            SiteGraph.EDGES,
                            duty -> new SiteGraph.ListEdges(duty, Math.max(0, window.since), window.epoch, numbers))
                    .stream()
                    .flatMap(list -> list.edges().stream())
                    .toList();
            return platform.scheduler().offload(() -> new DenseGroups(numbers, contacts, edges).rings());
        });
    }

    private List<Suspect> suspects(Layout layout, long epoch, long windowEpochs) {
        List<CompletableFuture<Candidates>> asked = layout.allParts().stream()
                .map(part -> platform.scope().async(() -> candidatesOf(layout, part, epoch, windowEpochs)))
                .toList();
        List<Candidates> candidates =
                asked.stream().map(platform.scheduler()::await).toList();
        SortedMap<Long, Suspect> byNumber = new TreeMap<>();
        Stream.concat(
                        best(candidates, Candidates::mostClosed, MOST_CLOSED),
                        best(candidates, Candidates::densest, DENSEST))
                .forEach(suspect -> byNumber.put(suspect.number, suspect));
        return List.copyOf(byNumber.values());
    }

    private static Stream<Suspect> best(
            List<Candidates> candidates, Function<Candidates, List<Suspect>> sort, int limit) {
        return candidates.stream()
                .flatMap(sort.andThen(List::stream))
                .filter(suspect -> suspect.contacts <= MAX_CONTACTS)
                .sorted(Comparator.comparingDouble(Suspect::score).reversed().thenComparingLong(Suspect::number))
                .limit(limit);
    }

    private Candidates candidatesOf(Layout layout, Part part, long epoch, long windowEpochs) {
        TallyCalls.Epochs at = TallyCalls.Epochs.all(List.of(epoch));
        CompletableFuture<List<Suspect>> densest = platform.scope()
                .async(() ->
                        lookUp(layout, part, at, tallies.densest(layout, part, at, windowEpochs, DENSEST_PER_TALLY)));
        List<Rank> top = tallies.surges(layout, part, at, windowEpochs, MOST_CLOSED_PER_TALLY)
                .getFirst();
        // Random variation grows with the square root of the contacts. Dividing by all would hide busier members.
        List<Suspect> mostClosed = lookUp(layout, part, at, top).stream()
                .map(suspect ->
                        new Suspect(suspect.number, suspect.contacts, suspect.score / Math.sqrt(suspect.contacts)))
                .toList();
        return new Candidates(mostClosed, platform.scheduler().await(densest));
    }

    private List<Suspect> lookUp(Layout layout, Part part, TallyCalls.Epochs at, List<Rank> ranks) {
        List<Counts> counts = tallies.subscribers(
                        layout, part, at, ranks.stream().map(Rank::subscriber).toList())
                .getFirst();
        return IntStream.range(0, ranks.size())
                .mapToObj(i -> new Suspect(
                        ranks.get(i).subscriber(),
                        counts.get(i).edges(),
                        ranks.get(i).closed()))
                .toList();
    }
}
