package dev.tercet.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The truth, found the slow and obvious way. It shares nothing with the kernel. */
final class Recount {
    static final long EVERYONE = 0;

    /** A triangle: its members in ascending order, and the stamp from which it exists. */
    private record Triangle(List<Long> members, long stamp) {}

    private final Map<Long, List<Long>> edgeStamps = new HashMap<>();
    private final List<Triangle> triangles = new ArrayList<>();

    /**
     * An acknowledged batch counts from the stamp that its producer was told; one in doubt, from whenever it turned up.
     */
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
            Stream.of(a, b, EVERYONE)
                    .forEach(number -> edgeStamps
                            .computeIfAbsent(number, _ -> new ArrayList<>())
                            .add(ab));
            higher.getOrDefault(b, Map.of()).forEach((c, bc) -> {
                if (ofA.containsKey(c)) {
                    triangles.add(new Triangle(List.of(a, b, c), Math.max(ab, Math.max(bc, ofA.get(c)))));
                }
            });
        }));
    }

    long triangles(long number, long through) {
        return closed(Long.MIN_VALUE, through)
                .filter(members -> number == EVERYONE || members.contains(number))
                .count();
    }

    long edges(long number, long through) {
        return edgeStamps.getOrDefault(number, List.of()).stream()
                .filter(stamp -> stamp <= through)
                .count();
    }

    /** The members of each triangle that closed in (after, through]. */
    Stream<List<Long>> closed(long after, long through) {
        return triangles.stream()
                .filter(triangle -> triangle.stamp > after && triangle.stamp <= through)
                .map(Triangle::members);
    }
}
