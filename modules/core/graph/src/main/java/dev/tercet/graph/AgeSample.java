package dev.tercet.graph;

import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/**
 * About how many edges some shards have, and how many of those were last seen before some epoch.
 *
 * @param entries all that the shards have, which is two for each edge
 * @param olderInOneRow the most of the older edges that one long row has, with its slices in the other groups
 */
public record AgeSample(long entries, double edges, double older, double olderInOneRow) {
    public static final AgeSample NONE = new AgeSample(0, 0, 0, 0);

    private static final int ENTRIES = 2_048;

    /**
     * Keys are hashes, so a shard's first rows are a random sample of its subscribers. That would miss the hubs, so
     * those with more than {@code longRow} contacts are sampled one by one.
     *
     * @param shards by their numbers
     */
    public static AgeSample of(
            IntFunction<Shard> shards, int number, Calendar calendar, long now, long before, long longRow) {
        Grouping grouping = calendar.grouping();
        int group = number / grouping.shardsPerGroup();
        Shard shard = shards.apply(number);
        long[] hubs = shards.apply(grouping.shardOf(Hubs.LIST, group)).neighbours(Hubs.LIST);
        long[] turning = shards.apply(grouping.shardOf(Hubs.DUE, group)).neighbours(Hubs.DUE);
        AgeSample all = NONE;
        Set<Long> sampled = new HashSet<>();
        for (long hub : LongStream.concat(Arrays.stream(hubs), Arrays.stream(turning))
                .filter(some -> grouping.shardOf(some, group) == number)
                .distinct()
                .toArray()) {
            long key = calendar.sharding().key(hub);
            long size = new Rows().take(shard, key).degree(0);
            int slices = Arrays.binarySearch(hubs, hub) >= 0 ? grouping.groups() : 1;
            if (size * slices > longRow) {
                int gap = (int) Math.ceilDiv(size, ENTRIES);
                AgeSample row = count(ValueExcerpt.ofEvery(gap, shard, key), size, Set.of(), calendar, now, before);
                all = all.plus(new AgeSample(size, row.edges, row.older, slices * row.older));
                sampled.add(key);
            }
        }
        ValueExcerpt first = new ValueExcerpt(shard, new Excerpt.Place(0, 0), ENTRIES);
        return all.plus(count(first, shard.digest().entries() - all.entries, sampled, calendar, now, before));
    }

    public AgeSample plus(AgeSample other) {
        return new AgeSample(
                entries + other.entries,
                edges + other.edges,
                older + other.older,
                Math.max(olderInOneRow, other.olderInOneRow));
    }

    /** From 0 to 1. If the sample has met no age, all edges may be older. */
    public double shareOlder() {
        return edges == 0 ? 1 : older / edges;
    }

    /** @param entries how many the sample stands for */
    private static AgeSample count(
            ValueExcerpt sample, long entries, Set<Long> skippedKeys, Calendar calendar, long now, long before) {
        long[] counts = new long[3];
        sample.entries()
                .forEach((key, _) -> counts[0] +=
                        calendar.sharding().number(key) <= Numbers.MAX && !skippedKeys.contains(key) ? 1 : 0);
        sample.forEach(calendar, now, (key, _, lastSeen) -> {
            if (!skippedKeys.contains(key)) {
                counts[1]++;
                counts[2] += lastSeen < before ? 1 : 0;
            }
        });
        double scale = (double) entries / Math.max(1, counts[0]);
        return new AgeSample(entries, scale * counts[1], scale * counts[2], 0);
    }
}
