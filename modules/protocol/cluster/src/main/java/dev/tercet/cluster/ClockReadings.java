package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Regions;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClusterTuning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recent readings of the machines' wall clocks, and what they prove about the time.
 *
 * <p>A <i>quorum</i> is a majority of all machines that also spans a majority of all sites. Both are counted against
 * the whole configuration, less retired sites, and not against those that happen to be heard. So a quorum always has a
 * right clock in it, as long as the wrong clocks are a minority of the machines or lie at a minority of the sites.
 */
final class ClockReadings {
    /** A quorum of clocks shows {@code earliestMillis} or later, and a quorum shows {@code latestMillis} or earlier. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Bounds(long earliestMillis, long latestMillis) {
        /** The bounds that hold on arrival, for a reply that took at most this long. */
        Bounds after(long roundTripMillis) {
            return new Bounds(earliestMillis, latestMillis + roundTripMillis);
        }
    }

    /**
     * @param offsetsMillis of one or more clocks, from this node's monotonic clock
     * @param readMillis none of those clocks was read before this moment
     * @param errorMillis half the round trip, by which the offsets may be wrong either way
     */
    private record Sample(List<Long> offsetsMillis, long readMillis, long heardMillis, long errorMillis) {}

    private record Reading(int site, long millis) {}

    private final Scheduler scheduler;
    private final ClusterTuning tuning;
    private final int ownSite;
    private final Map<String, Sample> neighbours = new TreeMap<>();
    private final Map<Integer, Sample> otherSites = new TreeMap<>();

    ClockReadings(Scheduler scheduler, ClusterTuning tuning, int ownSite) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.ownSite = ownSite;
    }

    void heardNeighbour(String node, long wallMillis, long roundTripMillis) {
        sample(List.of(wallMillis), 0, roundTripMillis).ifPresent(sample -> neighbours.put(node, sample));
    }

    void heardSite(int site, List<Long> wallMillis, long ageMillis, long roundTripMillis) {
        sample(wallMillis, ageMillis, roundTripMillis).ifPresent(sample -> otherSites.put(site, sample));
    }

    /** What the clocks of this site show now, this node's included. */
    List<Long> ownSiteMillis() {
        return Stream.concat(
                        Stream.of(scheduler.wallMillis()),
                        neighbours.values().stream().flatMap(this::presentMillis))
                .toList();
    }

    /** The age of the oldest reading in {@link #ownSiteMillis}. */
    long ownSiteAgeMillis() {
        return oldestAgeMillis(neighbours.values());
    }

    /** The age of the oldest reading that still counts. */
    long ageMillis() {
        return Math.max(ownSiteAgeMillis(), oldestAgeMillis(otherSites.values()));
    }

    /** Empty unless a quorum of clocks has been heard lately. */
    Optional<Bounds> bounds(ClusterRecord record) {
        List<Reading> readings = new ArrayList<>();
        ownSiteMillis().forEach(millis -> readings.add(new Reading(ownSite, millis)));
        otherSites.forEach(
                (site, sample) -> presentMillis(sample).forEach(millis -> readings.add(new Reading(site, millis))));
        readings.removeIf(reading -> record.isRetired(reading.site));
        readings.sort(Comparator.comparingLong(Reading::millis));
        return lastOfFirstQuorum(readings.reversed(), record)
                .flatMap(earliest -> lastOfFirstQuorum(readings, record).map(latest -> between(earliest, latest)));
    }

    /**
     * Between narrow bounds, errors of measurement cancel out over time. Between wide ones nothing pulls the time back,
     * and each reading that errs ahead would push it on for good, so the earliest bound allows for the worst error.
     */
    private Bounds between(long earliestMillis, long latestMillis) {
        if (latestMillis - earliestMillis <= tuning.clockErrorMillis) {
            return new Bounds(earliestMillis, latestMillis);
        }
        long errorMillis = Stream.concat(neighbours.values().stream(), otherSites.values().stream())
                .filter(this::counts)
                .mapToLong(Sample::errorMillis)
                .max()
                .orElse(0);
        return new Bounds(earliestMillis - errorMillis, latestMillis);
    }

    /** Takes readings from the front of the list until they form a quorum. */
    private static Optional<Long> lastOfFirstQuorum(List<Reading> readings, ClusterRecord record) {
        int allSites = record.sites() - record.retired().size();
        // A site may report more machines than this node's copy of the record lists yet.
        int[] heard = new int[Regions.MAX];
        readings.forEach(reading -> heard[reading.site]++);
        long allMachines = IntStream.range(0, record.sites())
                .filter(site -> !record.isRetired(site))
                .mapToLong(site ->
                        Math.max(record.topology().sites().get(site).nodes().size(), heard[site]))
                .sum();
        BitSet sites = new BitSet();
        int machines = 0;
        for (Reading reading : readings) {
            sites.set(reading.site);
            machines++;
            if (2L * machines > allMachines && 2 * sites.cardinality() > allSites) {
                return Optional.of(reading.millis);
            }
        }
        return Optional.empty();
    }

    private Optional<Sample> sample(List<Long> wallMillis, long ageMillis, long roundTripMillis) {
        long now = scheduler.monotonicMillis();
        List<Long> offsets = wallMillis.stream()
                .map(millis -> millis + roundTripMillis / 2 - now)
                .toList();
        return roundTripMillis > tuning.clockRoundTripMillis
                ? Optional.empty()
                : Optional.of(new Sample(offsets, now - roundTripMillis - ageMillis, now, roundTripMillis / 2));
    }

    private Stream<Long> presentMillis(Sample sample) {
        long now = scheduler.monotonicMillis();
        return counts(sample) ? sample.offsetsMillis.stream().map(offset -> now + offset) : Stream.empty();
    }

    private long oldestAgeMillis(Collection<Sample> samples) {
        return samples.stream()
                .filter(this::counts)
                .mapToLong(sample -> scheduler.monotonicMillis() - sample.readMillis)
                .max()
                .orElse(0);
    }

    private boolean counts(Sample sample) {
        return scheduler.turnMillis() - sample.heardMillis < tuning.clockReadingLifeMillis;
    }
}
