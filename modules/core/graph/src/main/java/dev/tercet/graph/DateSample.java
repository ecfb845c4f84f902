package dev.tercet.graph;

import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;

/** A checksum of the dates in a stretch of a shard. It does not depend on which layers hold the entries. */
public final class DateSample {
    private static final int ENTRIES = 8_192;

    private int entries;
    private long checksum;

    private DateSample() {}

    /**
     * @param choice any number, which picks the stretch
     * @param shown no finer than what any replica may have kept
     */
    public static long of(Shard shard, long choice, Dates shown) {
        FileIdentity identity = shard.file().identity();
        long firstKey = identity.sharding().firstKey(identity.shard());
        long keys = identity.sharding().firstKey(identity.shard() + 1) - firstKey;
        Excerpt.Place after = new Excerpt.Place(firstKey + Math.floorMod(choice, keys), 0);
        DateSample sample = new DateSample();
        while (sample.entries < ENTRIES && after.key() != Excerpt.END) {
            ValueExcerpt excerpt = new ValueExcerpt(shard, after, ENTRIES);
            excerpt.entries()
                    .forEach((key, neighbour) -> sample.add(key, neighbour, shown.fade(excerpt.date(key, neighbour))));
            after = excerpt.entries().through();
        }
        return sample.checksum;
    }

    private void add(long key, long neighbour, int date) {
        if (entries++ < ENTRIES && date != Dates.NONE) {
            checksum += Numbers.hash(date, Digest.hash(key, neighbour));
        }
    }
}
