package dev.tercet.planner;

import dev.tercet.model.Part;
import java.util.Map;

/**
 * What is known of the disks.
 *
 * @param partBytes what one replica takes
 * @param roomBytes by node: what all its replicas may take, the present ones included. A missing node has no limit.
 */
public record Sizes(Map<Part, Long> partBytes, Map<String, Long> roomBytes) {
    public static final Sizes UNKNOWN = new Sizes(Map.of(), Map.of());

    /** Added to every part, so that nearly empty ones are spread by their number. */
    private static final long OVERHEAD_BYTES = 1 << 20;

    long of(Part part) {
        return OVERHEAD_BYTES + partBytes.getOrDefault(part, 0L);
    }

    long roomOn(String node) {
        return roomBytes.getOrDefault(node, Long.MAX_VALUE);
    }
}
