package dev.tercet.alerts;

import dev.tercet.api.Answers;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** How many edges had arrived in the whole network by each second. */
final class Inflow {
    /** A network that is almost empty is judged as if it had this many old edges. */
    static final double PRIOR_EDGES = 1_000;

    private final NavigableMap<Long, Long> arrived = new TreeMap<>(Map.of(0L, 0L));
    private long size;

    /**
     * The counts show arrivals less departures. Under retention, departures are taken to be as many as they can be in a
     * steady state, since too slow a pace would make everything look sudden.
     *
     * @param retentionS 0 if edges stay for ever
     */
    void add(List<Answers.Point> points, long retentionS, long keepAfter) {
        for (Answers.Point point : points) {
            long millis = point.stamp() - knownThrough();
            if (millis > 0) {
                long departed = retentionS == 0 ? 0 : (long) (size * Math.min(1, millis / (1000.0 * retentionS)));
                arrived.put(
                        point.stamp(), arrived.lastEntry().getValue() + Math.max(0, point.edges() - size + departed));
                size = point.edges();
            }
        }
        arrived.subMap(0L, false, Math.max(0, keepAfter), false).clear();
    }

    /** How many edges the network has. */
    long size() {
        return size;
    }

    long knownThrough() {
        return arrived.lastKey();
    }

    /** The edges that arrived between two stamps, with both rounded outward to a second that is known. */
    long arrivals(long from, long through) {
        Map.Entry<Long, Long> after = Objects.requireNonNullElseGet(arrived.ceilingEntry(through), arrived::lastEntry);
        Map.Entry<Long, Long> before = arrived.floorEntry(Math.max(0, from - 1));
        return after.getValue() - before.getValue();
    }

    /** The share of the network's edges that arrived between two stamps. */
    double share(long from, long through) {
        return arrivals(from, through) / (size + PRIOR_EDGES);
    }

    /** The earliest stamp after which no more than this many edges have arrived, but not before the oldest. */
    long reachOf(long arrivals, long oldest) {
        long least = arrived.lastEntry().getValue() - arrivals;
        return arrived.tailMap(oldest, true).entrySet().stream()
                .filter(point -> point.getValue() >= least)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(oldest);
    }
}
