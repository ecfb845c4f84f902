package dev.tercet.reads;

import dev.tercet.graph.Clue;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.Scheduler;
import dev.tercet.reads.EdgeChanges.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Intersects the rows of edges whose dates were lowered, as a pass does for new edges. Their triangles were counted long
 * ago, so it only tells where to look for rings, and which watched numbers are among the corners.
 */
final class LoweredSearch {
    /** Of each edge's triangles, so many are dated. */
    private static final int DATED_TRIANGLES = 2 * Clue.MAX_THIRDS;

    private static final int EDGES_AT_ONCE = 4_096;

    /** A step keeps its rows as bare numbers, so the room for one read of rows holds this many times as many. */
    private static final int PACKING = 8;

    /** Most rows are shorter, so a hub's is seldom read further before it shows. */
    private static final int FIRST_WINDOW = 512;

    private record Shared(Place edge, long[] thirds) {}

    private final RowRoom room;
    private final Scheduler scheduler;
    private final long searchMillis;
    private final long rowsAtOnce;
    private final Read read;
    private final DutyRows rows;
    private final Lowerings.Search ask;
    private final Set<Long> hubs = new HashSet<>();
    private final Set<Long> watched = new TreeSet<>();
    private final List<Place> watchedEdges = new ArrayList<>();
    private List<Clue> clues = List.of();

    LoweredSearch(RowRoom room, Read read, DutyRows rows, Lowerings.Search ask) {
        Platform platform = room.platform();
        this.room = room;
        this.scheduler = platform.scheduler();
        this.searchMillis = 2 * platform.tuning().query().searchMillis;
        this.rowsAtOnce = Math.max(2, PACKING * room.mostEntries() / ask.hubContacts());
        this.read = read;
        this.rows = rows;
        this.ask = ask;
    }

    /** Goes through the page in steps, of which it takes at least one, until time is up. */
    Lowerings.Found run(LoweredEdges page) {
        long endMillis = scheduler.monotonicMillis() + searchMillis;
        List<Place> edges = page.edges();
        int done = 0;
        while (done < edges.size() && (done == 0 || scheduler.monotonicMillis() < endMillis)) {
            int first = done;
            Set<Long> ends = new TreeSet<>();
            for (; done < edges.size() && done - first < EDGES_AT_ONCE && ends.size() < rowsAtOnce; done++) {
                ends.add(edges.get(done).smaller());
                ends.add(edges.get(done).larger());
            }
            List<Place> step = edges.subList(first, done);
            room.atDuty(Math.min(room.mostEntries(), (long) ends.size() * ask.hubContacts()), read, () -> {
                search(step, rowsOf(ends));
                return true;
            });
        }
        return new Lowerings.Found(
                clues,
                watched.stream().mapToLong(number -> number).toArray(),
                LoweredEdges.endsOf(watchedEdges),
                done,
                done == edges.size() ? page.through() : edges.get(done - 1));
    }

    /** The whole rows of those who are no hubs. */
    private Map<Long, long[]> rowsOf(Set<Long> numbers) {
        Map<Long, long[]> found = new HashMap<>();
        long[] open = numbers.stream()
                .filter(number -> !hubs.contains(number))
                .mapToLong(number -> number)
                .toArray();
        long[] afters = new long[open.length];
        for (int window = FIRST_WINDOW; open.length > 0; window = ask.hubContacts()) {
            long[] asked = open;
            List<Row> next = rows.next(asked, afters, window);
            int[] unfinished = read.offload(() -> IntStream.range(0, asked.length)
                    .filter(i -> extend(found, asked[i], next.get(i)))
                    .toArray());
            open = IntStream.of(unfinished).mapToLong(i -> asked[i]).toArray();
            afters = IntStream.of(unfinished)
                    .mapToLong(i -> next.get(i).through())
                    .toArray();
        }
        return found;
    }

    /** Returns whether more of this row is wanted. */
    private boolean extend(Map<Long, long[]> found, long number, Row next) {
        long[] row = found.merge(
                number,
                next.neighbours(),
                (head, tail) -> LongStream.concat(Arrays.stream(head), Arrays.stream(tail))
                        .toArray());
        if (row.length > ask.hubContacts()) {
            found.remove(number);
            hubs.add(number);
            return false;
        }
        return !next.reachesEnd();
    }

    private void search(List<Place> edges, Map<Long, long[]> rowsByNumber) {
        List<Shared> shared = new ArrayList<>();
        read.run(edges.stream()
                .<Read.Job>map(edge -> _ -> {
                    long[] one = rowsByNumber.getOrDefault(edge.smaller(), new long[0]);
                    long[] other = rowsByNumber.getOrDefault(edge.larger(), new long[0]);
                    long[] thirds = intersection(one, other);
                    if (thirds.length > 0) {
                        noteWatched(edge, thirds);
                        shared.add(new Shared(edge, Arrays.copyOf(thirds, Math.min(thirds.length, DATED_TRIANGLES))));
                    }
                    return (long) Long.BYTES * (one.length + other.length);
                })
                .toList());
        if (shared.isEmpty()) {
            return;
        }
        int[] dates = rows.dates(read.offload(
                () -> shared.stream().flatMapToLong(LoweredSearch::sidesOf).toArray()));
        clues = read.offload(() -> {
            List<Clue> all = new ArrayList<>(clues);
            int at = 0;
            for (Shared some : shared) {
                int from = at;
                at += 1 + 2 * some.thirds.length;
                Clue clue = clueOf(some, Arrays.copyOfRange(dates, from, at));
                if (Clue.isEnough(some.thirds.length, clue.strength())) {
                    all.add(clue);
                }
            }
            return Clue.strongest(all.stream(), ask.mostClues());
        });
    }

    private void noteWatched(Place edge, long[] thirds) {
        List<Long> corners = LongStream.concat(LongStream.of(edge.smaller(), edge.larger()), Arrays.stream(thirds))
                .filter(corner -> Arrays.binarySearch(ask.watched(), corner) >= 0)
                .boxed()
                .toList();
        if (!corners.isEmpty()) {
            watched.addAll(corners);
            watchedEdges.add(edge);
        }
    }

    /** The ends of the edge, and then those of the two other sides of each triangle. */
    private static LongStream sidesOf(Shared shared) {
        long smaller = shared.edge.smaller();
        long larger = shared.edge.larger();
        return LongStream.concat(
                LongStream.of(smaller, larger),
                Arrays.stream(shared.thirds).flatMap(third -> LongStream.of(smaller, third, larger, third)));
    }

    /** A triangle is as young as its weaker side. The dates are in the order of {@link #sidesOf}. */
    private static Clue clueOf(Shared shared, int[] dates) {
        double[] strengths = IntStream.range(0, shared.thirds.length)
                .mapToDouble(i -> Math.min(
                        Clue.strengthOf(dates[0], dates[2 * i + 1]), Clue.strengthOf(dates[0], dates[2 * i + 2])))
                .toArray();
        long[] youngest = IntStream.range(0, strengths.length)
                .boxed()
                .sorted(Comparator.comparingDouble(i -> -strengths[i]))
                .limit(Clue.MAX_THIRDS)
                .mapToLong(i -> shared.thirds[i])
                .toArray();
        Place edge = shared.edge;
        return new Clue(edge.epoch(), edge.smaller(), edge.larger(), youngest, (float)
                Arrays.stream(strengths).sum());
    }

    /** Of two ascending rows. */
    private static long[] intersection(long[] one, long[] other) {
        LongStream.Builder both = LongStream.builder();
        for (int i = 0, j = 0; i < one.length && j < other.length; ) {
            int order = Long.compare(one[i], other[j]);
            if (order == 0) {
                both.add(one[i]);
            }
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
        }
        return both.build().toArray();
    }
}
