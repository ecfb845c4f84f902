package dev.tercet.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The truth, found the slow and obvious way. It shares nothing with the kernel. */
final class Recount {
    static final long EVERYONE = 0;

    /** An edge or a triangle, its members in ascending order, and the stamp from which it exists. */
    private record Shape(List<Long> members, long stamp) {}

    private final List<Shape> edges = new ArrayList<>();
    private final List<Shape> triangles = new ArrayList<>();

    /** An acknowledged batch counts from the stamp that its producer was told; one in doubt, from whenever it turned up. */
    Recount(List<Batch> batches) {
        Map<Long, Map<Long, Long>> higher = new TreeMap<>();
        for (Batch batch : batches) {
            Long stamp = batch.acknowledgement().map(Batch.Attempt::stamp).orElse(batch.countedFrom);
            for (int i = 0; stamp != null && i < batch.ends.length; i += 2) {
                long low = Math.min(batch.ends[i], batch.ends[i + 1]);
                long high = Math.max(batch.ends[i], batch.ends[i + 1]);
                if (low != high) {
                    higher.computeIfAbsent(low, _ -> new TreeMap<>()).merge(high, stamp, Math::min);
                }
            }
        }
        higher.forEach((a, ofA) -> ofA.forEach((b, ab) -> {
            edges.add(new Shape(List.of(a, b), ab));
            higher.getOrDefault(b, Map.of()).forEach((c, bc) -> {
                if (ofA.containsKey(c)) {
                    triangles.add(new Shape(List.of(a, b, c), Math.max(ab, Math.max(bc, ofA.get(c)))));
                }
            });
        }));
    }

    long triangles(long number, long through) {
        return count(triangles, number, through);
    }

    long edges(long number, long through) {
        return count(edges, number, through);
    }

    /** The members of each triangle that closed in (after, through]. */
    Stream<List<Long>> closed(long after, long through) {
        return triangles.stream()
                .filter(shape -> shape.stamp > after && shape.stamp <= through)
                .map(Shape::members);
    }

    private static long count(List<Shape> shapes, long number, long through) {
        return shapes.stream()
                .filter(shape -> shape.stamp <= through && (number == EVERYONE || shape.members.contains(number)))
                .count();
    }
}
