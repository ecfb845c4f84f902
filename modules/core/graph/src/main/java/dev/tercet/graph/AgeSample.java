package dev.tercet.graph;

import dev.tercet.model.Numbers;

/** About how many edges some shards have, and how many of those were last seen before some epoch. */
public record AgeSample(double edges, double older) {
    public static final AgeSample NONE = new AgeSample(0, 0);

    private static final int ENTRIES = 2_048;

    /** Keys are hashes, so a shard's first rows are a random sample of its subscribers. */
    public static AgeSample of(Shard shard, Calendar calendar, long now, long before) {
        AgeExcerpt sample = new AgeExcerpt(shard, new Excerpt.Place(0, 0), ENTRIES);
        long[] counts = new long[3];
        sample.entries().forEach((key, _) -> counts[0] += calendar.sharding().number(key) <= Numbers.MAX ? 1 : 0);
        sample.forEach(calendar, now, (_, _, lastSeen) -> {
            counts[1]++;
            counts[2] += lastSeen < before ? 1 : 0;
        });
        double scale = (double) shard.digest().entries() / Math.max(1, counts[0]);
        return new AgeSample(scale * counts[1], scale * counts[2]);
    }

    public AgeSample plus(AgeSample other) {
        return new AgeSample(edges + other.edges, older + other.older);
    }
}
