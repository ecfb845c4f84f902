package dev.tercet.reads;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Dates;
import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** What a duty's graph can be asked, exactly at an epoch. A node near the duty's replicas puts each answer together. */
public final class GraphCalls {
    /** Stands for the triangle of these two and the subscriber asked about, or for a place in the list of them. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Corners(long low, long high) implements Comparable<Corners> {
        public static final Corners START = new Corners(0, Long.MAX_VALUE);
        public static final Corners END = new Corners(Long.MAX_VALUE, Long.MAX_VALUE);

        @Override
        public int compareTo(Corners other) {
            return low != other.low ? Long.compare(low, other.low) : Long.compare(high, other.high);
        }
    }

    public record ListTriangles(int duty, long epoch, long number, Corners after, int limit) {}

    /**
     * All the triangles that the duty owns after the place asked for and up to {@code through}, in order.
     *
     * @param dates for each, the latest date of its edges. Like all dates here, it has yet to fade.
     */
    public record Triangles(List<Corners> triangles, int[] dates, Corners through) {}

    /** @param numbers ascending */
    public record ListEdges(int duty, long since, long epoch, long[] numbers) {}

    /** @param recent it arrived after {@code since} */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Edge(long low, long high, boolean recent) {}

    /** An edge arrived or departed. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Flip(long low, long high, long epoch, boolean arrived) {}

    /** The edges among the numbers that the duty is the one to count, and all that befell such edges after {@code since}. */
    public record EdgeList(List<Edge> edges, List<Flip> flips) {}

    public record ListContacts(
            int duty, long since, long epoch, long[] numbers, long after, int limit, boolean withDates) {}

    /**
     * For each number, the first contacts that the duty is the one to count. Each is followed by the epoch in which it
     * arrived, or by 0 if that is not after {@code since}.
     *
     * @param dates of all those edges in turn, if they were asked for
     */
    public record ContactLists(List<long[]> contacts, int[] dates) {}

    /** @param ends of edges whose classes the duty holds */
    public record DateEdges(int duty, long epoch, long[] ends) {}

    public record EdgeDates(int[] dates) {
        /** For an edge that is not there. It fades to no date, which is what a node of format 10 both gives and expects. */
        public static final int ABSENT = -1;
    }

    /** For the edges that the duty is the one to count, after a place in one of the part's shards. */
    public record ScanEdges(Part part, long epoch, int shard, long key, long neighbour, int limit) {}

    /** @param next the shard, counted within the part, the key and the neighbour to go on from; null at the end */
    public record ScannedEdges(long[] ends, long @Nullable [] next) {}

    /**
     * For the changes of those edges that a scan up to that place has listed, or would list now.
     *
     * @param most the list may pass the scan's limit to finish an epoch, but never this
     */
    public record ListChanges(ScanEdges upTo, EdgeChanges.Place after, int most, boolean withValues) {}

    /** The same in a cluster of format 9, where a page cannot end within an epoch. */
    public record ScanChanges(ScanEdges upTo, long since, boolean withValues) {}

    /** @param through it has all changes up to this epoch; an edge is listed each time that it arrived or departed */
    public record ChangedEdges(long[] ends, long through) {}

    /** From this format on, every node knows {@link #CHANGES} and {@link #PACKED_EDGES}. */
    public static final int CHANGES_FORMAT = 10;

    public static final Rpc<ListChanges, EdgeChanges.Listed> CHANGES =
            new Rpc<>("graph.list-changes", ListChanges.class, EdgeChanges.Listed.class);
    public static final Rpc<ScanChanges, ChangedEdges> CHANGES_IN_WHOLE_EPOCHS =
            new Rpc<>("graph.changes", ScanChanges.class, ChangedEdges.class);
    public static final Rpc<ListTriangles, Triangles> TRIANGLES =
            new Rpc<>("duty.triangles", ListTriangles.class, Triangles.class);
    public static final Rpc<ListEdges, EdgeList> EDGES = new Rpc<>("duty.edges", ListEdges.class, EdgeList.class);
    public static final Rpc<ListEdges, PackedEdgeList> PACKED_EDGES =
            new Rpc<>("duty.packed-edges", ListEdges.class, PackedEdgeList.class);
    public static final Rpc<ListContacts, ContactLists> CONTACTS =
            new Rpc<>("duty.contacts", ListContacts.class, ContactLists.class);
    public static final Rpc<DateEdges, EdgeDates> DATES = new Rpc<>("duty.dates", DateEdges.class, EdgeDates.class);
    public static final Rpc<ScanEdges, ScannedEdges> SCAN =
            new Rpc<>("graph.scan", ScanEdges.class, ScannedEdges.class);

    /** Like {@link #SCAN}, but the ends of each edge are followed by the stamp by which it was last seen. */
    public static final Rpc<ScanEdges, ScannedEdges> AGES =
            new Rpc<>("graph.scan-ages", ScanEdges.class, ScannedEdges.class);

    private GraphCalls() {}

    /** How a row of ages gives a date. A node of format 9 would pass the mark of a live one on to any client. */
    static IntToLongFunction firstSeenIn(int format) {
        return format < CHANGES_FORMAT ? Dates::stampOf : Dates::markedStampOf;
    }
}
