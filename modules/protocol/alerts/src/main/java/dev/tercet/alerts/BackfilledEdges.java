package dev.tercet.alerts;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The edges of the latest backfills that this process has taken, by their stamps. It holds a fingerprint of each, in
 * memory only. A live edge passes for one of a million with the same stamp once in 4,000 times.
 */
final class BackfilledEdges {
    /** What a batch costs besides its edges, in fingerprints. It bounds the number of small batches. */
    private static final int BATCH_OVERHEAD = 32;

    private final long capacity;
    private final NavigableMap<Long, List<int[]>> batches = new TreeMap<>();
    private long size;
    private long forgottenThrough;

    BackfilledEdges(long capacity) {
        this.capacity = capacity;
    }

    /** In ascending order. */
    static int[] fingerprints(Edges records) {
        return IntStream.range(0, records.size())
                .map(i -> fingerprint(Link.Ends.of(records.first(i), records.second(i))))
                .sorted()
                .toArray();
    }

    void add(long stamp, int[] fingerprints) {
        batches.merge(
                stamp,
                List.of(fingerprints),
                (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
        size += fingerprints.length + BATCH_OVERHEAD;
        while (size > capacity) {
            forgetOldest();
        }
    }

    void forgetThrough(long stamp) {
        while (!batches.isEmpty() && batches.firstKey() <= stamp) {
            forgetOldest();
        }
    }

    /** Tells whether an edge came in a backfill, or has a stamp whose edges are forgotten. Any thread may use the result. */
    Predicate<Link> snapshot() {
        Map<Long, List<int[]>> byStamp = new HashMap<>(batches);
        long unknownThrough = forgottenThrough;
        return link -> {
            int wanted = fingerprint(link.ends());
            return link.stamp() <= unknownThrough
                    || byStamp.getOrDefault(link.stamp(), List.of()).stream()
                            .anyMatch(batch -> Arrays.binarySearch(batch, wanted) >= 0);
        };
    }

    private void forgetOldest() {
        Map.Entry<Long, List<int[]>> oldest = batches.pollFirstEntry();
        forgottenThrough = Math.max(forgottenThrough, oldest.getKey());
        oldest.getValue().forEach(batch -> size -= batch.length + BATCH_OVERHEAD);
    }

    private static int fingerprint(Link.Ends ends) {
        return (int) Numbers.hash(ends.high(), Numbers.hash(ends.low(), 1));
    }
}
