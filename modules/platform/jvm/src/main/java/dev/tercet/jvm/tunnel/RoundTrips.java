package dev.tercet.jvm.tunnel;

/** What the times between sending a frame and its acknowledgement say about the link. */
final class RoundTrips {
    /** Allows for jitter, and for an acknowledgement that waits for the receiver's next tick. */
    private static final long SLACK_MILLIS = 2 * Tunnel.TICK_MILLIS;

    /** The shortest round trip is forgotten at this rate, in case the link's route has become longer. */
    private static final double FORGETTING = 0.001;

    private double shortestMillis = Double.POSITIVE_INFINITY;
    private long lastArrivalMillis;
    private long lastPromptArrivalMillis;

    void add(long tookMillis, long nowMillis) {
        shortestMillis = Math.min(shortestMillis, tookMillis);
        lastArrivalMillis = nowMillis;
        if (tookMillis <= lateMillis()) {
            lastPromptArrivalMillis = nowMillis;
        }
    }

    void age(long elapsedMillis) {
        shortestMillis += elapsedMillis * FORGETTING;
    }

    double shortestMillis() {
        return shortestMillis;
    }

    /** A frame is late when it is unacknowledged for longer than this. Until the first has arrived, none is. */
    double lateMillis() {
        return shortestMillis * 9 / 8 + SLACK_MILLIS;
    }

    /** While frames keep arriving but none on time, the link has a queue, and a resend would only lengthen it. */
    boolean showCongestion() {
        return lastArrivalMillis - lastPromptArrivalMillis > 2 * lateMillis();
    }
}
