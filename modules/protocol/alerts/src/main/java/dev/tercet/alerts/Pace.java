package dev.tercet.alerts;

import dev.tercet.api.Answers;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** How many edges had arrived in the whole network by each second, which is what "sudden" is measured against. */
final class Pace {
    /** A network that is almost empty is judged as if it had this many old edges. */
    private static final double PRIOR_EDGES = 1_000;

    private final NavigableMap<Long, Long> arrived;

    /** How many edges of each stamp do not count. */
    private final NavigableMap<Long, Long> leftOut = new TreeMap<>();

    private long size;

    Pace() {
        this(new TreeMap<>(Map.of(0L, 0L)));
    }

    private Pace(NavigableMap<Long, Long> arrived) {
        this.arrived = arrived;
    }

    /** A view of the network without these edges, which holds until the next {@link #add}. */
    Pace without(Collection<Link> links) {
        Pace rest = new Pace(arrived);
        links.forEach(link -> rest.leftOut.merge(link.stamp(), 1L, Long::sum));
        rest.size = size - links.size();
        return rest;
    }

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

    long knownThrough() {
        return arrived.lastKey();
    }

    /** The edges that arrived between two stamps, with both rounded outward to a second that is known. */
    long arrivals(long from, long through) {
        Map.Entry<Long, Long> after = Objects.requireNonNullElseGet(arrived.ceilingEntry(through), arrived::lastEntry);
        Map.Entry<Long, Long> before = arrived.floorEntry(Math.max(0, from - 1));
        long count = after.getValue() - before.getValue();
        for (Map.Entry<Long, Long> edges :
                leftOut.tailMap(before.getKey(), false).entrySet()) {
            count -= edges.getKey() <= after.getKey() ? edges.getValue() : 0;
        }
        return Math.max(0, count);
    }

    /** The share of the network's edges that arrived between two stamps, apart from some that are being judged. */
    double share(long from, long through, int own) {
        return Math.max(0, arrivals(from, through) - own) / (Math.max(0, size - own) + PRIOR_EDGES);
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
