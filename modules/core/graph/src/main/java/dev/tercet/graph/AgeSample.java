package dev.tercet.graph;

import dev.tercet.model.Numbers;

/** About how many edges some shards have, and how many of those were last seen before some epoch. */
public record AgeSample(double edges, double older) {
    public static final AgeSample NONE = new AgeSample(0, 0);

    private static final int ENTRIES = 2_048;

    /** Keys are hashes, so a shard's first rows are a random sample of its subscribers. */
    public static AgeSample of(Shard shard, Calendar calendar, long now, long before) {
        Probe scratch = new Probe();
        long[] counts = new long[3];
        Excerpt.ofRows(shard, new Excerpt.Place(0, 0), ENTRIES).forEach((key, neighbour) -> {
            long number = calendar.sharding().number(key);
            counts[0] += number <= Numbers.MAX ? 1 : 0;
            if (number < neighbour) {
                counts[1]++;
                counts[2] +=
                        calendar.lastSeen(key, neighbour, ageOf(shard, key, neighbour, scratch), now) < before ? 1 : 0;
            }
        });
        double scale = (double) shard.digest().entries() / Math.max(1, counts[0]);
        return new AgeSample(scale * counts[1], scale * counts[2]);
    }

    public AgeSample plus(AgeSample other) {
        return new AgeSample(edges + other.edges, older + other.older);
    }

    private static int ageOf(Shard shard, long key, long neighbour, Probe scratch) {
        long[] one = {neighbour};
        byte[] age = new byte[1];
        new FileRow(shard.stored(), key).readAges(one, 0, 1, scratch, age);
        shard.adjustAges(key, one, 0, 1, age);
        return age[0] & Ages.MASK;
    }
}
