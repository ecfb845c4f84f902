package dev.tercet.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Everything that decides a stream of records. A site's n-th record depends on this and n alone, so any machine can
 * generate any part of the stream, and a checker can generate it again.
 *
 * @param records of the whole stream, over all sites
 * @param subscribers the population; 0 for the one that the whole stream leaves loaded
 * @param paceRecordsPerS the rate that turns the seconds between planted events into records
 * @param newShare of a carrier's records that bring an edge for the first time
 * @param local false scatters a carrier's people over all homes, whichever site has their records
 * @param density how many times larger a carrier's circles and degrees, or a lattice's degree, are than usual
 */
public record Spec(
        Kind kind,
        long seed,
        List<Site> sites,
        long records,
        long subscribers,
        long paceRecordsPerS,
        double newShare,
        boolean local,
        int density) {
    /** A little over half, since a few edges are drawn twice. */
    public static final double DEFAULT_NEW_SHARE = 0.515;

    public static final long DEFAULT_PACE = 100_000;

    /** The retention that {@code steady} is meant for. An edge of its working set is seldom silent for this long. */
    public static final int STEADY_RETENTION_S = 60;

    private static final int WORKING_SET_S = 5;

    public enum Kind {
        @JsonProperty("carrier")
        CARRIER,
        @JsonProperty("warm")
        WARM,
        @JsonProperty("kronecker")
        KRONECKER,
        @JsonProperty("hubs")
        HUBS,
        @JsonProperty("storm")
        STORM,
        @JsonProperty("one-region")
        ONE_REGION,
        @JsonProperty("steady")
        STEADY,
        @JsonProperty("lattice")
        LATTICE,
        @JsonProperty("sorted")
        SORTED,
        @JsonProperty("settled")
        SETTLED;

        public double usualNewShare() {
            return switch (this) {
                case WARM, SETTLED, STEADY -> 0.05;
                case STORM, ONE_REGION -> 0.9;
                default -> DEFAULT_NEW_SHARE;
            };
        }

        public int usualDensity() {
            return this == WARM || this == SETTLED || this == STEADY ? 10 : 1;
        }

        /** As the command line and the histories spell it. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** @param weight its records and subscribers, relative to the other sites' */
    public record Site(String name, String prefix, double weight) {}

    public Spec {
        if (records < 1 || subscribers < 0 || paceRecordsPerS < 1 || density < 1 || !(newShare > 0 && newShare <= 1)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "records, pace and density must be positive, and the new share above 0 and at most 1");
        }
        if (sites.size() < 2 || !sites.stream().allMatch(site -> site.weight() > 0)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "a workload needs two sites or more, each with a positive weight");
        }
    }

    /** The reference form of a workload. */
    public static Spec of(Kind kind, Topology topology, long records, long seed) {
        return new Spec(
                kind,
                seed,
                sitesOf(topology, kind),
                records,
                0,
                DEFAULT_PACE,
                kind.usualNewShare(),
                true,
                kind.usualDensity());
    }

    public static List<Site> sitesOf(Topology topology) {
        return topology.sites().stream()
                .filter(Topology.Site::hasRegion)
                .map(site -> new Site(site.name(), site.prefix(), Math.max(1, site.recordsPerS())))
                .toList();
    }

    /** As the topology weighs them, except that {@code settled} has even sites fall from 1.3 times the mean load to 0.7. */
    public static List<Site> sitesOf(Topology topology, Kind kind) {
        List<Site> sites = sitesOf(topology);
        if (kind != Kind.SETTLED || sites.stream().map(Site::weight).distinct().count() > 1) {
            return sites;
        }
        return IntStream.range(0, sites.size())
                .mapToObj(i -> new Site(sites.get(i).name, sites.get(i).prefix, 13 - 6.0 * i / (sites.size() - 1)))
                .toList();
    }

    public Workload workload() {
        return switch (kind) {
            case CARRIER, WARM, ONE_REGION, STEADY -> new Carrier(this);
            case KRONECKER -> new Kronecker(this);
            case HUBS, STORM -> new Hubs(this);
            case SETTLED -> new Settled(this);
            case LATTICE, SORTED -> new Lattice(this);
        };
    }

    /** The site's part of an amount that is over all sites, such as a position in the stream. */
    public long partOf(int site, long amount) {
        return Math.round(amount
                * sites.get(site).weight()
                / sites.stream().mapToDouble(Site::weight).sum());
    }

    /** How many of the newest edges {@code steady} repeats, over all sites: one for each record of a few seconds. */
    long workingSet() {
        return WORKING_SET_S * paceRecordsPerS;
    }

    /** Numbers without a prefix get other homes than in a cluster, whose seed differs. */
    Homes homes() {
        List<Topology.Site> regions = sites.stream()
                .map(site -> new Topology.Site(site.name(), site.prefix(), 0, 0, List.of()))
                .toList();
        return new Homes(new Topology(regions, List.of(), Settings.DEFAULT), seed);
    }
}
