package dev.tercet.slice;

import dev.tercet.cluster.From;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.SliceReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Homes;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Answers questions about one site's graph, exactly at an epoch, by putting its slices' answers together. */
public final class SiteGraph {

    /** Stands for the triangle of these two and the subscriber asked about, or for a place in the list of them. */
    public record Corners(long low, long high) implements Comparable<Corners> {
        public static final Corners START = new Corners(0, Long.MAX_VALUE);
        public static final Corners END = new Corners(Long.MAX_VALUE, Long.MAX_VALUE);

        @Override
        public int compareTo(Corners other) {
            return low != other.low ? Long.compare(low, other.low) : Long.compare(high, other.high);
        }
    }

    public record ListTriangles(int generation, long epoch, long number, Corners after, int limit) {}

    /** All the triangles that this site owns after the place asked for and up to {@code through}, in order. */
    public record Triangles(List<Corners> triangles, Corners through) {}

    /** @param numbers ascending */
    public record ListEdges(int generation, long since, long epoch, long[] numbers) {}

    public record Edge(long low, long high, boolean recent) {}

    /** The edges among the numbers that this site is the one to count. */
    public record EdgeList(List<Edge> edges) {}

    public record ListContacts(int generation, long since, long epoch, long[] numbers, long after, int limit) {}

    /** For each number, the contacts that this site counts, each followed by its epoch if that is after {@code since}. */
    public record ContactLists(List<long[]> contacts) {}

    public static final Rpc<ListContacts, ContactLists> CONTACTS =
            new Rpc<>("site.contacts", ListContacts.class, ContactLists.class);
    public static final Rpc<ListTriangles, Triangles> TRIANGLES =
            new Rpc<>("site.triangles", ListTriangles.class, Triangles.class);
    public static final Rpc<ListEdges, EdgeList> EDGES = new Rpc<>("site.edges", ListEdges.class, EdgeList.class);

    private final Platform platform;
    private final int neighboursPerPage;
    private final Membership membership;

    SiteGraph(Platform platform, Membership membership) {
        this.platform = platform;
        this.neighboursPerPage = platform.tuning().slice().neighboursPerPage;
        this.membership = membership;
        membership.network().serve(TRIANGLES, this::triangles);
        membership.network().serve(EDGES, this::edges);
        membership.network().serve(CONTACTS, this::contacts);
    }

    /** The work is bounded by looking at only so many neighbours at once, however few triangles they give. */
    private Triangles triangles(ListTriangles q) {
        long afterNeighbour = q.after.high == Long.MAX_VALUE ? q.after.low : q.after.low - 1;
        List<SliceQuestions.Found> neighbours = askAll(
                q.generation,
                SliceQuestions.NEIGHBOURS,
                platform.tuning().slice().lookupMillis,
                part -> new SliceQuestions.Neighbours(part, q.epoch, q.number, afterNeighbour, neighboursPerPage));
        long[] others = neighbours.stream()
                .flatMapToLong(found -> Arrays.stream(found.values()))
                .sorted()
                .limit(neighboursPerPage)
                .toArray();
        if (others.length == 0) {
            return new Triangles(List.of(), Corners.END);
        }
        long afterApex = others[0] == q.after.low ? q.after.high : 0;
        List<SliceQuestions.Found> wedges = askAll(
                q.generation,
                SliceQuestions.WEDGES,
                platform.tuning().slice().lookupMillis,
                part -> new SliceQuestions.Wedges(part, q.epoch, q.number, others, afterApex, q.limit));
        List<Corners> found = wedges.stream()
                .flatMap(SiteGraph::pairs)
                .sorted()
                .limit(q.limit)
                .toList();
        Corners through = found.size() == q.limit
                ? found.getLast()
                : others.length < neighboursPerPage
                        ? Corners.END
                        : new Corners(others[others.length - 1], Long.MAX_VALUE);
        List<Corners> sides = found.stream()
                .flatMap(corners -> sides(q.number, corners))
                .distinct()
                .toList();
        // The neighbours may have come from a replica that is further on than the one that gave the wedges.
        List<SliceQuestions.Found> sources =
                Stream.concat(neighbours.stream(), wedges.stream()).toList();
        Set<Corners> tooNew = date(q.generation, sides, q.epoch, sources).keySet();
        return new Triangles(
                found.stream()
                        .filter(corners -> sides(q.number, corners).noneMatch(tooNew::contains))
                        .toList(),
                through);
    }

    private EdgeList edges(ListEdges q) {
        Plan plan = generation(q.generation).plan();
        Homes homes = membership.state().homes();
        List<SliceQuestions.Found> among = askAll(
                q.generation,
                SliceQuestions.AMONG,
                platform.tuning().slice().lookupMillis,
                part -> new SliceQuestions.Among(part, q.epoch, q.numbers));
        List<Corners> edges = among.stream()
                .flatMap(SiteGraph::pairs)
                .filter(edge -> plan.edgeCounter(homes.of(edge.low), homes.of(edge.high))
                        == membership.state().site())
                .toList();
        Map<Corners, Long> epochs = date(q.generation, edges, q.since, among);
        return new EdgeList(edges.stream()
                .filter(edge -> epochs.getOrDefault(edge, 0L) <= q.epoch)
                .map(edge -> new Edge(edge.low, edge.high, epochs.containsKey(edge)))
                .toList());
    }

    private ContactLists contacts(ListContacts q) {
        Plan plan = generation(q.generation).plan();
        Homes homes = membership.state().homes();
        int site = membership.state().site();
        int page = Math.max(q.limit, neighboursPerPage);
        List<SliceQuestions.Found> found = askAll(
                q.generation,
                SliceQuestions.ROWS,
                platform.tuning().slice().lookupMillis,
                part -> new SliceQuestions.Rows(part, q.epoch, q.numbers, q.after, page));
        List<long[]> rows = platform.scheduler().offload(() -> rows(found, q.numbers.length, page));
        IntFunction<LongStream> counted = i -> Arrays.stream(rows.get(i))
                .filter(other -> plan.contactCounter(homes.of(q.numbers[i]), homes.of(other)) == site);
        List<Corners> edges = platform.scheduler()
                .offload(() -> IntStream.range(0, rows.size())
                        .boxed()
                        .flatMap(i -> counted.apply(i).mapToObj(other -> side(q.numbers[i], other)))
                        .distinct()
                        .toList());
        Map<Corners, Long> epochs = date(q.generation, edges, q.since, found);
        List<long[]> lists = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) {
            long number = q.numbers[i];
            LongStream.Builder pairs = LongStream.builder();
            counted.apply(i).forEach(other -> {
                long epoch = epochs.getOrDefault(side(number, other), 0L);
                if (epoch <= q.epoch) {
                    pairs.add(other).add(epoch);
                }
            });
            long[] list = pairs.build().toArray();
            int missing = q.limit - list.length / 2;
            if (missing > 0 && rows.get(i).length == page) {
                var rest = new ListContacts(
                        q.generation, q.since, q.epoch, new long[] {number}, rows.get(i)[page - 1], missing);
                list = LongStream.concat(
                                Arrays.stream(list),
                                Arrays.stream(contacts(rest).contacts.getFirst()))
                        .toArray();
            }
            lists.add(Arrays.copyOf(list, Math.min(list.length, 2 * q.limit)));
        }
        return new ContactLists(lists);
    }

    /** Puts the slices' shares of each number's neighbours together, and keeps the lowest. */
    private static List<long[]> rows(List<SliceQuestions.Found> found, int numbers, int limit) {
        List<LongStream.Builder> rows =
                Stream.generate(LongStream::builder).limit(numbers).toList();
        found.stream()
                .flatMap(SiteGraph::pairs)
                .forEach(pair -> rows.get((int) pair.low).add(pair.high));
        return rows.stream()
                .map(row -> row.build().sorted().limit(limit).toArray())
                .toList();
    }

    /** The epochs of those of the edges that were first seen after the given one. */
    private Map<Corners, Long> date(
            int generation, List<Corners> edges, long after, List<SliceQuestions.Found> sources) {
        Map<Corners, Long> epochs = new HashMap<>();
        long through =
                sources.stream().mapToLong(SliceQuestions.Found::applied).max().orElseThrow();
        if (edges.isEmpty() || through <= after) {
            return epochs;
        }
        long[] ends = edges.stream()
                .flatMapToLong(edge -> LongStream.of(edge.low, edge.high))
                .toArray();
        for (SliceQuestions.Found found : askAll(
                generation,
                SliceQuestions.DATES,
                platform.tuning().slice().scanMillis,
                part -> new SliceQuestions.Dates(part, after, through, ends))) {
            for (int i = 0; i < edges.size(); i++) {
                if (found.values()[i] != 0) {
                    epochs.put(edges.get(i), found.values()[i]);
                }
            }
        }
        return epochs;
    }

    private <Q> List<SliceQuestions.Found> askAll(
            int generation, Rpc<Q, SliceQuestions.Found> rpc, long timeoutMillis, Function<Part, Q> question) {
        List<CompletableFuture<SliceQuestions.Found>> asked = generation(generation).allParts().stream()
                .filter(part -> part.site() == membership.state().site())
                .map(part ->
                        platform.scope().async(() -> askEitherReplica(part, rpc, question.apply(part), timeoutMillis)))
                .toList();
        return asked.stream().map(platform.scheduler()::await).toList();
    }

    private <Q> SliceQuestions.Found askEitherReplica(
            Part part, Rpc<Q, SliceQuestions.Found> rpc, Q question, long timeoutMillis) {
        TercetException failure = new TercetException(ErrorCode.NOT_READY, "no node is running part " + part.index());
        for (var replica : membership.peers().slices(part).stream()
                .sorted(Comparator.comparing((From<SliceReport> candidate) ->
                                candidate.report().loading())
                        .thenComparing(candidate ->
                                !candidate.node().equals(membership.state().self())))
                .toList()) {
            try {
                CompletableFuture<SliceQuestions.Found> reply =
                        membership.network().call(replica.node(), rpc, question, timeoutMillis);
                if (endsWhileAlive(reply, replica.node())) {
                    return platform.scheduler().await(reply);
                }
            } catch (TercetException e) {
                failure = e.code() == ErrorCode.NO_REPLY && membership.peers().isAlive(replica.node())
                        ? new TercetException(ErrorCode.OVERLOADED, replica.node() + " did not answer in time")
                        : e;
            }
        }
        throw failure;
    }

    private boolean endsWhileAlive(CompletableFuture<?> reply, String node) {
        while (!reply.isDone()
                && (membership.peers().isAlive(node) || !membership.peers().isSettled())) {
            try {
                platform.scheduler().await(reply, platform.tuning().deadlines().pollMillis);
            } catch (TercetException failedOrSlow) {
                // The caller takes the outcome from the future.
            }
        }
        return reply.isDone();
    }

    private Generation generation(int id) {
        return membership
                .state()
                .record()
                .generation(id)
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "generation " + id + " is not known here"));
    }

    private static Stream<Corners> pairs(SliceQuestions.Found found) {
        return IntStream.range(0, found.values().length / 2)
                .mapToObj(i -> new Corners(found.values()[2 * i], found.values()[2 * i + 1]));
    }

    private static Stream<Corners> sides(long number, Corners corners) {
        return Stream.of(corners, side(number, corners.low), side(number, corners.high));
    }

    private static Corners side(long a, long b) {
        return new Corners(Math.min(a, b), Math.max(a, b));
    }
}
