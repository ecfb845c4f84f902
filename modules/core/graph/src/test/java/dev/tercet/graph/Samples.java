package dev.tercet.graph;

import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Rows and helpers that several tests use. */
final class Samples {
    static final Sharding ONE_SHARD = new Sharding(7, 1);
    static final long ALL_CLASSES = -1;
    static final FileIdentity IDENTITY = new FileIdentity(ONE_SHARD, 0, ALL_CLASSES, 3);
    static final Homes HOMES = new Homes(Topology.halvard(), 7);
    static final long SMALL_CACHE = 9_000;
    static final long LARGE_CACHE = 8 << 20;

    private Samples() {}

    /** Only the owners of triples matter here. */
    static Plan plan(Random random, int sites) {
        List<Integer> owners =
                random.ints(Regions.triples(HOMES.regions()), 0, sites).boxed().toList();
        return new Plan(owners, List.of(), Collections.nCopies(HOMES.regions(), 0), List.of());
    }

    /** Clusters of every density, from consecutive numbers to ones spread over all 15 digits. */
    static long[] awkwardRow(Random random, int size) {
        LongStream.Builder numbers = LongStream.builder();
        for (int left = size; left > 0; ) {
            long span = 1L << random.nextInt(50);
            long start = random.nextInt(8) == 0 ? 1 : random.nextLong(1, Numbers.MAX);
            int count = 1 + random.nextInt(left);
            boolean consecutive = random.nextInt(8) == 0;
            for (int i = 0; i < count; i++) {
                numbers.add(Math.min(Numbers.MAX, start + (consecutive ? i : random.nextLong(span))));
            }
            left -= count;
        }
        return numbers.build().sorted().distinct().toArray();
    }

    /** Like a carrier's: most neighbours at home, a tenth abroad, and a few with 15 digits. */
    static Map<Long, long[]> carrierRows(Random random, int rows, int degree) {
        long[] prefixes = {47, 34, 65, 55, 1};
        Map<Long, long[]> all = new TreeMap<>();
        while (all.size() < rows) {
            LongStream.Builder row = LongStream.builder();
            for (int i = 0; i < degree; i++) {
                int dice = random.nextInt(1000);
                long prefix = prefixes[dice < 125 ? 1 + dice % 4 : 0];
                row.add(
                        dice < 25
                                ? random.nextLong(1, Numbers.MAX)
                                : prefix * 1_000_000_000 + random.nextInt(1_000_000_000));
            }
            all.put(
                    47_000_000_000L + random.nextInt(1_000_000_000),
                    row.build().sorted().distinct().toArray());
        }
        return all;
    }

    static Entries entries(Map<Long, long[]> rows) {
        Entries entries = new Entries();
        rows.forEach((subscriber, row) -> {
            for (long neighbour : row) {
                entries.add(ONE_SHARD.key(subscriber), neighbour);
            }
        });
        entries.sort();
        return entries;
    }

    static long degree(Shard shard, long subscriber) {
        return new Rows().take(shard, ONE_SHARD.key(subscriber)).degree(0);
    }

    /** Which of the ascending numbers the shard says are the subscriber's neighbours. */
    static long[] present(Shard shard, long subscriber, long... numbers) {
        Rows rows = new Rows().take(shard, ONE_SHARD.key(subscriber));
        Probe probe = rows.probe;
        Arrays.stream(numbers).forEach(probe.numbers::add);
        rows.markPresent(0, new int[] {0, probe.numbers.size}, 1);
        probe.keepMarked();
        return probe.numbers.toArray();
    }

    static void finish(Errand errand, ShardGroup group) {
        boolean unfinished = true;
        while (unfinished) {
            unfinished = errand.advance(group);
        }
    }
}
