package dev.tercet.alerts;

import dev.tercet.api.Answers;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How many edges the whole network had at each second, which is what "sudden" is measured against. */
final class Pace {
    /** A network that is almost empty is judged as if it had this many old edges. */
    private static final double PRIOR_EDGES = 1_000;

    private final NavigableMap<Long, Long> edges = new TreeMap<>(Map.of(0L, 0L));

    void add(List<Answers.Point> points, long keepAfter) {
        points.forEach(point -> edges.put(point.stamp(), point.edges()));
        edges.subMap(0L, false, Math.max(0, keepAfter), false).clear();
    }

    long knownThrough() {
        return edges.lastKey();
    }

    /** The edges that arrived between two stamps, with both rounded outward to a second that is known. */
    long arrivals(long from, long through) {
        Map.Entry<Long, Long> after = edges.ceilingEntry(through);
        long before = edges.floorEntry(Math.max(0, from - 1)).getValue();
        return Math.max(0, (after == null ? edges.lastEntry() : after).getValue() - before);
    }

    /** The share of the network's edges that arrived between two stamps, apart from some that are being judged. */
    double share(long from, long through, int own) {
        return Math.max(0, arrivals(from, through) - own)
                / (Math.max(0, edges.lastEntry().getValue() - own) + PRIOR_EDGES);
    }

    /** The earliest stamp after which no more than this many edges have arrived, but not before the oldest. */
    long reachOf(long arrivals, long oldest) {
        long least = edges.lastEntry().getValue() - arrivals;
        return edges.tailMap(oldest, true).entrySet().stream()
                .filter(point -> point.getValue() >= least)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(oldest);
    }
}
