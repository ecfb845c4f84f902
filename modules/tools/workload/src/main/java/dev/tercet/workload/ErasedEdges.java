package dev.tercet.workload;

import dev.tercet.api.Privacy;
import dev.tercet.workload.History.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The edges of a {@link Settled} graph at which an end was erased. The load goes on calling such a number, so these edges
 * leave and come back, and their records are the only ones that must be looked at one by one.
 */
final class ErasedEdges {
    private record Pair(long smaller, long larger) {
        static Pair of(long one, long other) {
            return new Pair(Math.min(one, other), Math.max(one, other));
        }
    }

    private record Call(Pair pair, long stamp) {}

    private final Lift graph;
    private final Departures departures;
    private final BitSet vertices = new BitSet();
    private final Set<Long> numbers;
    /** The stamps of their records, from the first erasure on. */
    private final Map<Pair, List<Long>> calls;

    ErasedEdges(Settled workload, List<Batch> saved, History.Forgetting published) {
        graph = workload.graph();
        int[] places = erasedPlaces(graph, published);
        IntStream.of(places).map(graph::vertex).forEach(vertices::set);
        numbers = IntStream.of(places).mapToObj(graph::number).collect(Collectors.toSet());
        departures = new Departures(published, numbers.stream().mapToLong(number -> number));
        long first = published.erasures().stream()
                .mapToLong(Privacy.Order::stamp)
                .min()
                .orElse(Departures.NEVER);
        calls = saved.parallelStream()
                .filter(batch -> batch.stamp() >= first)
                .flatMap(batch -> callsIn(workload, batch).stream())
                .collect(Collectors.groupingBy(Call::pair, Collectors.mapping(Call::stamp, Collectors.toList())));
    }

    /** Whether some copy of this vertex of the base was erased. */
    boolean hasCopyOf(int vertex) {
        return vertices.get(vertex);
    }

    boolean has(int place, int other) {
        return isErased(place) || isErased(other);
    }

    /**
     * The stamps at which the edge arrives and departs, in turn.
     *
     * @param arrives when it would first be there without any erasure
     * @param departs when it would then leave for good
     */
    long[] lives(int place, int other, long arrives, long departs) {
        long a = graph.number(place);
        long b = graph.number(other);
        long[] records = LongStream.concat(
                        LongStream.of(arrives),
                        calls.getOrDefault(Pair.of(a, b), List.of()).stream().mapToLong(stamp -> stamp))
                .filter(stamp -> stamp != Departures.NEVER && departures.counts(a, b, stamp))
                .sorted()
                .toArray();
        long[] lives = new long[2 * records.length];
        int size = 0;
        for (long stamp : records) {
            if (size == 0 || lives[size - 1] <= stamp) {
                lives[size] = stamp;
                size += 2;
            }
            lives[size - 1] = Math.min(departs, departures.endByErasure(a, b, stamp));
        }
        return Arrays.copyOf(lives, size);
    }

    private boolean isErased(int place) {
        return vertices.get(graph.vertex(place)) && numbers.contains(graph.number(place));
    }

    private List<Call> callsIn(Settled workload, Batch batch) {
        long[] ends = workload.batch(batch.site(), batch.firstRecord(), batch.records());
        List<Call> found = new ArrayList<>();
        for (int at = 0; at < ends.length; at += 2) {
            if (numbers.contains(ends[at]) || numbers.contains(ends[at + 1])) {
                found.add(new Call(Pair.of(ends[at], ends[at + 1]), batch.stamp()));
            }
        }
        return found;
    }

    /** The list has only fingerprints, so every subscriber's is made. */
    private static int[] erasedPlaces(Lift graph, History.Forgetting published) {
        Set<String> fingerprints = published.erasures().stream()
                .flatMap(order -> order.fingerprints().stream())
                .collect(Collectors.toSet());
        return fingerprints.isEmpty()
                ? new int[0]
                : graph.places()
                        .parallel()
                        .filter(place ->
                                fingerprints.contains(Privacy.fingerprint(published.salt(), graph.number(place))))
                        .toArray();
    }
}
