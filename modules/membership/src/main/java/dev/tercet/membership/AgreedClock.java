package dev.tercet.membership;

import dev.tercet.runtime.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The time of day as the median of the sites' clocks, each of which is the median of its nodes' clocks. It is kept as
 * an offset from the monotonic clock, so it runs on unharmed while too few sites are heard.
 */
public final class AgreedClock {
    private static final long SAMPLE_LIFE_MILLIS = 3_000;
    private static final long MAX_ROUND_TRIP_MILLIS = 1_500;

    private static final long AGREEMENT_MILLIS = 1_000;

    private record Sample(long offsetMillis, long takenMillis) {}

    private final Scheduler scheduler;
    private final Map<String, Sample> nodes = new TreeMap<>();
    private final Map<Integer, Sample> sites = new TreeMap<>();
    private Long offsetMillis;

    AgreedClock(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** False until a majority of sites has once been heard, and has agreed. */
    public boolean isKnown() {
        return offsetMillis != null;
    }

    /** May step a little either way. This node's own opinion while the time is not known. */
    public long nowMillis() {
        return isKnown() ? scheduler.monotonicMillis() + offsetMillis : scheduler.wallMillis();
    }

    long siteMillis() {
        return scheduler.monotonicMillis() + median(fresh(nodes.values(), scheduler.wallMillis()));
    }

    void heardNode(String node, long wallMillis, long roundTripMillis) {
        sample(wallMillis, roundTripMillis).ifPresent(sample -> nodes.put(node, sample));
    }

    void heardSite(int site, long siteMillis, long roundTripMillis) {
        sample(siteMillis, roundTripMillis).ifPresent(sample -> sites.put(site, sample));
    }

    /** Takes over what the site's spokesman worked out. */
    void follow(long agreedMillis, long roundTripMillis) {
        sample(agreedMillis, roundTripMillis).ifPresent(sample -> offsetMillis = sample.offsetMillis);
    }

    void agree(int liveSites) {
        List<Long> offsets = fresh(sites.values(), siteMillis());
        if (2 * offsets.size() > liveSites && (isKnown() || offsets.size() >= liveSites || mostAgree(offsets))) {
            offsetMillis = median(offsets);
        }
    }

    /** Two sites that differ cannot tell which is wrong. With no earlier time to go by, they wait for a third. */
    private boolean mostAgree(List<Long> sorted) {
        long median = median(sorted);
        return 2
                        * sorted.stream()
                                .filter(offset -> Math.abs(offset - median) <= AGREEMENT_MILLIS)
                                .count()
                > sorted.size();
    }

    private Optional<Sample> sample(long remoteMillis, long roundTripMillis) {
        long now = scheduler.monotonicMillis();
        return roundTripMillis > MAX_ROUND_TRIP_MILLIS
                ? Optional.empty()
                : Optional.of(new Sample(remoteMillis + roundTripMillis / 2 - now, now));
    }

    private List<Long> fresh(Collection<Sample> samples, long ownMillis) {
        long now = scheduler.monotonicMillis();
        return Stream.concat(
                        Stream.of(ownMillis - now),
                        samples.stream()
                                .filter(sample -> now - sample.takenMillis < SAMPLE_LIFE_MILLIS)
                                .map(Sample::offsetMillis))
                .sorted()
                .toList();
    }

    /**
     * A tie goes to the side that keeps the clock steady, or else to the earlier: a late clock only costs freshness.
     */
    private long median(List<Long> sorted) {
        long low = sorted.get((sorted.size() - 1) / 2);
        long high = sorted.get(sorted.size() / 2);
        return isKnown() && Math.abs(high - offsetMillis) < Math.abs(low - offsetMillis) ? high : low;
    }
}
