package dev.tercet.api;

import dev.tercet.model.Topology;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One of the changes that {@code tercet replan} makes. With nothing given, it is the one for the measured traffic.
 *
 * @param owners see {@link Operations#reassign}
 */
public record Replan(
        @Nullable Topology topology,
        boolean keepsTriples,
        boolean cancels,
        @Nullable Map<String, String> owners) {
    /**
     * @param differences in the configuration, in words
     * @param moves all that would be under way afterwards
     */
    public record Preview(List<String> differences, List<Status.Move> moves) {}
}
