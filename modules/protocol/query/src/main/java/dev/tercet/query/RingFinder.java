package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import dev.tercet.reads.GraphReads;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Looks for rings among the subscribers who surged: the edges among the {@link Suspects} are searched for {@link DenseGroups}. */
final class RingFinder {
    private static final int SEARCHES_KEPT = 16;

    private record Window(long since, long epoch) {}

    private final Platform platform;
    private final ReadBudget budget;
    private final ClusterState state;
    private final Watermarks watermarks;
    private final Suspects suspects;
    private final GraphClient graphs;

    /** Recent searches. Consoles ask at round stamps, so all those that use this node share one search. */
    private final SequencedMap<Window, CompletableFuture<List<Answers.Ring>>> searches = new LinkedHashMap<>();

    RingFinder(
            Platform platform,
            ReadBudget budget,
            ClusterState state,
            Watermarks watermarks,
            Suspects suspects,
            GraphClient graphs) {
        this.platform = platform;
        this.budget = budget;
        this.state = state;
        this.watermarks = watermarks;
        this.suspects = suspects;
        this.graphs = graphs;
        platform.scope().spawn("forget disputed rings", this::forgetWhenDisputed);
    }

    Answers.Rings find(long windowEpochs, int limit, Moment moment) {
        Watermarks.Mark mark = watermarks.resolve(moment);
        watermarks.requireHistory(mark.stamp());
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
        List<Suspects.Suspect> found = suspects.at(window.epoch, window.epoch - window.since);
        if (found.isEmpty()) {
            return List.of();
        }
        long bytes = state.record().layout().duties() * GraphReads.bytesOfAnEdgeList(platform);
        Read waiting = budget.begin(platform.tuning().query().graphTimeoutMillis);
        return budget.heap().holding(HeapRoom.Level.ANSWER, bytes, waiting, () -> searchAmong(found, window));
    }

    private List<Answers.Ring> searchAmong(List<Suspects.Suspect> found, Window window) {
        long[] numbers = found.stream().mapToLong(Suspects.Suspect::number).toArray();
        long[] contacts = found.stream().mapToLong(Suspects.Suspect::contacts).toArray();
        long[] restarts = found.stream().mapToLong(Suspects.Suspect::restart).toArray();
        List<Integer> duties =
                IntStream.range(0, state.record().layout().duties()).boxed().toList();
        List<GraphCalls.EdgeList> lists = new FanOut(platform)
                .each(
                        duties,
                        duty -> graphs.edges(new GraphCalls.ListEdges(duty, window.since, window.epoch, numbers)));
        List<GraphCalls.Edge> edges =
                lists.stream().flatMap(list -> list.edges().stream()).toList();
        List<GraphCalls.Flip> flips =
                lists.stream().flatMap(list -> list.flips().stream()).toList();
        Read read = budget.begin(platform.tuning().query().graphTimeoutMillis);
        DenseGroups groups = read.offload(() -> new DenseGroups(numbers, contacts, restarts, edges, flips));
        read.run(List.of(groups));
        return groups.rings();
    }

    /** A search from before a dispute may rest on the replica that was wrong. */
    private void forgetWhenDisputed() {
        while (true) {
            state.changed().await(() -> state.progress().disputed() && !searches.isEmpty());
            searches.clear();
        }
    }
}
