package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.workload.Load;
import dev.tercet.workload.Spec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which records to generate, and how fast. */
final class StreamOptions {
    private static final int DEFAULT_SECONDS = 60;
    private static final long UNPACED_PACE = 2_000_000;

    @Option(
            names = "--workload",
            paramLabel = "NAME",
            description = "carrier (the default); warm, a carrier with 200 contacts each and 95%% repeats; kronecker;"
                    + " hubs; storm, in which a third of the records bring a hub a new contact; one-region; steady, for a"
                    + " retention of 60 s; lattice, whose counts are known in closed form; sorted, the same graph by caller; or settled,"
                    + " for a cluster that tercet preload has founded on its graph.")
    private Spec.Kind kind = Spec.Kind.CARRIER;

    @Option(
            names = "--rate",
            converter = Amount.Rate.class,
            paramLabel = "N",
            description = "Records a second over all sites, or max. Default: 100k.")
    private long rate = Spec.DEFAULT_PACE;

    // This presses two builds equally hard, however often each refuses. It is off because too low an offer hides the
    // peak. Turn it on to compare builds, or for a known overload (journal/settled.md has such a run).
    @Option(
            names = "--offer",
            converter = Amount.class,
            paramLabel = "N",
            description =
                    "With --rate max: try this many records a second, counting those that are sent again after a refusal."
                            + " Default: as many as the cluster takes.")
    private long offeredPerS;

    @Option(
            names = "--seconds",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "How long to send. Default: to the end of --records, or 60.")
    private @Nullable Integer seconds;

    @Option(
            names = "--records",
            converter = Amount.class,
            paramLabel = "N",
            description =
                    "The length of the whole stream, which sizes the graph: 20G make 10G edges. Default: what this run sends.")
    private @Nullable Long records;

    @Option(
            names = "--subscribers",
            converter = Amount.class,
            paramLabel = "N",
            description = "Default: as many as the whole stream gives about 22 contacts each, times the density.")
    private long subscribers;

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    private long seed = 1;

    @Option(
            names = "--weights",
            split = ",",
            paramLabel = "W",
            description = "Uneven sites, such as 8,4,2,1,1. Default: their records_per_s.")
    private double @Nullable [] weights;

    @Option(
            names = "--no-locality",
            description = "A carrier whose people's homes have nothing to do with whom they call, or where.")
    private boolean scattered;

    @Option(
            names = "--repeats",
            paramLabel = "SHARE",
            description = "Of a carrier's records, such as 0.95. Default: about half, or 0.95 for warm.")
    private @Nullable Double repeats;

    @Option(
            names = "--density",
            paramLabel = "N",
            description = "Makes circles and degrees N times larger. Default: 1, or 10 for warm, steady and settled.")
    private @Nullable Integer density;

    /** 0 for as fast as possible. */
    long rate() {
        return rate;
    }

    Load.Pressure pressure() {
        if (rate != 0 && offeredPerS != 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--offer goes with --rate max");
        }
        return new Load.Pressure(offeredPerS, rate == 0 && seconds != null ? 1_000L * seconds : Long.MAX_VALUE);
    }

    Spec spec(Topology topology, long fromRecord) {
        List<Spec.Site> sites = new ArrayList<>(Spec.sitesOf(topology, kind));
        if (weights != null && weights.length != sites.size()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "--weights needs one number for each of the " + sites.size() + " sites");
        }
        for (int site = 0; weights != null && site < weights.length; site++) {
            sites.set(
                    site, new Spec.Site(sites.get(site).name(), sites.get(site).prefix(), weights[site]));
        }
        return new Spec(
                kind,
                seed,
                sites,
                records != null
                        ? records
                        : fromRecord + recordsIn(Objects.requireNonNullElse(seconds, DEFAULT_SECONDS)),
                subscribers,
                rate == 0 ? UNPACED_PACE : rate,
                repeats == null ? kind.usualNewShare() : 1 - repeats,
                !scattered,
                Objects.requireNonNullElse(density, kind.usualDensity()));
    }

    long untilRecord(Spec spec, long fromRecord) {
        return seconds == null || rate == 0 ? spec.records() : fromRecord + recordsIn(seconds);
    }

    private long recordsIn(int runSeconds) {
        if (rate == 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "with --rate max, give --records");
        }
        return rate * runSeconds;
    }
}
