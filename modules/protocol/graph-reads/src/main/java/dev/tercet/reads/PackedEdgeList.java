package dev.tercet.reads;

import dev.tercet.model.PackedReader;
import dev.tercet.model.PackedWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link GraphCalls.EdgeList} as one array of bytes. The transport only copies that, whereas millions of objects would
 * hold up the turn at one end, and a thread of the network at the other. An end is its index among the numbers asked about.
 */
public record PackedEdgeList(byte[] bytes) {
    public static PackedEdgeList of(GraphCalls.ListEdges ask, GraphCalls.EdgeList list) {
        PackedWriter out = new PackedWriter(Long.BYTES * (1 + list.edges().size()));
        out.varint(list.edges().size());
        list.edges().forEach(edge -> write(out, ask, edge.low(), edge.high(), edge.recent()));
        list.flips()
                .forEach(flip ->
                        write(out, ask, flip.low(), flip.high(), flip.arrived()).varint(ask.epoch() - flip.epoch()));
        return new PackedEdgeList(out.toArray());
    }

    private static PackedWriter write(PackedWriter out, GraphCalls.ListEdges ask, long low, long high, boolean flag) {
        return out.varint(Arrays.binarySearch(ask.numbers(), low))
                .varint(Arrays.binarySearch(ask.numbers(), high))
                .varint(flag ? 1 : 0);
    }

    GraphCalls.EdgeList unpack(GraphCalls.ListEdges ask) {
        PackedReader in = new PackedReader(bytes);
        List<GraphCalls.Edge> edges = new ArrayList<>();
        List<GraphCalls.Flip> flips = new ArrayList<>();
        long count = in.varint();
        while (in.hasMore()) {
            long low = ask.numbers()[(int) in.varint()];
            long high = ask.numbers()[(int) in.varint()];
            boolean flag = in.varint() == 1;
            if (edges.size() < count) {
                edges.add(new GraphCalls.Edge(low, high, flag));
            } else {
                flips.add(new GraphCalls.Flip(low, high, ask.epoch() - in.varint(), flag));
            }
        }
        return new GraphCalls.EdgeList(edges, flips);
    }
}
