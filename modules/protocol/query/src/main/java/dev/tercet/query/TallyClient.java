package dev.tercet.query;

import dev.tercet.cluster.Courier;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.Scheduler;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import dev.tercet.tally.TallyCalls.Epochs;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks one tally one question, choosing between its replicas. Each reply has an item for each epoch, as {@link Epochs}
 * says.
 */
final class TallyClient {
    private static final long LOOKUP_TIMEOUT_MILLIS = 3_000;

    /** The first question about a long window reads all its history. */
    private static final long SURGES_TIMEOUT_MILLIS = 20_000;

    private static final int GLOBAL_TRIES_PER_SITE = 3;

    /**
     * Reports are a few hundred milliseconds old, so only a replica that seems further behind than this is passed over.
     */
    private static final long BEHIND_MILLIS = 1_000;

    private final Membership membership;
    private final Hedge hedge;

    TallyClient(Scheduler scheduler, Membership membership, Courier courier) {
        this.membership = membership;
        this.hedge = new Hedge(scheduler, membership, courier);
    }

    /** Every tally knows the whole graph's counts, so the nearest is asked. */
    List<Counts> global(Generation generation, Epochs epochs) {
        Topology topology = membership.record().topology();
        List<Hedge.Target> targets = IntStream.range(0, generation.hosts().size())
                .boxed()
                .sorted(Comparator.comparingDouble(site -> topology.roundTripMs(membership.site(), site)))
                .flatMap(site -> IntStream.range(0, generation.parts(site))
                        .boxed()
                        .flatMap(index -> replicas(generation, new Part(generation.id(), site, index)))
                        .sorted(fitFirst(epochs)
                                .thenComparing(target -> !target.node().equals(membership.self())))
                        .limit(GLOBAL_TRIES_PER_SITE))
                .sorted(fitFirst(epochs))
                .toList();
        return hedge.call(
                        targets,
                        TallyCalls.GLOBAL,
                        part -> new TallyCalls.AskGlobal(part, epochs),
                        LOOKUP_TIMEOUT_MILLIS)
                .byEpoch();
    }

    List<List<Counts>> subscribers(Generation generation, Part part, Epochs epochs, List<Long> numbers) {
        var ask = new TallyCalls.AskSubscribers(part, epochs, numbers);
        return hedge.call(targets(generation, part, epochs), TallyCalls.SUBSCRIBERS, _ -> ask, LOOKUP_TIMEOUT_MILLIS)
                .byEpoch();
    }

    List<List<Rank>> surges(Generation generation, Part part, Epochs epochs, long length, int limit) {
        return rank(generation, new TallyCalls.AskSurges(part, epochs, length, limit, false));
    }

    /**
     * Those whose contacts were most knit together in the window, each with a score in place of the triangles closed.
     */
    List<Rank> knitters(Generation generation, Part part, Epochs epoch, long length, int limit) {
        return rank(generation, new TallyCalls.AskSurges(part, epoch, length, limit, true))
                .getFirst();
    }

    private List<List<Rank>> rank(Generation generation, TallyCalls.AskSurges ask) {
        return hedge.call(
                        targets(generation, ask.part(), ask.epochs()),
                        TallyCalls.SURGES,
                        _ -> ask,
                        SURGES_TIMEOUT_MILLIS)
                .byEpoch();
    }

    /** All askers favour the same replica, so that only one of them keeps surge windows. */
    private List<Hedge.Target> targets(Generation generation, Part part, Epochs epochs) {
        return replicas(generation, part).sorted(fitFirst(epochs)).toList();
    }

    private static Stream<Hedge.Target> replicas(Generation generation, Part part) {
        return generation.replicas(part.site(), part.index()).stream().map(node -> new Hedge.Target(node, part));
    }

    private Comparator<Hedge.Target> fitFirst(Epochs epochs) {
        long enough = epochs.lastRequired() - membership.record().epochs(BEHIND_MILLIS);
        return Comparator.comparing(target -> membership.tallies(target.part()).stream()
                .noneMatch(heard ->
                        heard.node().equals(target.node()) && heard.report().applied() >= enough));
    }
}
