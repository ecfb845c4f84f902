package dev.tercet.graph;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A copy of a stretch of one shard's entries with their {@link Value}s. Like its {@link Excerpt}, it can be moved to another
 * epoch without the shard: let it {@link #see} every change that lies in between.
 */
public final class ValueExcerpt {
    public interface Visitor {
        /** @param lastSeen the latest epoch that the edge's last record may have */
        void edge(long key, long larger, long lastSeen);
    }

    /** What the changes on the way do to one value. Its date is that of the change which is nearest to the goal. */
    private static final class Moved {
        private int ageBits;
        private long distance = Long.MAX_VALUE;
        private int date;
    }

    private final Excerpt excerpt;
    private final Entries entries = new Entries();
    private final long[] states;
    private final NavigableMap<Excerpt.Place, Moved> moved = new TreeMap<>();

    public ValueExcerpt(Shard shard, Excerpt.Place after, int limit) {
        this(shard, Excerpt.ofRows(shard, after, limit));
    }

    private ValueExcerpt(Shard shard, Excerpt excerpt) {
        this.excerpt = excerpt;
        Sharding sharding = shard.file().identity().sharding();
        excerpt.forEach((key, neighbour) -> {
            if (sharding.number(key) < neighbour) {
                entries.add(key, neighbour);
            }
        });
        states = new long[entries.size()];
        Rows rows = new Rows();
        for (int start = 0, end; start < entries.size(); start = end) {
            end = entries.rowEnd(start);
            rows.take(shard, entries.key(start)).readStates(0, entries.neighbours.values, start, end, true, states);
        }
    }

    /**
     * The values as they were before some changes of the shard.
     *
     * @param excerpt has already been moved back over those changes
     */
    public static ValueExcerpt before(List<Changes> staged, Shard shard, Excerpt excerpt) {
        ValueExcerpt taken = new ValueExcerpt(shard, excerpt);
        for (Changes changes : staged.reversed()) {
            excerpt.forEachChangeIn(changes, (key, neighbour, change) -> {
                int index = taken.indexOf(key, neighbour);
                if (index >= 0) {
                    // The last to be undone is the one that took the entry away, with the date that it had.
                    taken.states[index] = Value.then(taken.states[index], change);
                }
            });
        }
        return taken;
    }

    /** One in every {@code gap} entries of a row. */
    static ValueExcerpt ofEvery(int gap, Shard shard, long key) {
        LongList chosen = new LongList();
        long[] seen = {0};
        new Rows().forEachNeighbour(shard, key, 0, Grouping.USUAL_HUB_ROW, neighbour -> {
            if (seen[0]++ % gap == 0) {
                chosen.add(neighbour);
            }
        });
        return new ValueExcerpt(shard, Excerpt.among(shard, new Excerpt.Place(key, 0), chosen.toArray()));
    }

    /** The same entries without their ages. */
    public Excerpt entries() {
        return excerpt;
    }

    /**
     * Takes a change to an entry that the excerpt covers. Those of one epoch must come in the order of the log.
     *
     * @param fromGoal the change's epoch less the one to which the excerpt is moved
     */
    public void see(long key, long neighbour, long change, long fromGoal) {
        Moved value = moved.computeIfAbsent(new Excerpt.Place(key, neighbour), _ -> new Moved());
        value.ageBits ^= Value.age(change);
        long distance = Math.abs(fromGoal);
        if (Value.flips(change) && (distance < value.distance || distance == value.distance && fromGoal <= 0)) {
            value.distance = distance;
            value.date = Value.date(change);
        }
        if (moved.size() > excerpt.limit()) {
            // Any number of entries may have come and gone again, and those leave no flips.
            moved.pollLastEntry();
            excerpt.endBy(moved.lastKey());
        }
    }

    /** Of an edge that is there. It may be finer than an answer shows. */
    public int date(long key, long larger) {
        return Value.date(valueOf(key, larger));
    }

    /**
     * The latest epoch that the last record of an edge may have.
     *
     * @param now the epoch at which the excerpt stands, whose calendar this is
     */
    public long lastSeen(Calendar calendar, long now, long key, long larger) {
        return calendar.lastSeen(key, larger, Value.age(valueOf(key, larger)), now);
    }

    /** Visits the entries of smaller ends, since only those have ages. */
    public void forEach(Calendar calendar, long now, Visitor visitor) {
        excerpt.forEach((key, neighbour) -> {
            if (calendar.sharding().number(key) < neighbour) {
                visitor.edge(key, neighbour, lastSeen(calendar, now, key, neighbour));
            }
        });
    }

    private long valueOf(long key, long larger) {
        int index = indexOf(key, larger);
        long taken = index < 0 ? Value.NONE : states[index];
        Moved value = moved.get(new Excerpt.Place(key, larger));
        return value == null
                ? taken
                : Value.of(
                        Value.age(taken) ^ value.ageBits,
                        value.distance == Long.MAX_VALUE ? Value.date(taken) : value.date);
    }

    /** Negative if it was not among the entries that were taken. */
    private int indexOf(long key, long neighbour) {
        int start = entries.rowStart(0, key);
        return Arrays.binarySearch(entries.neighbours.values, start, entries.rowStart(start, key + 1), neighbour);
    }
}
