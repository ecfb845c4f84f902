package dev.tercet.ingest;

import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Estimates what a batch costs to count, from a random sample of its records. A new edge costs about one step for each
 * contact of whichever end has fewer. Only edges between subscribers who are both busy in the batch are weighed, since
 * others are too thinly spread to add up to much, and ordinary traffic then needs no look-up at all.
 */
final class BatchSample {
    private static final int RECORDS = 256;
    private static final int BUSY_RECORDS = 8;
    private static final int FILTER_BITS = 16;

    private record Pair(long low, long high) {
        static Pair of(Edges records, int index) {
            return new Pair(
                    Math.min(records.first(index), records.second(index)),
                    Math.max(records.first(index), records.second(index)));
        }
    }

    private final int batchRecords;
    private final List<Pair> sampled = new ArrayList<>();
    /** How many of the batch's records each sampled edge has, and each of their ends. */
    private final Map<Pair, Integer> recordsOfEdge = new HashMap<>();

    private final Map<Long, Integer> recordsOfEnd = new HashMap<>();

    BatchSample(Edges records, long seed) {
        batchRecords = records.size();
        // It spares nearly all records a look into the maps.
        boolean[] filter = new boolean[1 << FILTER_BITS];
        for (int draw = 0; draw < RECORDS; draw++) {
            Pair pair = Pair.of(records, Math.floorMod(Numbers.hash(draw, seed), batchRecords));
            sampled.add(pair);
            recordsOfEdge.put(pair, 0);
            for (long end : new long[] {pair.low, pair.high}) {
                recordsOfEnd.put(end, 0);
                filter[place(end, seed)] = true;
            }
        }
        for (int i = 0; i < batchRecords; i++) {
            boolean first = filter[place(records.first(i), seed)] && count(recordsOfEnd, records.first(i));
            boolean second = filter[place(records.second(i), seed)] && count(recordsOfEnd, records.second(i));
            if (first && second) {
                count(recordsOfEdge, Pair.of(records, i));
            }
        }
        sampled.removeIf(pair -> pair.low == pair.high
                || Math.min(recordsOfEnd.getOrDefault(pair.low, 0), recordsOfEnd.getOrDefault(pair.high, 0))
                        < BUSY_RECORDS);
    }

    /** Those whose contacts matter. */
    List<Long> subscribers() {
        return sampled.stream()
                .flatMap(pair -> Stream.of(pair.low, pair.high))
                .distinct()
                .toList();
    }

    /**
     * It takes every distinct edge for a new one.
     *
     * @param contacts before the batch, as far as they are known
     * @param maxSteps for one edge, lest a lucky draw decide the estimate
     */
    long steps(Map<Long, Long> contacts, long maxSteps) {
        double sum = 0;
        for (Pair pair : sampled) {
            double repeats = recordsOfEdge.getOrDefault(pair, 1);
            double low = contacts.getOrDefault(pair.low, 0L) + recordsOfEnd.getOrDefault(pair.low, 0) / repeats;
            double high = contacts.getOrDefault(pair.high, 0L) + recordsOfEnd.getOrDefault(pair.high, 0) / repeats;
            sum += Math.min((double) maxSteps, Math.min(low, high)) / repeats;
        }
        return (long) (sum * batchRecords / RECORDS);
    }

    private static <K> boolean count(Map<K, Integer> counts, K key) {
        return counts.computeIfPresent(key, (_, count) -> count + 1) != null;
    }

    private static int place(long number, long seed) {
        return (int) (Numbers.hash(number, seed) >>> Long.SIZE - FILTER_BITS);
    }
}
