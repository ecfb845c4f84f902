package dev.tercet.model;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/** Packs edges into {@link Sections}, one for each class. Thread-safe. */
public final class EdgeCodec {
    private final Homes homes;

    public EdgeCodec(Homes homes) {
        this.homes = homes;
    }

    /** Drops loops and repeats. The bytes depend only on the set of edges, not on their order or direction. */
    public byte[] encode(Edges edges) {
        TreeMap<Integer, TreeSet<long[]>> classes = new TreeMap<>();
        for (int i = 0; i < edges.size(); i++) {
            long low = Math.min(edges.first(i), edges.second(i));
            long high = Math.max(edges.first(i), edges.second(i));
            if (low != high) {
                classes.computeIfAbsent(homes.edgeClass(low, high), _ -> new TreeSet<>(Arrays::compare))
                        .add(new long[] {low, high});
            }
        }
        List<byte[]> sections = new ArrayList<>();
        classes.forEach((tag, pairs) -> {
            ByteBuffer body = ByteBuffer.allocate(16 * pairs.size());
            pairs.forEach(pair -> body.putLong(pair[0]).putLong(pair[1]));
            sections.add(Sections.of(tag, body.array(), body.position()));
        });
        return Sections.select(sections, Sections.ALL);
    }

    /** Appends the edges of the given classes, smaller number first. */
    public static void decode(byte[] payload, long classes, Edges into) {
        Sections.forEach(payload, classes, (_, bytes, offset, length) -> {
            ByteBuffer body = ByteBuffer.wrap(bytes, offset, length);
            while (body.hasRemaining()) {
                into.add(body.getLong(), body.getLong());
            }
        });
    }

    /** How many edges {@link #decode} would append. */
    public static int count(byte[] payload, long classes) {
        int[] count = {0};
        Sections.forEach(payload, classes, (_, _, _, length) -> count[0] += length / 16);
        return count[0];
    }
}
