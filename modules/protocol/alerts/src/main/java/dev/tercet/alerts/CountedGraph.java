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
import dev.tercet.reads.GraphCalls.EdgeDates;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster's own graph, reached by the queries that analysts use. */
final class CountedGraph implements Graph {
    private final Scheduler scheduler;
    private final AlertTuning tuning;
    private final long cluesTimeoutMillis;
    private final Membership membership;
    private final ClusterState state;
    private final Answerer answerer;
    private final InheritedDates inherited;

    /** By node, the epoch after which its clues are still to be fetched, because it was silent when it was asked. */
    private final Map<String, Long> owedClues = new HashMap<>();

    private final Map<String, Long> owedSlowClues = new HashMap<>();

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
        return clues(ClueBox.RPC, owedClues, after, stamp, limit);
    }

    @Override
    public List<Clue> slowClues(long after, long stamp, int limit) {
        return clues(ClueBox.SLOW_RPC, owedSlowClues, after, stamp, limit);
    }

    private List<Clue> clues(
            Rpc<ClueBox.Ask, ClueBox.Found> kind, Map<String, Long> owed, long after, long stamp, int limit) {
        Settings settings = state.record().settings();
        List<String> nodes = IntStream.range(
                        0, state.record().topology().sites().size())
                .boxed()
                .flatMap(site -> membership.peers().liveNodes(site).stream())
                .toList();
        // Two sites find each clue, and not all of their nodes compute.
        int each = Math.min(limit, 4 * limit / Math.max(1, nodes.size()));
        long through = settings.epochAt(stamp);
        owed.values().removeIf(epoch -> epoch < through - state.record().historyEpochs());
        Map<String, CompletableFuture<ClueBox.Found>> calls = new LinkedHashMap<>();
        for (String node : nodes) {
            var ask = new ClueBox.Ask(owed.merge(node, settings.epochAt(after), Math::min), through, each);
            calls.put(node, membership.crossSite().call(node, kind, ask, cluesTimeoutMillis));
        }
        Map<Link.Ends, Clue> found = new LinkedHashMap<>();
        calls.forEach((node, call) -> {
            try {
                scheduler
                        .await(call)
                        .clues()
                        .forEach(clue -> found.merge(Link.Ends.of(clue.one(), clue.other()), clue, Clues::joined));
                owed.remove(node);
            } catch (TercetException silent) {
                // The scan goes on, since the other site of each duty has usually found the same.
            }
        });
        return List.copyOf(found.values());
    }

    @Override
    public List<Link> sample(long stamp) {
        Edges edges = answerer.contacts()
                .sample(state.record().settings().epochAt(stamp), tuning.sampledEdges, SAMPLED_PER_NUMBER);
        return IntStream.range(0, edges.size())
                .mapToObj(i -> Link.between(edges.first(i), edges.second(i)))
                .toList();
    }

    @Override
    public List<Link> dated(long stamp, List<Link> links) {
        return inherited.restore(stamp, asStored(stamp, links));
    }

    @Override
    public List<Link> datedPairs(long stamp, List<Link> pairs) {
        return inherited.restore(stamp, withDates(stamp, pairs, datesOf(pairs, epochForDates(stamp))));
    }

    /**
     * Like {@link #dated}, by the graph alone. Dates are read later than the stamp, and by then an edge may have left, or
     * left and come back. Such a link is read again at the stamp. One that was not there either keeps the date that it has.
     */
    List<Link> asStored(long stamp, List<Link> links) {
        long own = state.record().settings().epochAt(stamp);
        long later = epochForDates(stamp);
        int[] dates = datesOf(links, later);
        List<Integer> left = IntStream.range(0, later > own ? dates.length : 0)
                .filter(i -> dates[i] == EdgeDates.ABSENT
                        || Dates.stampOf(dates[i]) > links.get(i).arrivedBy(stamp))
                .boxed()
                .toList();
        if (!left.isEmpty()) {
            int[] again = datesOf(left.stream().map(links::get).toList(), own);
            IntStream.range(0, again.length).forEach(i -> dates[left.get(i)] = again[i]);
        }
        return withDates(stamp, links, dates);
    }

    private int[] datesOf(List<Link> links, long epoch) {
        Edges edges = new Edges(links.size());
        links.forEach(link -> edges.add(link.low(), link.high()));
        return answerer.contacts().datesOf(edges, epoch);
    }

    private static List<Link> withDates(long stamp, List<Link> links, int[] dates) {
        Dates kept = Dates.keptAt(stamp);
        return IntStream.range(0, dates.length)
                .mapToObj(i -> dates[i] == EdgeDates.ABSENT
                        ? links.get(i)
                        : links.get(i).withDate(kept.fade(dates[i])))
                .toList();
    }

    /** The later the moment, the more first calls are known, and the less of the logs has to be read to get there. */
    long epochForDates(long stamp) {
        return state.record().settings().epochAt(isLongAgo(stamp) ? stamp : Math.max(stamp, state.watermarkMillis()));
    }
}
