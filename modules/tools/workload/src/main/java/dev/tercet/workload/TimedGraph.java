package dev.tercet.workload;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct edges of some records, each with the time of its first sight. It takes eight bytes a record. If edges
 * leave, it has an entry for each span of time in which one was there, and takes twelve.
 *
 * <p>Vertices are ranked by how many records they are in, and an edge is kept only in the row of its lower-ranked end.
 * So rows stay short even at a hub, and a triangle is found once: from its lowest corner, by way of its middle one.
 * An entry is the other end, then the time, in one long; rows are sorted.
 */
final class TimedGraph {
    /** The rows of this many vertices share an array. */
    private static final int CHUNK = 4096;
    /**
     * Beyond this many records, ranks need not be told apart, and counting on would make all threads fight over the
     * hubs.
     */
    private static final int TOP_RANK = 1 << 16;

    static final int FOR_EVER = Integer.MAX_VALUE;

    /** Each call is about the times from one up to, but not including, another. */
    interface Visitor {
        default void edge(int u, int v, int from, int until) {}

        void triangle(int u, int v, int w, int from, int until);
    }

    private final NumberTable vertices;
    private final long[][] rows;
    /** Like the rows: when each entry ends. Empty if none ever does. */
    private final int[][] untils;

    private final long[] stamps;
    private final int[] starts;
    private final AtomicIntegerArray ends;

    /** @param stamps ascending; see {@link #timeOf}. If edges leave, they must include those of all records. */
    TimedGraph(Records records, long[] stamps, History.@Nullable Forgetting forgetting) {
        this.stamps = stamps;
        vertices = NumberTable.of(records);
        AtomicIntegerArray ranks = new AtomicIntegerArray(vertices.places());
        records.scan((_, numbers) -> {
            for (int vertex : vertices.placesOf(numbers)) {
                if (ranks.get(vertex) < TOP_RANK) {
                    ranks.incrementAndGet(vertex);
                }
            }
        });
        ends = new AtomicIntegerArray(vertices.places());
        records.scan((_, numbers) -> {
            int[] pairs = lowerFirst(numbers, ranks);
            for (int i = 0; i < pairs.length; i += 2) {
                ends.incrementAndGet(pairs[i]);
            }
        });
        starts = new int[vertices.places()];
        rows = new long[Math.ceilDiv(starts.length, CHUNK)][];
        Records.inParallel(rows.length, this::allocate);
        records.scan((piece, numbers) -> {
            int time = timeOf(piece.stamp());
            int[] pairs = lowerFirst(numbers, ranks);
            for (int i = 0; i < pairs.length; i += 2) {
                rows[pairs[i] / CHUNK][ends.getAndIncrement(pairs[i])] = (long) pairs[i + 1] << 32 | time;
            }
        });
        untils = new int[forgetting == null ? 0 : rows.length][];
        if (forgetting == null) {
            Records.inParallel(rows.length, chunk -> verticesOf(chunk).forEach(this::keepFirstSights));
        } else {
            Departures departures = new Departures(forgetting, vertices.numbers());
            Records.inParallel(rows.length, chunk -> {
                untils[chunk] = new int[rows[chunk].length];
                verticesOf(chunk).forEach(vertex -> keepSpans(vertex, departures));
            });
        }
    }

    /** The index of the first of the stamps that includes this one. */
    int timeOf(long stamp) {
        int found = Arrays.binarySearch(stamps, stamp);
        return found >= 0 ? found : -found - 1;
    }

    NumberTable vertices() {
        return vertices;
    }

    /** Visits every span of an edge or a triangle once, on all cores. A triangle is there while all its edges are. */
    void visit(Supplier<Visitor> visitorOfThread) {
        Records.inParallel(rows.length, chunk -> {
            Visitor visitor = visitorOfThread.get();
            verticesOf(chunk).forEach(u -> {
                for (int i = starts[u]; i < ends.get(u); i++) {
                    visitEdge(u, other(rows[chunk][i]), (int) rows[chunk][i], until(u, i), visitor);
                }
            });
        });
    }

    private void visitEdge(int u, int v, int from, int until, Visitor visitor) {
        visitor.edge(u, v, from, until);
        long[] ofU = rows[u / CHUNK];
        long[] ofV = rows[v / CHUNK];
        for (int i = starts[u], j = starts[v], endU = ends.get(u), endV = ends.get(v); i < endU && j < endV; ) {
            int order = Integer.compare(other(ofU[i]), other(ofV[j]));
            if (order == 0) {
                int closed = Math.max(from, Math.max((int) ofU[i], (int) ofV[j]));
                int opened = Math.min(until, Math.min(until(u, i), until(v, j)));
                if (closed < opened) {
                    visitor.triangle(u, v, other(ofU[i]), closed, opened);
                }
                // The span that lasts longer may still meet the other edge's next one.
                order = Integer.compare(until(u, i), until(v, j));
            }
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
        }
    }

    private int until(int vertex, int entry) {
        return untils.length == 0 ? FOR_EVER : untils[vertex / CHUNK][entry];
    }

    private int[] lowerFirst(long[] numbers, AtomicIntegerArray ranks) {
        int[] pairs = vertices.placesOf(numbers);
        for (int i = 0; i < pairs.length; i += 2) {
            long a = (long) ranks.getPlain(pairs[i]) << 32 | pairs[i];
            long b = (long) ranks.getPlain(pairs[i + 1]) << 32 | pairs[i + 1];
            pairs[i] = (int) Math.min(a, b);
            pairs[i + 1] = (int) Math.max(a, b);
        }
        return pairs;
    }

    /** Turns the rows' lengths into empty rows with that much room. */
    private void allocate(int chunk) {
        int size = 0;
        for (int vertex : verticesOf(chunk).toArray()) {
            starts[vertex] = size;
            size = Math.addExact(size, ends.getAndSet(vertex, size));
        }
        rows[chunk] = new long[size];
    }

    private void keepFirstSights(int vertex) {
        long[] row = rows[vertex / CHUNK];
        int end = ends.get(vertex);
        Arrays.sort(row, starts[vertex], end);
        int kept = starts[vertex];
        for (int i = kept, previous = -1; i < end; i++) {
            if (other(row[i]) != previous && other(row[i]) != vertex) {
                previous = other(row[i]);
                row[kept++] = row[i];
            }
        }
        ends.set(vertex, kept);
    }

    /** A record sets its edge's end anew, or else begins a span. */
    private void keepSpans(int vertex, Departures departures) {
        long[] row = rows[vertex / CHUNK];
        int[] until = untils[vertex / CHUNK];
        int end = ends.get(vertex);
        Arrays.sort(row, starts[vertex], end);
        int kept = starts[vertex];
        for (int i = kept; i < end; i++) {
            int other = other(row[i]);
            int time = (int) row[i];
            if (other != vertex && departures.counts(vertices.at(vertex), vertices.at(other), stamps[time])) {
                if (kept == starts[vertex] || other(row[kept - 1]) != other || until[kept - 1] <= time) {
                    row[kept++] = row[i];
                }
                long leaves = departures.end(vertices.at(vertex), vertices.at(other), stamps[time]);
                until[kept - 1] = leaves == Departures.NEVER ? FOR_EVER : timeOf(leaves);
            }
        }
        ends.set(vertex, kept);
    }

    private IntStream verticesOf(int chunk) {
        return IntStream.range(chunk * CHUNK, Math.min(starts.length, (chunk + 1) * CHUNK));
    }

    private static int other(long entry) {
        return (int) (entry >>> 32);
    }
}
