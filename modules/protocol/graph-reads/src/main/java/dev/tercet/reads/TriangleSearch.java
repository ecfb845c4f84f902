package dev.tercet.reads;

import dev.tercet.cluster.ClusterState;
import dev.tercet.graph.Excerpt;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.reads.GraphCalls.Corners;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the next triangles of one subscriber that one duty owns. It takes the subscriber's neighbours in order, and
 * intersects each one's row with the subscriber's own. Of the two rows, the sparser is fetched and looked up in the
 * other, so a step costs the same whether or not hubs are involved.
 */
final class TriangleSearch {
    /** Each step takes this many times as many neighbours as the one before, so a short page of a dense row is cheap. */
    private static final int GROWTH = 4;

    private static final int FIRST_SHARE = 8;
    private static final int MAX_STEPS = 8;

    private final RowRoom room;
    private final Scheduler scheduler;
    private final Read read;
    private final QueryTuning tuning;
    private final Homes homes;
    private final Plan plan;
    private final DutyRows rows;
    private final GraphCalls.ListTriangles ask;
    private final List<Corners> found = new ArrayList<>();

    /** The stretch of the subscriber's own row that was read last. */
    private Row window = Row.NOTHING;

    TriangleSearch(RowRoom room, Read read, ClusterState state, DutyRows rows, GraphCalls.ListTriangles ask) {
        Platform platform = room.platform();
        this.room = room;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().query();
        this.homes = state.homes();
        this.plan = state.planAt(ask.epoch());
        this.read = read;
        this.rows = rows;
        this.ask = ask;
    }

    GraphCalls.Triangles run() {
        long startMillis = scheduler.monotonicMillis();
        Corners place = ask.after();
        int neighbours = Math.ceilDiv(tuning.neighboursPerStep, FIRST_SHARE);
        for (int step = 0; step < MAX_STEPS; step++) {
            place = step(place, neighbours);
            if (found.size() >= ask.limit()) {
                return reply(found.getLast());
            }
            if (place.equals(Corners.END) || scheduler.monotonicMillis() - startMillis >= tuning.searchMillis) {
                break;
            }
            neighbours = Math.min(tuning.neighboursPerStep, GROWTH * neighbours);
        }
        return reply(place);
    }

    private GraphCalls.Triangles reply(Corners through) {
        long[] sides = found.stream()
                .flatMapToLong(corners -> LongStream.of(
                        ask.number(), corners.low(), ask.number(), corners.high(), corners.low(), corners.high()))
                .toArray();
        int[] dates = room.atDuty(sides.length, read, () -> rows.dates(sides));
        int[] latest = new int[found.size()];
        Arrays.setAll(latest, i -> Arrays.stream(dates, 3 * i, 3 * i + 3).max().orElseThrow());
        return new GraphCalls.Triangles(found, latest, through);
    }

    /** Finds all triangles from a place through a later one, which it returns. */
    private Corners step(Corners place, int count) {
        long passed = place.high() == Excerpt.END ? place.low() : place.low() - 1;
        Row own = window.after(passed);
        if (own.neighbours().length == 0 && !own.reachesEnd()) {
            own = rows.next(ask.number(), passed, tuning.rowWindow);
        }
        window = own;
        // Any of them may be linked to all that are looked for in its row.
        int perRow = own.reachesEnd() ? own.neighbours().length : tuning.neighboursPerStep;
        int fitting = Math.clamp(room.mostEntries() / Math.max(1, perRow), 1, count);
        long[] lows = Arrays.copyOf(own.neighbours(), Math.min(fitting, own.neighbours().length));
        Corners end = endOf(lows.length < own.neighbours().length ? lows[lows.length - 1] : own.through());
        if (lows.length == 0) {
            return end;
        }
        long entries = Math.max((long) lows.length * perRow, own.reachesEnd() ? 0 : 2L * tuning.entriesPerTurn);
        return room.atDuty(Math.min(entries, room.mostEntries()), read, () -> intersect(place, lows, end));
    }

    /** Looks for the rest of the {@link #window} in the rows of its first few neighbours. */
    private Corners intersect(Corners place, long[] lows, Corners end) {
        long[] afters = Arrays.stream(lows)
                .map(low -> low == place.low() ? Math.max(low, place.high()) : low)
                .toArray();
        if (window.reachesEnd()) {
            List<Row> shared = rows.among(lows, afters, window.neighbours());
            read.offload(() -> IntStream.range(0, lows.length)
                    .forEach(i -> add(lows[i], Arrays.stream(shared.get(i).neighbours()))));
            return end;
        }
        List<Row> theirs = shortPrefix(rows.next(lows, afters, tuning.neighboursPerStep));
        if (theirs.isEmpty()) {
            return stepThroughLongRows(lows[0], afters[0]);
        }
        long[] candidates = read.offload(() -> theirs.stream()
                .flatMapToLong(row -> Arrays.stream(row.neighbours()))
                .sorted()
                .distinct()
                .toArray());
        long[] shared = rows.among(ask.number(), candidates);
        read.offload(() -> IntStream.range(0, theirs.size())
                .forEach(i -> add(
                        lows[i],
                        Arrays.stream(theirs.get(i).neighbours())
                                .filter(high -> Arrays.binarySearch(shared, high) >= 0))));
        return theirs.size() == lows.length ? end : endOf(lows[theirs.size() - 1]);
    }

    private Corners stepThroughLongRows(long low, long after) {
        long[] both = {ask.number(), low};
        List<Row> windows = rows.next(both, new long[] {after, after}, tuning.entriesPerTurn);
        int sparser = windows.get(0).through() >= windows.get(1).through() ? 0 : 1;
        add(
                low,
                Arrays.stream(rows.among(both[1 - sparser], windows.get(sparser).neighbours())));
        return new Corners(low, windows.get(sparser).through());
    }

    /** The first rows, as long as each is whole and all of them can be looked up in one turn. */
    private List<Row> shortPrefix(List<Row> windows) {
        int count = 0;
        long entries = 0;
        while (count < windows.size() && windows.get(count).reachesEnd() && entries < tuning.entriesPerTurn) {
            entries += windows.get(count++).neighbours().length;
        }
        return windows.subList(0, count);
    }

    private void add(long low, LongStream highs) {
        int home = homes.of(ask.number());
        highs.filter(high -> plan.owner(home, homes.of(low), homes.of(high)) == ask.duty())
                .limit((long) ask.limit() - found.size())
                .forEach(high -> found.add(new Corners(low, high)));
    }

    private static Corners endOf(long low) {
        return new Corners(low, Excerpt.END);
    }
}
