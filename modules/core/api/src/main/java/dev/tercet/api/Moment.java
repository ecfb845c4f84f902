package dev.tercet.api;

import org.jspecify.annotations.Nullable;

/**
 * Which watermark a question is asked at.
 *
 * @param local answer from what this site knows, without asking the quorum
 * @param minWatermark wait until T has reached this stamp; 0 for no wait
 * @param at a past stamp to answer at, or null for T
 */
public record Moment(
        boolean local, long minWatermark, @Nullable Long at, long timeoutMs) {
    public static final long DEFAULT_TIMEOUT_MS = 5_000;
    public static final Moment LATEST = atLeast(0);

    public static Moment atLeast(long stamp) {
        return new Moment(false, stamp, null, DEFAULT_TIMEOUT_MS);
    }

    public static Moment asOf(long stamp) {
        return new Moment(false, 0, stamp, DEFAULT_TIMEOUT_MS);
    }
}
