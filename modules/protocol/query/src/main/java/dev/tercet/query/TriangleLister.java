package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.TriangleCursor;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Plan;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.Scheduler;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphCalls.Corners;
import dev.tercet.reads.GraphClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pages through a subscriber's triangles in the order of their other two members. The cursor holds the watermark and a
 * place in that order, so it is good at any node and under any plan.
 */
final class TriangleLister {
    private static final int MAX_ROUNDS = 4;

    private final Scheduler scheduler;
    private final long lateMillis;
    private final ClusterState state;
    private final Watermarks watermarks;
    private final FanOut fanOut;
    private final GraphClient graphs;

    TriangleLister(Platform platform, ClusterState state, Watermarks watermarks, FanOut fanOut, GraphClient graphs) {
        this.scheduler = platform.scheduler();
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.state = state;
        this.watermarks = watermarks;
        this.fanOut = fanOut;
        this.graphs = graphs;
    }

    /**
     * A page may be short, or even empty, when many of a hub's neighbours close nothing. Only a null cursor is the end.
     */
    Answers.TrianglePage page(long number, int limit, @Nullable String cursorText, Moment moment) {
        TriangleCursor cursor = TriangleCursor.parse(cursorText).orElse(null);
        if (cursor == null && cursorText != null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the cursor is not one that an earlier page gave");
        } else if (cursor != null) {
            watermarks.requireOwnCursor(cursor.cluster());
        }
        Watermarks.Mark mark =
                cursor == null ? watermarks.resolve(moment) : watermarks.resolvePage(cursor.stamp(), moment);
        watermarks.requireHistory(mark.stamp());
        Corners place = cursor == null ? Corners.START : new Corners(cursor.low(), cursor.high());
        // One extra triangle is fetched, to find out whether a full page is the last.
        List<Corners> found = new ArrayList<>();
        Map<Corners, Integer> dates = new HashMap<>();
        long beganMillis = scheduler.monotonicMillis();
        for (int round = 0; round < MAX_ROUNDS && found.size() <= limit && !place.equals(Corners.END); round++) {
            List<GraphCalls.Triangles> byDuty = ask(number, mark.epoch(), place, limit + 1 - found.size());
            Corners through = Collections.min(
                    byDuty.stream().map(GraphCalls.Triangles::through).toList());
            byDuty.stream()
                    .flatMap(duty -> duty.triangles().stream())
                    .filter(corners -> corners.compareTo(through) <= 0)
                    .sorted()
                    .forEach(found::add);
            byDuty.forEach(duty -> IntStream.range(0, duty.dates().length)
                    .forEach(i -> dates.put(duty.triangles().get(i), duty.dates()[i])));
            place = through;
            if (scheduler.monotonicMillis() - beganMillis > lateMillis) {
                break;
            }
        }
        if (found.size() > limit) {
            place = found.get(limit - 1);
        }
        return new Answers.TrianglePage(
                mark.stamp(),
                found.stream()
                        .limit(limit)
                        .map(corners -> new Answers.Triangle(
                                Stream.of(number, corners.low(), corners.high())
                                        .sorted()
                                        .toList(),
                                Dates.shownAt(mark.stamp()).stampOfFaded(dates.getOrDefault(corners, Dates.NONE))))
                        .toList(),
                place.equals(Corners.END)
                        ? null
                        : new TriangleCursor(mark.stamp(), place.low(), place.high(), watermarks.clusterTag()).text());
    }

    /** The latest date of the edges of each of a subscriber's triangles. It has yet to fade. */
    int[] closingDates(long number, long epoch, int atOnce, Read read) {
        return fanOut
                .each(owners(number, epoch), duty -> {
                    IntStream.Builder dates = IntStream.builder();
                    for (Corners place = Corners.START; !place.equals(Corners.END); ) {
                        read.requireAwaited(true);
                        GraphCalls.Triangles found =
                                graphs.triangles(new GraphCalls.ListTriangles(duty, epoch, number, place, atOnce));
                        Arrays.stream(found.dates()).forEach(dates);
                        place = found.through();
                    }
                    return dates.build();
                })
                .stream()
                .flatMapToInt(dates -> dates)
                .toArray();
    }

    private List<GraphCalls.Triangles> ask(long number, long epoch, Corners after, int limit) {
        return fanOut.each(
                owners(number, epoch),
                duty -> graphs.triangles(new GraphCalls.ListTriangles(duty, epoch, number, after, limit)));
    }

    private List<Integer> owners(long number, long epoch) {
        int home = state.homes().of(number);
        Plan plan = state.planAt(epoch);
        return IntStream.range(0, plan.regions())
                .flatMap(a -> IntStream.rangeClosed(0, a).map(b -> plan.owner(home, a, b)))
                .distinct()
                .boxed()
                .toList();
    }
}
