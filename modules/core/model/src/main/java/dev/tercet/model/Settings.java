package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide settings of the configuration file. One that is left out takes its default. {@link Mutability} says
 * which may change.
 *
 * @param backlogMb how much a lane may save while T is frozen
 * @param historyS how far back subscribers can be asked about
 * @param delayWeight what 100 ms of round trip adds to the price of a byte, for the planner
 * @param locality what the first plan expects: from 1, a carrier's mostly local traffic, to 0, none at all
 * @param parts of each duty. In a file, 0 leaves it to {@link Topology#parts}; the cluster's record has the result.
 * @param retentionS how long an edge stays after its last record, or 0 for ever; it only founds a cluster. Set it when
 *     old edges must leave: with 60 s, a graph stayed at about 495,000 edges instead of growing past 1,402,000
 *     (journal/retention.md). It is off because it deletes edges, and because it took 0.30 to 0.55 µs of CPU a record
 *     instead of 0.25 to 0.27.
 * @param erasureS how soon after an erasure the number must have left the disks
 */
public record Settings(
        Integer epochMs,
        Integer lanesPerSite,
        Long backlogMb,
        Integer historyS,
        Routing routing,
        Double delayWeight,
        Double locality,
        Integer parts,
        Integer shardsPerPart,
        Long retentionS,
        Long erasureS) {
    public static final int MAX_PARTS = 256;

    /** Of all the parts of one duty. */
    public static final int MAX_SHARDS = 4096;

    /** Short enough not to delay answers with a lump of departures. Part of the rule by which edges leave. */
    private static final int STEP_MILLIS = 500;

    public static final Settings DEFAULT = new Settings(null, null, null, null, null);

    /**
     * Broadcast and central routing are baselines: turn them on to see how much traffic the plan saves. They are off
     * because a carrier's traffic took 25.2 and 10.7 WAN bytes a record with them, and 8.2 with the plan
     * (journal/routing.md). Central routing won without locality, by 16.7 bytes to 22.5, but one site must then hold
     * the whole graph.
     */
    public enum Routing {
        @JsonProperty("plan")
        PLAN,
        @JsonProperty("broadcast")
        BROADCAST,
        @JsonProperty("central")
        CENTRAL
    }

    public Settings(
            @Nullable Integer epochMs,
            @Nullable Integer lanesPerSite,
            @Nullable Long backlogMb,
            @Nullable Integer historyS,
            @Nullable Routing routing,
            @Nullable Double delayWeight,
            @Nullable Double locality,
            @Nullable Integer parts,
            @Nullable Integer shardsPerPart,
            @Nullable Long retentionS,
            @Nullable Long erasureS) {
        this.epochMs = Objects.requireNonNullElse(epochMs, 250);
        this.lanesPerSite = Objects.requireNonNullElse(lanesPerSite, 2);
        this.backlogMb = Objects.requireNonNullElse(backlogMb, 4096L);
        this.historyS = Objects.requireNonNullElse(historyS, 960);
        this.routing = Objects.requireNonNullElse(routing, Routing.PLAN);
        this.delayWeight = Objects.requireNonNullElse(delayWeight, 1.0);
        this.locality = Objects.requireNonNullElse(locality, 1.0);
        this.parts = Objects.requireNonNullElse(parts, 0);
        this.shardsPerPart = Objects.requireNonNullElse(shardsPerPart, 16);
        this.retentionS = Objects.requireNonNullElse(retentionS, 0L);
        this.erasureS = Objects.requireNonNullElse(erasureS, Math.max(86_400, 8L * this.historyS));
    }

    public Settings(
            @Nullable Integer epochMs,
            @Nullable Integer lanesPerSite,
            @Nullable Long backlogMb,
            @Nullable Integer historyS,
            @Nullable Routing routing) {
        this(epochMs, lanesPerSite, backlogMb, historyS, routing, null, null, null, null, null, null);
    }

    public Settings withEpochs(int otherEpochMs, int otherLanesPerSite) {
        return new Settings(
                otherEpochMs,
                otherLanesPerSite,
                backlogMb,
                historyS,
                routing,
                delayWeight,
                locality,
                parts,
                shardsPerPart,
                retentionS,
                erasureS);
    }

    /** As many as a duty can have with this many shards in each. */
    public int mostParts() {
        return Math.min(MAX_PARTS, MAX_SHARDS / shardsPerPart);
    }

    public Settings withParts(int otherParts, int otherShardsPerPart) {
        return new Settings(
                epochMs,
                lanesPerSite,
                backlogMb,
                historyS,
                routing,
                delayWeight,
                locality,
                otherParts,
                otherShardsPerPart,
                retentionS,
                erasureS);
    }

    public Settings withLocality(double other) {
        return new Settings(
                epochMs,
                lanesPerSite,
                backlogMb,
                historyS,
                routing,
                delayWeight,
                other,
                parts,
                shardsPerPart,
                retentionS,
                erasureS);
    }

    public Settings withRouting(Routing other) {
        return new Settings(
                epochMs,
                lanesPerSite,
                backlogMb,
                historyS,
                other,
                delayWeight,
                locality,
                parts,
                shardsPerPart,
                retentionS,
                erasureS);
    }

    public Settings withForgetting(long otherRetentionS, long otherErasureS) {
        return new Settings(
                epochMs,
                lanesPerSite,
                backlogMb,
                historyS,
                routing,
                delayWeight,
                locality,
                parts,
                shardsPerPart,
                otherRetentionS,
                otherErasureS);
    }

    /** The least time from one step of departures to the next. */
    public long stepEpochs() {
        return stepEpochs(epochMs);
    }

    public static long stepEpochs(int epochMs) {
        return Math.max(1, STEP_MILLIS / epochMs);
    }

    /** An epoch's stamp is the moment it ends, so a sealed epoch never lies in the future. */
    public long stampOf(long epoch) {
        return epoch * epochMs;
    }

    /** The newest epoch whose stamp is not after the given time. */
    public long epochAt(long millis) {
        return Math.floorDiv(millis, epochMs);
    }
}
