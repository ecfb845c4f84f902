package dev.tercet.answer;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.membership.Membership;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.runtime.Platform;
import dev.tercet.slice.SiteGraph;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Looks for rings among those who surged. Each tally names its top; of these, the suspects are those who closed the most
 * triangles for their number of contacts, which is what tells a ring's member from a hub.
 */
final class RingFinder {
    private static final int SURGERS_PER_TALLY = 1_000;
    private static final int SUSPECTS = 5_000;
    private static final int MAX_CONTACTS = 4_096;
    private static final int SEARCHES_KEPT = 16;

    private record Window(long since, long epoch) {}

    private record Suspect(long number, long closed, long contacts) {
        /** Chance moves a count by about its root. Dividing by all contacts would hide a ring's busier members. */
        double suddenness() {
            return closed / Math.sqrt(contacts);
        }
    }

    private final Platform platform;
    private final Membership membership;
    private final Watermarks watermarks;
    private final Gather gather;
    private final TallyClient tallies;
    private final GraphClient graphs;
    /** Consoles ask at round stamps, so that all those open at one node share a search. */
    private final SequencedMap<Window, CompletableFuture<List<Answers.Ring>>> searches = new LinkedHashMap<>();

    RingFinder(
            Platform platform,
            Membership membership,
            Watermarks watermarks,
            Gather gather,
            TallyClient tallies,
            GraphClient graphs) {
        this.platform = platform;
        this.membership = membership;
        this.watermarks = watermarks;
        this.gather = gather;
        this.tallies = tallies;
        this.graphs = graphs;
    }

    Answers.Rings find(long windowEpochs, int limit, Moment moment) {
        Watermarks.Mark mark = watermarks.resolve(moment);
        watermarks.requireHistory(mark.stamp());
        long since = mark.epoch() - windowEpochs;
        List<Answers.Ring> rings = platform.scheduler().await(shared(new Window(since, mark.epoch())));
        return new Answers.Rings(
                mark.stamp(),
                membership.record().settings().stampOf(since),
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
        return gather.inCurrentGeneration(generation -> {
            List<Suspect> suspects = suspects(generation, window.epoch, window.epoch - window.since);
            long[] numbers = suspects.stream().mapToLong(Suspect::number).toArray();
            long[] contacts = suspects.stream().mapToLong(Suspect::contacts).toArray();
            List<SiteGraph.Edge> edges = graphs
                    .ask(
                            generation,
                            generation.allParts().stream().mapToInt(Part::site),
                            SiteGraph.EDGES,
                            new SiteGraph.ListEdges(generation.id(), Math.max(0, window.since), window.epoch, numbers))
                    .stream()
                    .flatMap(list -> list.edges().stream())
                    .toList();
            return platform.scheduler().offload(() -> new Knots(numbers, contacts, edges).rings());
        });
    }

    private List<Suspect> suspects(Generation generation, long epoch, long windowEpochs) {
        List<CompletableFuture<List<Suspect>>> asked = generation.allParts().stream()
                .map(part -> platform.scope().async(() -> surgers(generation, part, epoch, windowEpochs)))
                .toList();
        return asked.stream().map(platform.scheduler()::await).toList().stream()
                .flatMap(List::stream)
                .filter(suspect -> suspect.contacts <= MAX_CONTACTS)
                .sorted(Comparator.comparingDouble(Suspect::suddenness)
                        .reversed()
                        .thenComparingLong(Suspect::number))
                .limit(SUSPECTS)
                .sorted(Comparator.comparingLong(Suspect::number))
                .toList();
    }

    private List<Suspect> surgers(Generation generation, Part part, long epoch, long windowEpochs) {
        TallyCalls.Epochs at = TallyCalls.Epochs.all(List.of(epoch));
        List<Rank> top = tallies.surges(generation, part, at, windowEpochs, SURGERS_PER_TALLY)
                .getFirst();
        List<Counts> counts = tallies.subscribers(
                        generation, part, at, top.stream().map(Rank::subscriber).toList())
                .getFirst();
        return IntStream.range(0, top.size())
                .mapToObj(i -> new Suspect(
                        top.get(i).subscriber(),
                        top.get(i).closed(),
                        counts.get(i).edges()))
                .toList();
    }
}
