package dev.tercet.query;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import dev.tercet.tally.TallyCalls.Epochs;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends one query to one tally, choosing between its replicas. Each reply has an item for each epoch, as {@link Epochs}
 * says.
 */
final class TallyClient {
    private static final int GLOBAL_TRIES_PER_SITE = 3;

    private final QueryTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Hedge hedge;

    TallyClient(QueryTuning tuning, ClusterState state, Peers peers, Hedge hedge) {
        this.tuning = tuning;
        this.state = state;
        this.peers = peers;
        this.hedge = hedge;
    }

    /** Every tally knows the whole graph's counts, so the nearest is asked. */
    List<Counts> global(Layout layout, Epochs epochs) {
        Topology topology = state.record().topology();
        List<Hedge.Target> targets = IntStream.range(0, layout.hosts().size())
                .boxed()
                .sorted(Comparator.comparingDouble(site -> topology.roundTripMs(state.site(), site)))
                .flatMap(site -> IntStream.range(0, layout.parts())
                        .boxed()
                        .flatMap(index -> replicas(layout, new Part(site, index)))
                        .sorted(caughtUpFirst(epochs)
                                .thenComparing(target -> !target.node().equals(state.self())))
                        .limit(GLOBAL_TRIES_PER_SITE))
                .sorted(caughtUpFirst(epochs))
                .toList();
        return hedge.call(
                        targets,
                        TallyCalls.GLOBAL,
                        part -> new TallyCalls.AskGlobal(part, epochs),
                        tuning.lookupTimeoutMillis)
                .byEpoch();
    }

    List<List<Counts>> subscribers(Layout layout, Part part, Epochs epochs, List<Long> numbers) {
        var ask = new TallyCalls.AskSubscribers(part, epochs, numbers);
        return hedge.call(targets(layout, part, epochs), TallyCalls.SUBSCRIBERS, _ -> ask, tuning.lookupTimeoutMillis)
                .byEpoch();
    }

    List<List<Rank>> surges(Layout layout, Part part, Epochs epochs, long length, int limit) {
        return rank(layout, new TallyCalls.AskSurges(part, epochs, length, limit, false));
    }

    /** The subscribers whose contacts became most densely linked in the window. Each rank holds a score, not a count. */
    List<Rank> densest(Layout layout, Part part, Epochs epoch, long length, int limit) {
        return rank(layout, new TallyCalls.AskSurges(part, epoch, length, limit, true))
                .getFirst();
    }

    private List<List<Rank>> rank(Layout layout, TallyCalls.AskSurges ask) {
        return hedge.call(
                        targets(layout, ask.part(), ask.epochs()),
                        TallyCalls.SURGES,
                        _ -> ask,
                        tuning.surgesTimeoutMillis)
                .byEpoch();
    }

    /** All nodes prefer the same replica, so that only one of them keeps surge windows. */
    private List<Hedge.Target> targets(Layout layout, Part part, Epochs epochs) {
        return replicas(layout, part).sorted(caughtUpFirst(epochs)).toList();
    }

    private static Stream<Hedge.Target> replicas(Layout layout, Part part) {
        return layout.replicas(part).stream().map(node -> new Hedge.Target(node, part));
    }

    private Comparator<Hedge.Target> caughtUpFirst(Epochs epochs) {
        long enough = epochs.lastRequired() - state.record().epochs(tuning.replicaBehindMillis);
        return Comparator.comparing(target -> peers.tallies(target.part()).stream()
                .noneMatch(heard ->
                        heard.node().equals(target.node()) && heard.report().applied() >= enough));
    }
}
