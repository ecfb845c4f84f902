package dev.tercet.tally;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Picks the best few of those who are offered. Most who lead for a while are overtaken later, and finding a subscriber's
 * number costs a cache miss. So candidates are kept as plain points and places, and only those who last are named.
 */
final class Leaders {
    private static final int LEAST_ROOM = 64;

    interface Namer {
        Rank name(int shard, int id, long points);
    }

    private final int limit;
    private final Namer namer;

    /** In order, and no more than the limit. */
    private final List<Rank> named = new ArrayList<>();

    private long[] points = new long[LEAST_ROOM];
    private long[] places = new long[LEAST_ROOM];
    private int size;
    private long needed = 1;

    Leaders(int limit, Namer namer) {
        this.limit = limit;
        this.namer = namer;
    }

    /** Whoever has fewer points than this is not among the best. */
    long needed() {
        return needed;
    }

    /** For a subscriber who has the points that are {@link #needed}. */
    void offer(int shard, int id, long scored) {
        points[size] = scored;
        places[size++] = (long) shard << Integer.SIZE | id;
        if (size < points.length) {
            return;
        }
        if (size / 2 < limit) {
            points = Arrays.copyOf(points, (int) Math.min(2L * size, 2L * limit));
            places = Arrays.copyOf(places, points.length);
            return;
        }
        dropOvertaken();
        // Only their numbers can decide between so many with equal points.
        if (size > points.length - points.length / 4) {
            nameAll();
        }
    }

    List<Rank> best() {
        dropOvertaken();
        nameAll();
        return List.copyOf(named);
    }

    private void dropOvertaken() {
        if (size < limit) {
            return;
        }
        long[] sorted = Arrays.copyOf(points, size);
        Arrays.sort(sorted);
        needed = Math.max(needed, sorted[size - limit]);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            points[kept] = points[i];
            places[kept] = places[i];
            kept += points[i] >= needed ? 1 : 0;
        }
        size = kept;
    }

    private void nameAll() {
        Rank last = named.size() < limit ? null : named.getLast();
        for (int i = 0; i < size; i++) {
            Rank rank = namer.name((int) (places[i] >>> Integer.SIZE), (int) places[i], points[i]);
            if (last == null || rank.compareTo(last) < 0) {
                named.add(rank);
            }
        }
        size = 0;
        named.sort(null);
        if (named.size() >= limit) {
            named.subList(limit, named.size()).clear();
            needed = Math.max(needed, named.getLast().closed());
        }
    }
}
