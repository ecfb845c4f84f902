package dev.tercet.workload;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The distinct edges of some records, each with the time of its first sight. It takes eight bytes a record.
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

    interface Visitor {
        default void edge(int u, int v, int time) {}

        void triangle(int u, int v, int w, int time);
    }

    private final NumberTable vertices;
    private final long[][] rows;
    private final int[] starts;
    private final AtomicIntegerArray ends;

    /** @param timeOf a stamp's time: a small number that does not fall as the stamp rises */
    TimedGraph(Records records, LongToIntFunction timeOf) {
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
            int time = timeOf.applyAsInt(piece.stamp());
            int[] pairs = lowerFirst(numbers, ranks);
            for (int i = 0; i < pairs.length; i += 2) {
                rows[pairs[i] / CHUNK][ends.getAndIncrement(pairs[i])] = (long) pairs[i + 1] << 32 | time;
            }
        });
        Records.inParallel(rows.length, chunk -> verticesOf(chunk).forEach(this::keepFirstSights));
    }

    NumberTable vertices() {
        return vertices;
    }

    /** Visits every edge and triangle once, on all cores. A triangle's time is that of its last edge. */
    void visit(Supplier<Visitor> visitorOfThread) {
        Records.inParallel(rows.length, chunk -> {
            Visitor visitor = visitorOfThread.get();
            verticesOf(chunk).forEach(u -> {
                for (int i = starts[u]; i < ends.get(u); i++) {
                    visitEdge(u, other(rows[chunk][i]), (int) rows[chunk][i], visitor);
                }
            });
        });
    }

    private void visitEdge(int u, int v, int time, Visitor visitor) {
        visitor.edge(u, v, time);
        long[] ofU = rows[u / CHUNK];
        long[] ofV = rows[v / CHUNK];
        for (int i = starts[u], j = starts[v], endU = ends.get(u), endV = ends.get(v); i < endU && j < endV; ) {
            int fromU = other(ofU[i]);
            int fromV = other(ofV[j]);
            if (fromU == fromV) {
                visitor.triangle(u, v, fromU, Math.max(time, Math.max((int) ofU[i], (int) ofV[j])));
            }
            i += fromU <= fromV ? 1 : 0;
            j += fromV <= fromU ? 1 : 0;
        }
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

    private IntStream verticesOf(int chunk) {
        return IntStream.range(chunk * CHUNK, Math.min(starts.length, (chunk + 1) * CHUNK));
    }

    private static int other(long entry) {
        return (int) (entry >>> 32);
    }
}
