package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What share of the network's edges began in any span, which is what "sudden" is measured against. It goes by the dates
 * of a sample, so it does not depend on when the records came.
 *
 * @param sampled how many of the sample's live links had begun by each minute
 * @param leftOut the same for links that do not count
 * @param added the same for links that count besides the sample, which hardly sees their busy ends
 * @param lookAlikes null unless the network is growing fast
 */
record Pace(
        Inflow inflow,
        NavigableMap<Long, Long> sampled,
        int sampleSize,
        NavigableMap<Long, Long> leftOut,
        NavigableMap<Long, Long> added,
        @Nullable LookAlikes lookAlikes) {
    /** That of a network in which nothing else happens. */
    static Pace still() {
        return new Pace(new Inflow(), new TreeMap<>(), 0, new TreeMap<>(), new TreeMap<>(), null);
    }

    static Pace of(Graph graph, Inflow inflow, long stamp) {
        List<Link> sample = graph.dated(stamp, graph.sample(stamp));
        return new Pace(
                inflow,
                count(sample.stream().filter(link -> Dates.isLive(link.date())), Link::minute),
                sample.size(),
                new TreeMap<>(),
                new TreeMap<>(),
                null);
    }

    /** A view of the network without these links. */
    Pace without(Collection<Link> links) {
        return new Pace(inflow, sampled, sampleSize, count(links.stream(), Link::calledAt), added, lookAlikes);
    }

    Pace with(Collection<Link> links) {
        return new Pace(inflow, sampled, sampleSize, leftOut, count(links.stream(), Link::calledAt), lookAlikes);
    }

    Pace among(@Nullable LookAlikes others) {
        return new Pace(inflow, sampled, sampleSize, leftOut, added, others);
    }

    /** The {@link #share} of the network's growth, as far as that can explain such a burst. */
    double explaining(List<Link> burst) {
        double share = share(burst);
        long millis = Dates.stampOf(burst.getLast().date() + Dates.MINUTE)
                - burst.getFirst().minute();
        double usual = millis / LookAlikes.USUAL_GROWTH_MILLIS;
        return lookAlikes == null || share <= usual ? share : lookAlikes.excuse(burst, inflow.size(), usual, share);
    }

    /**
     * The share of all other edges that began while these did. For calls that came at once, stamps narrow that to seconds,
     * which matters in a network that is only minutes old.
     *
     * @param burst earliest first
     */
    double share(List<Link> burst) {
        long from = burst.getFirst().minute();
        long through = Dates.stampOf(burst.getLast().date() + Dates.MINUTE) - 1;
        double others = begun(from, through) + sum(added, from, through) - sum(leftOut, from, through);
        if (burst.stream().allMatch(Link::arrivedAtOnce)) {
            long first = burst.getFirst().stamp();
            long last = burst.getLast().stamp();
            others = Math.min(others, inflow.arrivals(first, last) - sum(leftOut, first, last));
        }
        long size = inflow.size() - sum(leftOut, 0, Long.MAX_VALUE);
        return Math.max(0, others - burst.size()) / (Math.max(0, size - burst.size()) + Inflow.PRIOR_EDGES);
    }

    /** An empty sample does not show that nothing began. Whatever has arrived since may then have begun in the span. */
    private double begun(long from, long through) {
        return sampleSize == 0
                ? inflow.arrivals(from, inflow.knownThrough())
                : (double) sum(sampled, from, through) / sampleSize * inflow.size();
    }

    /** Running totals, so that a span takes two look-ups. */
    private static NavigableMap<Long, Long> count(Stream<Link> links, ToLongFunction<Link> time) {
        NavigableMap<Long, Long> totals = new TreeMap<>();
        long[] times = links.mapToLong(time).sorted().toArray();
        for (int i = 0; i < times.length; i++) {
            totals.put(times[i], i + 1L);
        }
        return totals;
    }

    private static long sum(NavigableMap<Long, Long> totals, long from, long through) {
        return totalAt(totals, through) - totalAt(totals, from - 1);
    }

    private static long totalAt(NavigableMap<Long, Long> totals, long time) {
        Map.Entry<Long, Long> total = totals.floorEntry(time);
        return total == null ? 0 : total.getValue();
    }
}
