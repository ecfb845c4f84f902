package dev.tercet.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The plain count: a new edge closes one triangle for each neighbour that its two ends share. */
final class Recount {
    static final int LONGEST_WINDOW_S = 60;

    private static final class Vertex {
        final IntSet contacts = new IntSet();
        long triangles;
        /** Triangles closed at the newest stamp. */
        long closed;
    }

    private record Closed(long stamp, int[] vertices, long[] triangles) {}

    private static final Vertex NEVER_SEEN = new Vertex();

    private final List<Vertex> vertices = new ArrayList<>();
    private final Deque<Closed> recent = new ArrayDeque<>();
    private IntStream.Builder credited = IntStream.builder();
    private long triangles;
    private long edges;

    /** Takes all the records of one stamp. Stamps must rise. */
    void add(long stamp, Stream<Traffic.Edge> records) {
        credited = IntStream.builder();
        records.forEach(edge -> add(edge.a(), edge.b()));
        int[] who = credited.build().toArray();
        long[] closed = new long[who.length];
        for (int i = 0; i < who.length; i++) {
            closed[i] = vertex(who[i]).closed;
            vertex(who[i]).closed = 0;
        }
        recent.addLast(new Closed(stamp, who, closed));
        while (recent.getFirst().stamp() < stamp - 2_000L * LONGEST_WINDOW_S) {
            recent.removeFirst();
        }
    }

    /** Each triangle goes with the first of its edges. What was closed stays closed. */
    void remove(Traffic.Edge edge) {
        int a = edge.a();
        int b = edge.b();
        vertex(a).contacts.remove(b);
        vertex(b).contacts.remove(a);
        edges--;
        forEachCommon(a, b, c -> {
            triangles--;
            IntStream.of(a, b, c).forEach(member -> vertex(member).triangles--);
        });
    }

    void forEachContact(int v, IntConsumer action) {
        vertex(v).contacts.forEach(action);
    }

    /** Takes edges that are known to be new, to close nothing, and to touch nobody who is asked about. */
    void addApart(int count) {
        edges += count;
    }

    private void add(int a, int b) {
        if (a == b || connects(a, b)) {
            return;
        }
        while (vertices.size() <= Math.max(a, b)) {
            vertices.add(new Vertex());
        }
        forEachCommon(a, b, c -> {
            triangles++;
            credit(a);
            credit(b);
            credit(c);
        });
        vertex(a).contacts.add(b);
        vertex(b).contacts.add(a);
        edges++;
    }

    private void forEachCommon(int a, int b, IntConsumer action) {
        IntSet fewer = vertex(contactsOf(a) <= contactsOf(b) ? a : b).contacts;
        IntSet more = vertex(contactsOf(a) <= contactsOf(b) ? b : a).contacts;
        fewer.forEach(c -> {
            if (more.contains(c)) {
                action.accept(c);
            }
        });
    }

    private void credit(int v) {
        vertex(v).triangles++;
        if (vertex(v).closed++ == 0) {
            credited.add(v);
        }
    }

    private Vertex vertex(int v) {
        return v >= 0 && v < vertices.size() ? vertices.get(v) : NEVER_SEEN;
    }

    long triangles() {
        return triangles;
    }

    long edges() {
        return edges;
    }

    long trianglesOf(int v) {
        return vertex(v).triangles;
    }

    long contactsOf(int v) {
        return vertex(v).contacts.size();
    }

    boolean connects(int a, int b) {
        return b >= 0 && vertex(a).contacts.contains(b);
    }

    /** How many triangles each vertex has closed after the stamp, and not before the stamp at which it was erased. */
    long[] closedSince(long since, Map<Integer, Long> erased) {
        long[] sums = new long[vertices.size()];
        for (Closed closed : recent) {
            for (int i = 0; closed.stamp() > since && i < closed.vertices().length; i++) {
                if (closed.stamp() >= erased.getOrDefault(closed.vertices()[i], 0L)) {
                    sums[closed.vertices()[i]] += closed.triangles()[i];
                }
            }
        }
        return sums;
    }
}
