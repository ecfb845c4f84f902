package dev.tercet.cli;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A simple undirected graph in memory, with its triangles counted.
 *
 * <p>Each edge is stored once, directed from the end with fewer records to the end with more. That keeps the lists of
 * hubs short, and each triangle is found exactly once, from its lowest corner. The recount that checks clusters must
 * share no code with this class.
 */
final class Graph {
    record Vertex(long vertex, long triangles, int contacts) {}

    /** Numbers the vertices from 0 in the order of their first appearance. */
    static final class Builder {
        private final LongIntHashMap indexes = new LongIntHashMap();
        private final LongArrayList ids = new LongArrayList();
        private final IntArrayList ends = new IntArrayList();
        /** Look-ups that follow each other closely wait for memory together, so ids are gathered first. */
        private final long[] pending = new long[4096];

        private int pendingIds;
        private long selfLoops;

        void add(long first, long second) {
            pending[pendingIds++] = first;
            pending[pendingIds++] = second;
            if (pendingIds == pending.length) {
                addPending();
            }
        }

        Graph build() {
            addPending();
            return new Graph(this);
        }

        /** The same edges, where ids that get the same spelling are one vertex. */
        Builder respelt(LongUnaryOperator spelling) {
            addPending();
            long[] spelt = LongStream.of(ids.toArray()).map(spelling).toArray();
            if (Arrays.equals(spelt, ids.toArray())) {
                return this;
            }
            Builder merged = new Builder();
            LongStream.of(spelt).forEach(merged::indexOf);
            merged.selfLoops = selfLoops;
            for (int i = 0; i < ends.size(); i += 2) {
                merged.add(spelt[ends.get(i)], spelt[ends.get(i + 1)]);
            }
            return merged;
        }

        private void addPending() {
            for (int i = 0; i < pendingIds; i += 2) {
                int index = indexOf(pending[i]);
                if (pending[i] == pending[i + 1]) {
                    selfLoops++;
                } else {
                    ends.add(index, indexOf(pending[i + 1]));
                }
            }
            pendingIds = 0;
        }

        private int indexOf(long id) {
            int index = indexes.getOrDefault(id, ids.size());
            if (index == ids.size()) {
                indexes.put(id, index);
                ids.add(id);
            }
            return index;
        }
    }

    private final long[] ids;
    // The edges out of vertex v lead to targets[starts[v]] up to, but not including, targets[starts[v + 1]].
    private final int[] starts;
    private final int[] targets;
    private final int[] contacts;
    private final long[] triangles;
    private final long selfLoops;

    private Graph(Builder builder) {
        ids = builder.ids.toArray();
        selfLoops = builder.selfLoops;
        starts = new int[ids.length + 1];
        targets = new int[builder.ends.size() / 2];
        contacts = new int[ids.length];
        triangles = new long[ids.length];
        direct(builder.ends);
        deduplicate();
        countTriangles();
    }

    long triangles() {
        return LongStream.of(triangles).sum() / 3;
    }

    long edges() {
        return starts[ids.length];
    }

    long vertices() {
        return ids.length;
    }

    long repeats() {
        return targets.length - edges();
    }

    long selfLoops() {
        return selfLoops;
    }

    Stream<Vertex> byId() {
        return all().sorted(Comparator.comparingLong(Vertex::vertex));
    }

    /** Most triangles first, and the smaller id first among equals. */
    Stream<Vertex> byTriangles() {
        return all().sorted(
                        Comparator.comparingLong(Vertex::triangles).reversed().thenComparingLong(Vertex::vertex));
    }

    private Stream<Vertex> all() {
        return IntStream.range(0, ids.length).mapToObj(v -> new Vertex(ids[v], triangles[v], contacts[v]));
    }

    /** Directs each record, and groups the records by their source with a counting sort. */
    private void direct(IntArrayList ends) {
        int[] records = new int[ids.length];
        for (int i = 0; i < ends.size(); i++) {
            records[ends.get(i)]++;
        }
        for (int i = 0; i < ends.size(); i += 2) {
            int a = ends.get(i);
            int b = ends.get(i + 1);
            if (records[a] > records[b] || records[a] == records[b] && a > b) {
                ends.set(i, b);
                ends.set(i + 1, a);
            }
            starts[ends.get(i)]++;
        }
        Arrays.parallelPrefix(starts, Integer::sum);
        for (int i = 0; i < ends.size(); i += 2) {
            targets[--starts[ends.get(i)]] = ends.get(i + 1);
        }
    }

    private void deduplicate() {
        int kept = 0;
        for (int v = 0; v < ids.length; v++) {
            int from = starts[v];
            Arrays.sort(targets, from, starts[v + 1]);
            starts[v] = kept;
            for (int i = from; i < starts[v + 1]; i++) {
                if (kept == starts[v] || targets[i] != targets[kept - 1]) {
                    contacts[v]++;
                    contacts[targets[i]]++;
                    targets[kept++] = targets[i];
                }
            }
        }
        starts[ids.length] = kept;
    }

    private void countTriangles() {
        boolean[] isTargetOfA = new boolean[ids.length];
        for (int a = 0; a < ids.length; a++) {
            mark(a, isTargetOfA, true);
            for (int i = starts[a]; i < starts[a + 1]; i++) {
                int b = targets[i];
                for (int j = starts[b]; j < starts[b + 1]; j++) {
                    int c = targets[j];
                    if (isTargetOfA[c]) {
                        triangles[a]++;
                        triangles[b]++;
                        triangles[c]++;
                    }
                }
            }
            mark(a, isTargetOfA, false);
        }
    }

    private void mark(int source, boolean[] marks, boolean value) {
        for (int i = starts[source]; i < starts[source + 1]; i++) {
            marks[targets[i]] = value;
        }
    }
}
