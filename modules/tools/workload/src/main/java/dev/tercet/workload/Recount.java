package dev.tercet.workload;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The true counts of some records at given stamps. It lists the triangles of the finished graph and dates each by its
 * last edge, so it shares neither code nor method with the counting kernel.
 */
final class Recount {
    /** Stands for the whole graph where a subscriber is expected. */
    static final long GRAPH = 0;

    /** A stamp after all records and all departures. */
    static final long THE_END = Long.MAX_VALUE;

    private final long[] stamps;
    private final TimedGraph graph;
    private final BitSet isAsked = new BitSet();
    private final Map<Integer, Series> asked = new HashMap<>();
    private final Series whole;
    private final AtomicIntegerArray degrees;

    Recount(Records records, Map<Long, Set<Long>> questions) {
        this(records, questions, null);
    }

    /** @param questions the stamps at which each subscriber, or the graph, will be asked about */
    Recount(Records records, Map<Long, Set<Long>> questions, History.@Nullable Forgetting forgetting) {
        stamps = Stream.concat(
                        questions.values().stream().flatMap(Set::stream),
                        records.pieces().stream().map(Records.Piece::stamp))
                .mapToLong(stamp -> stamp)
                .distinct()
                .sorted()
                .toArray();
        graph = new TimedGraph(records, stamps, forgetting);
        whole = new Series(IntStream.range(0, stamps.length).toArray());
        degrees = new AtomicIntegerArray(graph.vertices().places());
        questions.forEach((number, when) -> {
            int vertex = graph.vertices().placeOf(number);
            if (vertex >= 0) {
                isAsked.set(vertex);
                asked.put(
                        vertex,
                        new Series(
                                when.stream().mapToInt(graph::timeOf).sorted().toArray()));
            }
        });
        Map<Thread, Counter> counters = new ConcurrentHashMap<>();
        graph.visit(() -> counters.computeIfAbsent(Thread.currentThread(), _ -> new Counter()));
        counters.values().forEach(Counter::addToWhole);
        whole.accumulate();
        asked.values().forEach(Series::accumulate);
    }

    /** A subscriber's edges are its contacts. The stamp must be one of its questions, or {@link #THE_END}. */
    Workload.Totals at(long number, long stamp) {
        Series series = number == GRAPH ? whole : asked.get(graph.vertices().placeOf(number));
        return series == null ? new Workload.Totals(0, 0) : series.at(graph.timeOf(stamp));
    }

    /** How many triangles a subscriber has closed by one of its questions, whether or not they are still there. */
    long closedBy(long number, long stamp) {
        Series series = asked.get(graph.vertices().placeOf(number));
        return series == null ? 0 : series.closed.get(series.cellOf(graph.timeOf(stamp)));
    }

    Workload.Totals atTheEnd() {
        return at(GRAPH, THE_END);
    }

    /** Goes through the triangles again, since few checks need this. The stamp is as for {@link #at} of the graph. */
    LongFunction<Workload.Totals> everyoneAt(long stamp) {
        int time = graph.timeOf(stamp);
        AtomicLongArray triangles = new AtomicLongArray(degrees.length());
        AtomicIntegerArray contacts = new AtomicIntegerArray(degrees.length());
        graph.visit(() -> new TimedGraph.Visitor() {
            @Override
            public void edge(int u, int v, int from, int until) {
                if (from <= time && time < until) {
                    contacts.incrementAndGet(u);
                    contacts.incrementAndGet(v);
                }
            }

            @Override
            public void triangle(int u, int v, int w, int from, int until) {
                if (from <= time && time < until) {
                    triangles.incrementAndGet(u);
                    triangles.incrementAndGet(v);
                    triangles.incrementAndGet(w);
                }
            }
        });
        return number -> {
            int vertex = graph.vertices().placeOf(number);
            return new Workload.Totals(triangles.get(vertex), contacts.get(vertex));
        };
    }

    NumberTable subscribers() {
        return graph.vertices();
    }

    int largestDegree() {
        return IntStream.range(0, degrees.length()).map(degrees::get).max().orElse(0);
    }

    /** What was added up to each of some times, and in the last cell what came later. */
    private record Series(int[] times, AtomicLongArray closed, AtomicLongArray opened, AtomicLongArray edges) {
        Series(int[] times) {
            this(
                    times,
                    new AtomicLongArray(times.length + 1),
                    new AtomicLongArray(times.length + 1),
                    new AtomicLongArray(times.length + 1));
        }

        int cellOf(int time) {
            int found = Arrays.binarySearch(times, time);
            return found >= 0 ? found : -found - 1;
        }

        void accumulate() {
            for (AtomicLongArray sums : List.of(closed, opened, edges)) {
                for (int cell = 1; cell <= times.length; cell++) {
                    sums.addAndGet(cell, sums.get(cell - 1));
                }
            }
        }

        Workload.Totals at(int time) {
            int cell = cellOf(time);
            return new Workload.Totals(closed.get(cell) - opened.get(cell), edges.get(cell));
        }
    }

    /** One thread's share of the whole graph's counts. */
    private final class Counter implements TimedGraph.Visitor {
        private final long[] closed = new long[stamps.length + 1];
        private final long[] opened = new long[stamps.length + 1];
        private final long[] edges = new long[stamps.length + 1];

        @Override
        public void edge(int u, int v, int from, int until) {
            degrees.incrementAndGet(u);
            degrees.incrementAndGet(v);
            addEdge(u, v, from, 1);
            if (until != TimedGraph.FOR_EVER) {
                addEdge(u, v, until, -1);
            }
        }

        @Override
        public void triangle(int u, int v, int w, int from, int until) {
            closed[from]++;
            if (until != TimedGraph.FOR_EVER) {
                opened[until]++;
            }
            addTriangle(u, from, until);
            addTriangle(v, from, until);
            addTriangle(w, from, until);
        }

        private void addEdge(int u, int v, int time, int sign) {
            edges[time] += sign;
            addContact(u, time, sign);
            addContact(v, time, sign);
        }

        private void addContact(int vertex, int time, int sign) {
            if (isAsked.get(vertex)) {
                Series series = requireNonNull(asked.get(vertex));
                series.edges.addAndGet(series.cellOf(time), sign);
            }
        }

        private void addTriangle(int vertex, int from, int until) {
            if (isAsked.get(vertex)) {
                Series series = requireNonNull(asked.get(vertex));
                series.closed.incrementAndGet(series.cellOf(from));
                if (until != TimedGraph.FOR_EVER) {
                    series.opened.incrementAndGet(series.cellOf(until));
                }
            }
        }

        private void addToWhole() {
            for (int time = 0; time < edges.length; time++) {
                whole.closed.addAndGet(time, closed[time]);
                whole.opened.addAndGet(time, opened[time]);
                whole.edges.addAndGet(time, edges[time]);
            }
        }
    }
}
