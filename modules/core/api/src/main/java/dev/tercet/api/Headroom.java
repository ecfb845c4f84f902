package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * How much more the cluster can take, by what one node has seen of it.
 *
 * @param recordsPerS acknowledged in the last half minute, at all sites
 * @param capacity null while few records come, T stands still, or batches are refused for another reason than their rate
 * @param disk the first to fill at its recent pace; null if none is filling, or the node has not watched for long enough
 * @param memory the same for what a node must keep in memory
 */
public record Headroom(
        long recordsPerS,
        @Nullable Capacity capacity,
        @Nullable Supply disk,
        @Nullable Supply memory) {
    public static final Headroom UNKNOWN = new Headroom(0, null, null, null);

    public enum Resource {
        @JsonProperty("processors")
        PROCESSORS,
        /** The time that a team takes for an epoch. Its slowest member sets that, also by waiting for its disk. */
        @JsonProperty("counting")
        COUNTING,
        @JsonProperty("link")
        LINK
    }

    /**
     * @param recordsPerS of the present kind, that the cluster could take
     * @param isAtLeast whether it is only a lower bound, so that the cluster may take far more
     * @param at the node, or the two sites of the link
     */
    public record Capacity(
            long recordsPerS,
            int usedPercent,
            @JsonProperty("at_least") boolean isAtLeast,
            Resource limitedBy,
            String at) {}

    public record Supply(String node, long secondsLeft) {}
}
