package dev.tercet.ingest;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * Estimates what a batch costs to count, from a random sample of its records. A new edge costs about one step for each
 * contact of whichever end has fewer.
 */
final class BatchSample {
    private static final int RECORDS = 256;
    private static final int BUSY_RECORDS = 8;
    private static final int FILTER_BITS = 16;

    record Pair(long low, long high) {
        static Pair of(Edges records, int index) {
            return new Pair(
                    Math.min(records.first(index), records.second(index)),
                    Math.max(records.first(index), records.second(index)));
        }
    }

    private final int batchRecords;
    private final int draws;
    private final List<Pair> sampled = new ArrayList<>();
    /** How many of the batch's records each sampled edge has, and each of their ends. */
    private final Map<Pair, Integer> recordsOfEdge = new HashMap<>();

    private final Map<Long, Integer> recordsOfEnd = new HashMap<>();

    BatchSample(Edges records, long seed) {
        batchRecords = records.size();
        draws = Math.min(batchRecords, Math.clamp(batchRecords / 8, RECORDS / 2, RECORDS));
        // It spares nearly all records a look into the maps.
        boolean[] filter = new boolean[draws == batchRecords ? 1 : 1 << FILTER_BITS];
        for (int draw = 0; draw < draws; draw++) {
            int index = draws == batchRecords ? draw : Math.floorMod(Numbers.hash(draw, seed), batchRecords);
            Pair pair = Pair.of(records, index);
            sampled.add(pair);
            recordsOfEdge.put(pair, 0);
            for (long end : new long[] {pair.low, pair.high}) {
                recordsOfEnd.put(end, 0);
                filter[place(end, seed, filter)] = true;
            }
        }
        for (int i = 0; i < batchRecords; i++) {
            if (records.first(i) == records.second(i)) {
                continue;
            }
            boolean first = filter[place(records.first(i), seed, filter)] && count(recordsOfEnd, records.first(i));
            boolean second = filter[place(records.second(i), seed, filter)] && count(recordsOfEnd, records.second(i));
            if (first && second) {
                count(recordsOfEdge, Pair.of(records, i));
            }
        }
        sampled.removeIf(pair -> pair.low == pair.high);
    }

    int records() {
        return batchRecords;
    }

    /** Without loops. */
    List<Pair> edges() {
        return sampled;
    }

    /** How many of the batch's edges this one stands for. */
    double weight(Pair edge) {
        return (double) batchRecords / draws / recordsOfEdge.getOrDefault(edge, 1);
    }

    /** Whether this end of the edge has many others in the batch. */
    boolean isBusy(long end, Pair edge) {
        return recordsOfEnd.getOrDefault(end, 0) >= (long) BUSY_RECORDS * recordsOfEdge.getOrDefault(edge, 1);
    }

    /**
     * @param contacts before the batch, as far as they are known
     * @param maxSteps for one edge, lest a lucky draw decide the estimate
     * @param old edges that the graph is known to have. Every other is taken for a new one
     */
    long steps(LongUnaryOperator contacts, long maxSteps, Set<Pair> old) {
        double sum = 0;
        for (Pair pair : sampled) {
            if (old.contains(pair)) {
                continue;
            }
            double repeats = recordsOfEdge.getOrDefault(pair, 1);
            double low = contacts.applyAsLong(pair.low) + recordsOfEnd.getOrDefault(pair.low, 0) / repeats;
            double high = contacts.applyAsLong(pair.high) + recordsOfEnd.getOrDefault(pair.high, 0) / repeats;
            sum += Math.min((double) maxSteps, Math.min(low, high)) * weight(pair);
        }
        return (long) sum;
    }

    private static <K> boolean count(Map<K, Integer> counts, K key) {
        return counts.computeIfPresent(key, (_, count) -> count + 1) != null;
    }

    private static int place(long number, long seed, boolean[] filter) {
        return (int) (Numbers.hash(number, seed) >>> Long.SIZE - FILTER_BITS) & filter.length - 1;
    }
}
