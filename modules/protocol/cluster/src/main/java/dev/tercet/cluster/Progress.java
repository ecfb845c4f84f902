package dev.tercet.cluster;

import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.List;
import java.util.Map;

/**
 * How far the cluster has got. Every field only grows.
 *
 * @param version how many were published before it. Unlike the registry's own 32-bit version, it never overflows.
 * @param watermark T, as an epoch
 * @param generation the one that answers
 * @param archived every part has its first-seen log on disk through this epoch, so lanes may be trimmed through it
 * @param tallied by generation: every tally is on disk through this epoch, so credits may be dropped through it
 * @param disputed generations in which two tallies have disagreed. Nobody can tell which was right, so they never
 *     answer or move T again, even if one of the two goes away.
 */
public record Progress(
        long version,
        long watermark,
        int generation,
        long archived,
        Map<Integer, Long> tallied,
        List<Integer> disputed) {
    public static final String KEY = "progress";

    /** What holds before anything was published. */
    public static Progress initial(ClusterRecord record) {
        return new Progress(Registry.ABSENT, record.firstEpoch(), 0, record.firstEpoch(), Map.of(), List.of());
    }

    public static Progress of(Registry.Document document, ClusterRecord record) {
        return document.version() == Registry.ABSENT ? initial(record) : Json.read(document.bytes(), Progress.class);
    }

    /** What the registry must hold for the next one to be published. */
    public int registryVersion() {
        return Registry.versionAfter(version + 1);
    }

    public boolean isDisputed(int generationId) {
        return disputed.contains(generationId);
    }

    /** Zero until the generation's tallies have reported. */
    public long talliedThrough(int generationId) {
        return tallied.getOrDefault(generationId, 0L);
    }
}
