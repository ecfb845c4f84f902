package dev.tercet.feed;

import dev.tercet.platform.tuning.FeedTuning;

/**
 * Adapts the size of a reader's steps so that each takes about the same time. T moves only at the end of a step, so on a
 * busy machine, steps of a fixed size would leave T standing still for seconds at a time.
 */
final class StepSize {
    private final FeedTuning tuning;
    private long limitBytes = Long.MAX_VALUE;
    private long stepBytes;
    private long beganMillis;

    StepSize(FeedTuning tuning) {
        this.tuning = tuning;
    }

    void began(long nowMillis, long bytes) {
        beganMillis = nowMillis;
        stepBytes = bytes;
    }

    /** To be called when the reader is ready for its next step. */
    long nextBytes(long nowMillis) {
        long tookMillis = nowMillis - beganMillis;
        if (stepBytes > 0 && (tookMillis > tuning.stepMillis || stepBytes >= limitBytes)) {
            limitBytes = Math.max(
                    tuning.minStepBytes, stepBytes * tuning.stepMillis / Math.max(tookMillis, tuning.stepMillis / 2));
        }
        stepBytes = 0;
        return limitBytes;
    }
}
