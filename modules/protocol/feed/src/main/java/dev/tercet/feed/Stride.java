package dev.tercet.feed;

/**
 * Sizes a reader's steps so that each takes it about half a second. T moves only at the end of a step, so with steps of
 * a fixed size, a busy machine would make it leap, and grow seconds older between the leaps.
 */
final class Stride {
    private static final long WANTED_MILLIS = 500;
    private static final long MIN_BYTES = 64 << 10;

    private long limitBytes = Long.MAX_VALUE;
    private long stepBytes;
    private long beganMillis;

    void began(long nowMillis, long bytes) {
        beganMillis = nowMillis;
        stepBytes = bytes;
    }

    /** To be called when the reader is ready for its next step. */
    long nextBytes(long nowMillis) {
        long tookMillis = nowMillis - beganMillis;
        if (stepBytes > 0 && (tookMillis > WANTED_MILLIS || stepBytes >= limitBytes)) {
            limitBytes = Math.max(MIN_BYTES, stepBytes * WANTED_MILLIS / Math.max(tookMillis, WANTED_MILLIS / 2));
        }
        stepBytes = 0;
        return limitBytes;
    }
}
