package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.model.Json;
import dev.tercet.platform.Registry;

/**
 * How far the cluster has got. Every number only grows.
 *
 * @param version how many were published before it. Unlike the registry's own 32-bit version, it never overflows.
 * @param watermark T, as an epoch
 * @param archived every part's graph and tally are on disk at two sites through this epoch, so lanes and logs may be
 *     trimmed through it. It is never past T.
 * @param disputed two tallies have disagreed. Nobody can tell which was right, so nothing is answered and T stands
 *     still until an operator has stepped in, even if one of the two goes away.
 * @param spoiled the dispute can never end, as {@link Spoilage} explains
 */
public record Progress(
        long version,
        long watermark,
        long archived,
        boolean disputed,
        Schedule schedule,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean spoiled) {
    public static final String KEY = "progress";

    public Progress(long version, long watermark, long archived, boolean disputed, Schedule schedule) {
        this(version, watermark, archived, disputed, schedule, false);
    }

    /** The one to publish after this. */
    public Progress next(long nextWatermark, long nextArchived, boolean isDisputed, Schedule nextSchedule) {
        return new Progress(version + 1, nextWatermark, nextArchived, isDisputed || spoiled, nextSchedule, spoiled);
    }

    /** What holds before anything was published. */
    public static Progress initial(ClusterRecord record) {
        return new Progress(Registry.ABSENT, record.firstEpoch(), record.firstEpoch(), false, Schedule.FIRST);
    }

    public static Progress of(Registry.Document document, ClusterRecord record) {
        return document.version() == Registry.ABSENT ? initial(record) : Json.read(document.bytes(), Progress.class);
    }

    /** What the registry must hold for the next one to be published. */
    public int registryVersion() {
        return Registry.versionAfter(version + 1);
    }
}
