package dev.tercet.reads;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.graph.Excerpt;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A stretch of a subscriber's row.
 *
 * @param neighbours ascending: all that were asked for, up to and including {@code through}
 * @param events pairs of a neighbour and an epoch in which it arrived, or the negative of one in which it departed
 * @param dates pairs of a neighbour and the date of its edge, if they were asked for
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record Row(long[] neighbours, long through, long[] events, long[] dates) {
    static final Row NOTHING = new Row(new long[0], 0, new long[0], new long[0]);

    /** Joins the slices of a hub's row, as far as all of them reach. */
    static Row join(List<Row> slices) {
        long through = slices.stream().mapToLong(Row::through).min().orElseThrow();
        return new Row(
                slices.stream()
                        .flatMapToLong(slice -> Arrays.stream(slice.neighbours))
                        .filter(neighbour -> neighbour <= through)
                        .sorted()
                        .toArray(),
                through,
                slices.stream()
                        .flatMapToLong(slice -> Arrays.stream(slice.events))
                        .toArray(),
                slices.stream()
                        .flatMapToLong(slice -> Arrays.stream(slice.dates))
                        .toArray());
    }

    Row after(long neighbour) {
        return new Row(
                Arrays.stream(neighbours).filter(next -> next > neighbour).toArray(), through, events, dates);
    }

    boolean reachesEnd() {
        return through == Excerpt.END;
    }

    /** The epoch of each neighbour's latest arrival, if that was asked for. It is negative for one that only departed. */
    Map<Long, Long> arrivalByNeighbour() {
        Map<Long, Long> latest = new HashMap<>();
        for (int i = 0; i < events.length; i += 2) {
            latest.merge(events[i], events[i + 1], Math::max);
        }
        return latest;
    }
}
