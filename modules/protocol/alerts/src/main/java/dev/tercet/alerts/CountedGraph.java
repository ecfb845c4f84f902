package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.closing.ClueBox;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import dev.tercet.query.Answerer;
import dev.tercet.query.Contacts;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster's own graph, reached by the queries that analysts use. */
final class CountedGraph implements Graph {
    private static final int NUMBERS_AT_ONCE = 500;

    private final Scheduler scheduler;
    private final AlertTuning tuning;
    private final long cluesTimeoutMillis;
    private final Membership membership;
    private final ClusterState state;
    private final Answerer answerer;
    private final InheritedDates inherited;

    CountedGraph(Platform platform, Membership membership, Answerer answerer, AlertStore store) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().alerts();
        this.cluesTimeoutMillis = platform.tuning().query().lookupTimeoutMillis;
        this.membership = membership;
        this.state = membership.state();
        this.answerer = answerer;
        this.inherited = new InheritedDates(store);
    }

    @Override
    public List<Answers.Point> growth(long stamp, int seconds) {
        List<Answers.Point> known = answerer.history(
                        0, seconds, Math.min(seconds, tuning.lookBackS) + 1, Moment.asOf(stamp))
                .points();
        // A restored cluster's history begins with its backup, whose edges must not seem to have come all at once.
        Answers.Point first = known.getFirst();
        Answers.Point start =
                new Answers.Point(Math.min(first.stamp(), stamp - seconds * 1000L), first.triangles(), first.edges());
        return Stream.concat(Stream.of(start), known.stream()).distinct().toList();
    }

    @Override
    public long retentionS() {
        return state.record().newestRules().retention().seconds();
    }

    @Override
    public List<Answers.Surge> surges(long stamp, int windowS, int limit) {
        return answerer.topSurges(windowS, limit, Moment.asOf(stamp)).subscribers();
    }

    @Override
    public List<Answers.Surge> surgesOf(long stamp, int windowS, List<Long> numbers) {
        long epoch = state.record().settings().epochAt(stamp);
        return answerer.closings(
                numbers,
                Math.max(state.record().firstEpoch(), epoch - state.record().epochs(windowS * 1000L)),
                epoch);
    }

    @Override
    public List<Answers.Subscriber> counts(long stamp, List<Long> numbers) {
        return answerer.manySubscribers(numbers, Moment.asOf(stamp)).subscribers();
    }

    @Override
    public List<Answers.Subscriber> latestCounts(List<Long> numbers) {
        return answerer.manySubscribers(numbers, Moment.LATEST).subscribers();
    }

    @Override
    public boolean isLongAgo(long stamp) {
        return state.watermarkMillis() - stamp > tuning.behindMillis;
    }

    @Override
    public List<List<Link>> contacts(long stamp, long since, List<Long> numbers, int limit) {
        Settings settings = state.record().settings();
        long[] asked = numbers.stream().mapToLong(number -> number).toArray();
        List<Contacts.Contact[]> rows =
                answerer.contacts().undated(asked, settings.epochAt(stamp), settings.epochAt(since), limit);
        return scheduler.offload(() -> IntStream.range(0, asked.length)
                .mapToObj(i -> Stream.of(rows.get(i))
                        .map(contact ->
                                Link.between(asked[i], contact.number(), settings.stampOf(contact.epoch()), Dates.NONE))
                        .toList())
                .toList());
    }

    @Override
    public List<Clue> clues(long after, long stamp, int limit) {
        return clues(ClueBox.RPC, after, stamp, limit);
    }

    @Override
    public List<Clue> slowClues(long after, long stamp, int limit) {
        return clues(ClueBox.SLOW_RPC, after, stamp, limit);
    }

    private List<Clue> clues(Rpc<ClueBox.Ask, ClueBox.Found> kind, long after, long stamp, int limit) {
        Settings settings = state.record().settings();
        List<String> nodes = IntStream.range(
                        0, state.record().topology().sites().size())
                .boxed()
                .flatMap(site -> membership.peers().liveNodes(site).stream())
                .toList();
        // Two sites find each clue, and not all of their nodes compute.
        var ask = new ClueBox.Ask(
                settings.epochAt(after),
                settings.epochAt(stamp),
                Math.min(limit, 4 * limit / Math.max(1, nodes.size())));
        List<CompletableFuture<ClueBox.Found>> calls = nodes.stream()
                .map(node -> membership.crossSite().call(node, kind, ask, cluesTimeoutMillis))
                .toList();
        Map<Link.Ends, Clue> found = new LinkedHashMap<>();
        for (CompletableFuture<ClueBox.Found> call : calls) {
            try {
                scheduler
                        .await(call)
                        .clues()
                        .forEach(clue -> found.merge(Link.Ends.of(clue.one(), clue.other()), clue, Clues::joined));
            } catch (TercetException silent) {
                // The other site of each duty has usually found the same.
            }
        }
        return List.copyOf(found.values());
    }

    @Override
    public List<Link> sample(long stamp) {
        Edges edges = answerer.contacts().sample(state.record().settings().epochAt(stamp), tuning.sampledEdges);
        return IntStream.range(0, edges.size())
                .mapToObj(i -> Link.between(edges.first(i), edges.second(i)))
                .toList();
    }

    @Override
    public List<Link> dated(long stamp, List<Link> links) {
        return inherited.restore(stamp, asStored(stamp, links));
    }

    /** Like {@link #dated}, by the graph alone. */
    List<Link> asStored(long stamp, List<Link> links) {
        Edges edges = new Edges(links.size());
        links.forEach(link -> edges.add(link.low(), link.high()));
        int[] dates = answerer.contacts().datesOf(edges, epochForDates(stamp));
        return IntStream.range(0, dates.length)
                .mapToObj(i -> links.get(i).withDate(Dates.keptAt(stamp).fade(dates[i])))
                .toList();
    }

    /** Those of the links that are there. The links of one group should come together. */
    Set<Link.Ends> present(long stamp, List<Link> links) {
        Set<Link.Ends> found = new HashSet<>();
        Set<Long> numbers = new TreeSet<>();
        for (int i = 0; i < links.size(); i++) {
            numbers.addAll(List.of(links.get(i).low(), links.get(i).high()));
            if (numbers.size() >= NUMBERS_AT_ONCE || i == links.size() - 1) {
                long[] ascending = numbers.stream().mapToLong(number -> number).toArray();
                Edges edges = answerer.contacts().among(ascending, epochForDates(stamp));
                IntStream.range(0, edges.size())
                        .forEach(at -> found.add(Link.Ends.of(edges.first(at), edges.second(at))));
                numbers.clear();
            }
        }
        return found;
    }

    /** The later the moment, the more first calls are known, and the less of the logs has to be read to get there. */
    long epochForDates(long stamp) {
        return state.record().settings().epochAt(isLongAgo(stamp) ? stamp : Math.max(stamp, state.watermarkMillis()));
    }
}
