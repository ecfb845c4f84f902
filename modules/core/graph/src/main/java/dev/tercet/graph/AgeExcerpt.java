package dev.tercet.graph;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A copy of a stretch of one shard's entries with their {@link Ages}. Like its {@link Excerpt}, it can be moved to another
 * epoch without the shard: {@link #flip} every change of an age that lies in between, in any order.
 */
public final class AgeExcerpt {
    public interface Visitor {
        /** @param lastSeen the latest epoch that the edge's last record may have */
        void edge(long key, long larger, long lastSeen);
    }

    private final Excerpt excerpt;
    private final Entries entries = new Entries();
    private final byte[] ages;
    private final Map<Excerpt.Place, Integer> flipped = new HashMap<>();

    public AgeExcerpt(Shard shard, Excerpt.Place after, int limit) {
        this(shard, Excerpt.ofRows(shard, after, limit));
    }

    private AgeExcerpt(Shard shard, Excerpt excerpt) {
        this.excerpt = excerpt;
        excerpt.forEach(entries::add);
        ages = new byte[entries.size()];
        Probe scratch = new Probe();
        for (int start = 0, end; start < entries.size(); start = end) {
            long key = entries.key(start);
            end = entries.rowStart(start, key + 1);
            new FileRow(shard.stored(), key).readAges(entries.neighbours.values, start, end, scratch, ages);
            shard.adjustAges(key, entries.neighbours.values, start, end, ages);
        }
    }

    /**
     * The ages as they were before some changes of the shard. In the middle of an epoch an entry may be gone although its
     * age is not, or the other way round, so they are read for the entries that were there before it.
     *
     * @param excerpt has already been moved back over those changes
     */
    public static AgeExcerpt before(List<Changes> staged, Shard shard, Excerpt excerpt) {
        AgeExcerpt taken = new AgeExcerpt(shard, excerpt);
        staged.forEach(changes -> changes.forEachAge((key, neighbour, bits) -> {
            int index = taken.indexOf(key, neighbour);
            if (index >= 0) {
                taken.ages[index] ^= (byte) bits;
            }
        }));
        return taken;
    }

    /** One in every {@code gap} entries of a row. */
    static AgeExcerpt ofEvery(int gap, Shard shard, long key) {
        LongList chosen = new LongList();
        long[] seen = {0};
        new Rows().forEachNeighbour(shard, key, 0, Grouping.USUAL_HUB_ROW, neighbour -> {
            if (seen[0]++ % gap == 0) {
                chosen.add(neighbour);
            }
        });
        return new AgeExcerpt(shard, Excerpt.among(shard, new Excerpt.Place(key, 0), chosen.toArray()));
    }

    /** The same entries without their ages. */
    public Excerpt entries() {
        return excerpt;
    }

    /** Changes some bits of an entry's age, if the excerpt covers it. An entry that is absent has none set. */
    public void flip(long key, long neighbour, int bits) {
        if (excerpt.covers(key, neighbour)) {
            flipped.merge(
                    new Excerpt.Place(key, neighbour), bits, (some, more) -> some.equals(more) ? null : some ^ more);
        }
    }

    /**
     * The latest epoch that the last record of an edge may have.
     *
     * @param now the epoch at which the excerpt stands, whose calendar this is
     */
    public long lastSeen(Calendar calendar, long now, long key, long larger) {
        int index = indexOf(key, larger);
        int taken = index < 0 ? Ages.NONE : ages[index] & Ages.MASK;
        return calendar.lastSeen(key, larger, taken ^ flipped.getOrDefault(new Excerpt.Place(key, larger), 0), now);
    }

    /** Visits the entries of smaller ends, since only those have ages. */
    public void forEach(Calendar calendar, long now, Visitor visitor) {
        excerpt.forEach((key, neighbour) -> {
            if (calendar.sharding().number(key) < neighbour) {
                visitor.edge(key, neighbour, lastSeen(calendar, now, key, neighbour));
            }
        });
    }

    /** Negative if it was not among the entries that were taken. */
    private int indexOf(long key, long neighbour) {
        int start = entries.rowStart(0, key);
        return Arrays.binarySearch(entries.neighbours.values, start, entries.rowStart(start, key + 1), neighbour);
    }
}
