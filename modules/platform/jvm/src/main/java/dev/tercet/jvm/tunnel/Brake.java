package dev.tercet.jvm.tunnel;

/**
 * Limits what a tunnel has in flight while its link has a standing queue. TCP fills a router's queue, and seals, gossip and
 * votes would wait in it for seconds. With the brake on, bulk data waits at its sender instead.
 *
 * <pre>
 * off to on   when every piece has been far too late for a while. A lost packet or a pause delays only some
 * on          the limit is what the link carried in a round trip and a short queue, as each arrival shows
 * on to off   when the link has had hardly any queue for some seconds
 * </pre>
 */
final class Brake {
    static final int PACKET_BYTES = 1_400;

    /** The queue that the limit aims at. Pings allow for as much. */
    private static final long QUEUE_MILLIS = 200;

    /** It goes on only beyond a second round trip and this, which is more than a {@link Sender} queues on a wide link. */
    private static final long FAR_TOO_LATE_MILLIS = 400;

    private static final long STANDING_MILLIS = 300;
    private static final long CALM_MILLIS = 5_000;

    /** A delay that outlasts so small a limit by so long is not of this node's making, and is taken for the way. */
    private static final int SCANT_BYTES = 4 * PACKET_BYTES;

    private static final long FOREIGN_MILLIS = 20_000;

    /** After this long without an arrival, one more piece may go, in case a stripe has swallowed the others. */
    private static final long SILENT_MILLIS = 2_000;

    /** Each tunnel gains this much in a round trip, so that their shares even out, also with those whose queue delays its acknowledgements. */
    private static final int GAIN_BYTES = PACKET_BYTES;

    /** What a node's tunnels to one site know together. A new one could not tell a queue from a long way. */
    static final class Link {
        private double shortestMillis = Double.POSITIVE_INFINITY;
        private long queuedUntilMillis = Long.MIN_VALUE;
    }

    private final Link link;
    private int leastBytes;
    private double limitBytes = Double.POSITIVE_INFINITY;
    private long lateSinceMillis = Long.MAX_VALUE;
    private long ampleMillis = Long.MIN_VALUE;
    private long queuedMillis;
    private long activeMillis;

    Brake(Link link, long nowMillis) {
        this.link = link;
        if (nowMillis < link.queuedUntilMillis) {
            limitBytes = SCANT_BYTES;
            queuedMillis = nowMillis;
        }
    }

    /** The limit is never lower than this, which gives the tunnel a larger share of a narrow link. */
    void setLeastBytes(int bytes) {
        leastBytes = bytes;
    }

    boolean isOn() {
        return limitBytes < Double.POSITIVE_INFINITY;
    }

    boolean hasRoom(long inFlightBytes, long nowMillis) {
        return inFlightBytes < limitBytes || nowMillis - activeMillis >= SILENT_MILLIS;
    }

    /** The most that the next piece may have. */
    int pieceBytes() {
        return (int) Math.clamp(limitBytes / 4, PACKET_BYTES, Frame.MAX_PAYLOAD_BYTES);
    }

    void sent(long nowMillis) {
        activeMillis = nowMillis;
    }

    /** @param aheadBytes what was in flight on all stripes once the piece was sent, itself included */
    void arrived(long aheadBytes, long tookMillis, long nowMillis) {
        activeMillis = nowMillis;
        link.shortestMillis = Math.min(link.shortestMillis, tookMillis);
        double aimMillis = link.shortestMillis + QUEUE_MILLIS;
        boolean isLate = tookMillis > (isOn() ? aimMillis : 2 * link.shortestMillis + FAR_TOO_LATE_MILLIS);
        lateSinceMillis = isLate ? Math.min(lateSinceMillis, nowMillis) : Long.MAX_VALUE;
        if (tookMillis > aimMillis - QUEUE_MILLIS / 2.0) {
            queuedMillis = nowMillis;
        }
        double carriedBytes = aheadBytes * Math.min(2, aimMillis / tookMillis) + GAIN_BYTES;
        if (isLate && nowMillis - lateSinceMillis >= STANDING_MILLIS) {
            limitBytes = Math.max(leastBytes, carriedBytes);
            link.queuedUntilMillis = nowMillis + CALM_MILLIS;
            acceptIfForeign(carriedBytes, tookMillis, nowMillis);
        } else if (nowMillis - queuedMillis >= CALM_MILLIS) {
            limitBytes = Double.POSITIVE_INFINITY;
        } else if (!isLate) {
            limitBytes = Math.max(limitBytes, carriedBytes);
        }
    }

    private void acceptIfForeign(double carriedBytes, long tookMillis, long nowMillis) {
        ampleMillis = carriedBytes > SCANT_BYTES ? nowMillis : Math.max(ampleMillis, lateSinceMillis);
        if (leastBytes < SCANT_BYTES && nowMillis - ampleMillis >= FOREIGN_MILLIS) {
            link.shortestMillis = tookMillis;
            ampleMillis = nowMillis;
        }
    }
}
