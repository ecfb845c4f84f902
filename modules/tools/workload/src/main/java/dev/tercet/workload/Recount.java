package dev.tercet.workload;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * The true counts of some records at given stamps. It lists the triangles of the finished graph and dates each by its
 * last edge, so it shares neither code nor method with the counting kernel.
 */
final class Recount {
    /** Stands for the whole graph where a subscriber is expected. */
    static final long GRAPH = 0;

    private final long[] stamps;
    private final TimedGraph graph;
    private final BitSet isAsked = new BitSet();
    private final Map<Integer, Series> asked = new HashMap<>();
    private final Series whole;
    private final AtomicIntegerArray degrees;

    /** @param questions the stamps at which each subscriber, or the graph, will be asked about */
    Recount(Records records, Map<Long, Set<Long>> questions) {
        stamps = questions.values().stream()
                .flatMap(Set::stream)
                .mapToLong(stamp -> stamp)
                .distinct()
                .sorted()
                .toArray();
        graph = new TimedGraph(records, this::timeOf);
        whole = new Series(IntStream.range(0, stamps.length).toArray());
        degrees = new AtomicIntegerArray(graph.vertices().places());
        questions.forEach((number, when) -> {
            int vertex = graph.vertices().placeOf(number);
            if (vertex >= 0) {
                isAsked.set(vertex);
                asked.put(
                        vertex,
                        new Series(when.stream().mapToInt(this::timeOf).sorted().toArray()));
            }
        });
        Map<Thread, Counter> counters = new ConcurrentHashMap<>();
        graph.visit(() -> counters.computeIfAbsent(Thread.currentThread(), _ -> new Counter()));
        counters.values().forEach(Counter::addToWhole);
        whole.accumulate();
        asked.values().forEach(Series::accumulate);
    }

    /** A subscriber's edges are its contacts. The stamp must be one of its questions. */
    Workload.Totals at(long number, long stamp) {
        Series series = number == GRAPH ? whole : asked.get(graph.vertices().placeOf(number));
        return series == null ? new Workload.Totals(0, 0) : series.at(timeOf(stamp));
    }

    Workload.Totals atTheEnd() {
        return whole.at(stamps.length);
    }

    /** Goes through the triangles again, since few checks need this. */
    LongFunction<Workload.Totals> everyoneAtTheEnd() {
        AtomicLongArray triangles = new AtomicLongArray(degrees.length());
        graph.visit(() -> (u, v, w, _) -> {
            triangles.incrementAndGet(u);
            triangles.incrementAndGet(v);
            triangles.incrementAndGet(w);
        });
        return number -> {
            int vertex = graph.vertices().placeOf(number);
            return new Workload.Totals(triangles.get(vertex), degrees.get(vertex));
        };
    }

    NumberTable subscribers() {
        return graph.vertices();
    }

    int largestDegree() {
        return IntStream.range(0, degrees.length()).map(degrees::get).max().orElse(0);
    }

    /** The index of the first stamp asked about that includes this one. */
    private int timeOf(long stamp) {
        int found = Arrays.binarySearch(stamps, stamp);
        return found >= 0 ? found : -found - 1;
    }

    /** What was added up to each of some times, and in the last cell what came later. */
    private record Series(int[] times, AtomicLongArray triangles, AtomicLongArray edges) {
        Series(int[] times) {
            this(times, new AtomicLongArray(times.length + 1), new AtomicLongArray(times.length + 1));
        }

        int cellOf(int time) {
            int found = Arrays.binarySearch(times, time);
            return found >= 0 ? found : -found - 1;
        }

        void accumulate() {
            for (int cell = 1; cell <= times.length; cell++) {
                triangles.addAndGet(cell, triangles.get(cell - 1));
                edges.addAndGet(cell, edges.get(cell - 1));
            }
        }

        Workload.Totals at(int time) {
            return new Workload.Totals(triangles.get(cellOf(time)), edges.get(cellOf(time)));
        }
    }

    /** One thread's share of the whole graph's counts. */
    private final class Counter implements TimedGraph.Visitor {
        private final long[] triangles = new long[stamps.length + 1];
        private final long[] edges = new long[stamps.length + 1];

        @Override
        public void edge(int u, int v, int time) {
            edges[time]++;
            addContact(u, time);
            addContact(v, time);
        }

        @Override
        public void triangle(int u, int v, int w, int time) {
            triangles[time]++;
            addTriangle(u, time);
            addTriangle(v, time);
            addTriangle(w, time);
        }

        private void addContact(int vertex, int time) {
            degrees.incrementAndGet(vertex);
            if (isAsked.get(vertex)) {
                Series series = requireNonNull(asked.get(vertex));
                series.edges.incrementAndGet(series.cellOf(time));
            }
        }

        private void addTriangle(int vertex, int time) {
            if (isAsked.get(vertex)) {
                Series series = requireNonNull(asked.get(vertex));
                series.triangles.incrementAndGet(series.cellOf(time));
            }
        }

        private void addToWhole() {
            for (int time = 0; time < edges.length; time++) {
                whole.triangles.addAndGet(time, triangles[time]);
                whole.edges.addAndGet(time, edges[time]);
            }
        }
    }
}
