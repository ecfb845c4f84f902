package dev.tercet.query;

import dev.tercet.platform.Rpc;
import java.util.List;

/** Questions about one duty's graph, exactly at an epoch. */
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

    public record ListTriangles(int duty, long epoch, long number, Corners after, int limit) {}

    /** All the triangles that this site owns after the place asked for and up to {@code through}, in order. */
    public record Triangles(List<Corners> triangles, Corners through) {}

    /** @param numbers ascending */
    public record ListEdges(int duty, long since, long epoch, long[] numbers) {}

    public record Edge(long low, long high, boolean recent) {}

    /** The edges among the numbers that this site is the one to count. */
    public record EdgeList(List<Edge> edges) {}

    public static final Rpc<ListTriangles, Triangles> TRIANGLES =
            new Rpc<>("site.triangles", ListTriangles.class, Triangles.class);
    public static final Rpc<ListEdges, EdgeList> EDGES = new Rpc<>("site.edges", ListEdges.class, EdgeList.class);

    private SiteGraph() {}
}
