package dev.tercet.graph;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a stretch of one shard's entries, which can be moved to another moment without the shard: {@link #flip}
 * every change that lies in between, in any order. Taking it costs about what it holds, however long the rows are.
 *
 * <p>The stretch begins after a given place and goes {@link #through} one that is chosen to keep it near its limit.
 */
public final class Excerpt {
    /** The row under this number lists the subscribers whose rows are sliced over all groups. */
    public static final long HUBS = Hubs.LIST;

    /** As a neighbour, the end of a row. */
    public static final long END = Long.MAX_VALUE;

    /** An excerpt of several rows reads the keys of this many pages. */
    private static final int KEY_PAGES = 32;

    /** An entry, or a place among the entries. */
    public record Place(long key, long neighbour) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return key != other.key ? Long.compare(key, other.key) : Long.compare(neighbour, other.neighbour);
        }
    }

    public interface Visitor {
        void entry(long key, long neighbour);
    }

    private final Place after;
    private final long @Nullable [] candidates;
    private final Entries taken = new Entries();
    private final NavigableSet<Place> flipped = new TreeSet<>();
    private int limit;
    private Place through;

    private Excerpt(Place after, long @Nullable [] candidates, int limit) {
        this.after = after;
        this.candidates = candidates;
        this.limit = limit;
        this.through = new Place(after.key, END);
    }

    /** Asks the cache for the start of a row, so that the reads of several rows form a batch. */
    public static void want(Shard shard, long key, long after) {
        shard.stored().row(key).want(new long[] {after + 1}, 0, 1);
    }

    /** The next neighbours in one row. */
    public static Excerpt ofRow(Shard shard, Place after, int limit) {
        Excerpt excerpt = new Excerpt(after, null, limit);
        excerpt.takeRow(shard, after, limit);
        return excerpt;
    }

    /** Those of the ascending candidates that are in the rest of one row. */
    public static Excerpt among(Shard shard, Place after, long[] candidates) {
        Excerpt excerpt = new Excerpt(after, candidates, Integer.MAX_VALUE);
        int first = LongList.lowerBound(candidates, 0, candidates.length, after.neighbour + 1);
        // Whichever of the two lists is shorter is looked up in the other.
        excerpt.takeRow(shard, after, Math.max(1, candidates.length - first));
        if (excerpt.through.neighbour != END) {
            int rest = LongList.lowerBound(candidates, first, candidates.length, excerpt.through.neighbour + 1);
            excerpt.probe(shard, candidates, rest);
        }
        return excerpt;
    }

    /** The next entries, across rows. */
    public static Excerpt ofRows(Shard shard, Place after, int limit) {
        Excerpt excerpt = new Excerpt(after, null, limit);
        long firstKey = after.neighbour == END ? after.key + 1 : after.key;
        LongList keys = new LongList();
        long lastKey = shard.stored().appendKeys(firstKey, KEY_PAGES, keys);
        lastKey = shard.layer().appendKeys(firstKey, lastKey, limit, keys);
        lastKey = shard.frozen().appendKeys(firstKey, lastKey, limit, keys);
        lastKey = shard.active().appendKeys(firstKey, lastKey, limit, keys);
        for (long key : Arrays.stream(keys.toArray()).sorted().distinct().toArray()) {
            if (key <= lastKey) {
                excerpt.takeRow(shard, key == after.key ? after : new Place(key, 0), limit - excerpt.taken.size());
                if (excerpt.through.neighbour != END || excerpt.taken.size() >= limit) {
                    return excerpt;
                }
            }
        }
        excerpt.through = new Place(lastKey, END);
        return excerpt;
    }

    public Place after() {
        return after;
    }

    /** Flips may move it closer. Its neighbour is {@link #END} after a whole row, and its key too after a whole shard. */
    public Place through() {
        return through;
    }

    /** How many entries were taken, before any flip. */
    public int size() {
        return taken.size();
    }

    public boolean covers(long key, long neighbour) {
        return isPast(key, neighbour, after) && !isPast(key, neighbour, through) && isWanted(neighbour);
    }

    /** Adds or removes an entry that it {@link #covers}. */
    public void flip(long key, long neighbour) {
        Place place = new Place(key, neighbour);
        if (!flipped.remove(place) && flipped.add(place) && flipped.size() > limit) {
            // A row may have lost millions of entries since, and they must not all be held at once.
            flipped.removeLast();
            through = flipped.last();
        }
    }

    /** It then ends sooner rather than hold more changes than this. */
    public void limitChanges(int most) {
        limit = Math.min(limit, most);
    }

    int limit() {
        return limit;
    }

    void endBy(Place last) {
        if (last.compareTo(through) < 0) {
            through = last;
            flipped.tailSet(last, false).clear();
        }
    }

    /** Visits those of its shard's changed entries that it covers. */
    public void forEachIn(Changes changes, Visitor visitor) {
        if (!changes.isOfAges()) {
            forEachChangeIn(changes, (key, neighbour, _) -> visitor.entry(key, neighbour));
        }
    }

    /** The same with what each change does, and with the entries that only get other ages. */
    public void forEachChangeIn(Changes changes, Changes.Visitor visitor) {
        Changes loose = changes.loose();
        Entries entries = loose.edited();
        int from = LongList.lowerBound(entries.keys.values, 0, entries.size(), after.key);
        int rowEnd = entries.rowStart(from, after.key + 1);
        int first = after.neighbour == END
                ? rowEnd
                : LongList.lowerBound(entries.neighbours.values, from, rowEnd, after.neighbour + 1);
        for (int i = first; i < entries.size() && !isPast(entries.key(i), entries.neighbour(i), through); i++) {
            if (isWanted(entries.neighbour(i))) {
                visitor.change(entries.key(i), entries.neighbour(i), loose.change(i));
            }
        }
    }

    /** Visits the entries as they stand after the flips, in order. */
    public void forEach(Visitor visitor) {
        Deque<Place> flips = new ArrayDeque<>(flipped);
        for (int i = 0; i < taken.size() && !isPast(taken.key(i), taken.neighbour(i), through); i++) {
            while (!flips.isEmpty() && isPast(taken.key(i), taken.neighbour(i), flips.getFirst())) {
                visitor.entry(flips.getFirst().key, flips.removeFirst().neighbour);
            }
            Place next = flips.peekFirst();
            if (next != null && next.key == taken.key(i) && next.neighbour == taken.neighbour(i)) {
                flips.removeFirst();
            } else {
                visitor.entry(taken.key(i), taken.neighbour(i));
            }
        }
        flips.forEach(place -> visitor.entry(place.key, place.neighbour));
    }

    public long[] neighbours() {
        LongList neighbours = new LongList();
        forEach((_, neighbour) -> neighbours.add(neighbour));
        return neighbours.toArray();
    }

    private void takeRow(Shard shard, Place from, int most) {
        LongList row = new LongList();
        LongList scratch = new LongList();
        long last = shard.stored().row(from.key).appendRange(from.neighbour, most, row);
        // A hub may have millions of differences, so only those in the stretch are copied.
        long packed = shard.layer().find(from.key);
        last = Math.min(last, shard.layer().endOfPiece(packed, from.neighbour, most));
        shard.layer().overlay(packed, from.neighbour, last, row, scratch);
        for (Delta delta : List.of(shard.frozen(), shard.active())) {
            long slot = delta.find(from.key);
            last = Math.min(last, delta.endOfPiece(slot, from.neighbour, most));
            delta.overlay(slot, from.neighbour, last, row, scratch);
        }
        int start = LongList.lowerBound(row.values, 0, row.size, from.neighbour + 1);
        int end = last == END ? row.size : LongList.lowerBound(row.values, start, row.size, last + 1);
        if (end - start > most) {
            end = start + most;
            last = row.values[end - 1];
        }
        for (int i = start; i < end; i++) {
            if (isWanted(row.values[i])) {
                taken.add(from.key, row.values[i]);
            }
        }
        through = new Place(from.key, last);
    }

    private void probe(Shard shard, long[] numbers, int from) {
        long key = after.key;
        FileRow stored = shard.stored().row(key);
        Probe probe = new Probe();
        probe.numbers.addAll(numbers, from, numbers.length);
        int size = probe.numbers.size;
        probe.clearMarks();
        stored.want(probe.numbers.values, 0, size);
        stored.flip(probe, 0, size);
        shard.layer().search(shard.layer().find(key), probe, 0, size);
        shard.frozen().search(shard.frozen().find(key), probe, 0, size);
        shard.active().search(shard.active().find(key), probe, 0, size);
        probe.finishSearches();
        probe.keepMarked();
        for (int i = 0; i < probe.numbers.size; i++) {
            taken.add(key, probe.numbers.values[i]);
        }
        through = new Place(key, END);
    }

    private boolean isWanted(long neighbour) {
        return candidates == null || Arrays.binarySearch(candidates, neighbour) >= 0;
    }

    private static boolean isPast(long key, long neighbour, Place place) {
        return key > place.key || (key == place.key && neighbour > place.neighbour);
    }
}
