package dev.tercet.jvm.tunnel;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of one direction of a tunnel. It has no thread, socket or clock of its own.
 *
 * <p>TCP still does the congestion control, and delivers every frame in the end. This class only makes that happen sooner:
 *
 * <ol>
 *   <li>Each piece goes on the stripe with the least in flight. No stripe is given more than it has lately carried in
 *       about two round trips, so a backlog waits here, where new stripes can still share it.
 *   <li>A piece that is late is sent again on a stripe that is not, so a lost packet costs about one round trip however
 *       long TCP takes to recover.
 *   <li>While pieces are late, it asks for enough stripes that each carries no more than a fresh connection may send at
 *       once. While none are late, it keeps its one stripe.
 * </ol>
 *
 * <p>On a link that is simply too narrow, everything is late and neither remedy helps. So resends are rationed, and
 * stripes are added quickly only while some full frames still arrive on time ({@link StripeCount}). The
 * {@link Brake} then limits what all stripes together have in flight.
 */
final class Sender {
    interface Wire {
        void write(int stripe, Frame.Data data);
    }

    /** About TCP's initial window of ten packets, which is also what CUBIC averages at 1% loss. */
    private static final int STRIPE_BYTES = 16 << 10;

    private static final int MIN_WINDOW_BYTES = 3 * Frame.MAX_PAYLOAD_BYTES;

    /** The queue that a stripe may have beyond one round trip. A shorter one would let a busy processor throttle it. */
    private static final long QUEUE_MILLIS = 200;

    private static final int SENT_BYTES_PER_RESENT_BYTE = 4;
    private static final int MAX_RESEND_BUDGET_BYTES = 1 << 20;

    private static final class Piece {
        final Frame.Data data;
        final long firstSentMillis;
        long lastSentMillis;
        boolean arrived;

        Piece(Frame.Data data, long firstSentMillis) {
            this.firstSentMillis = firstSentMillis;
            this.data = data;
        }

        int bytes() {
            return data.payload().length;
        }
    }

    /**
     * @param aheadBytes what was in flight on its stripe once it was sent, itself included
     * @param allAheadBytes the same for all stripes
     */
    private record Copy(Piece piece, long sentMillis, int aheadBytes, int allAheadBytes) {}

    private static final class Stripe {
        final int index;
        final Deque<Copy> inFlight = new ArrayDeque<>();
        int inFlightBytes;
        long windowBytes = MIN_WINDOW_BYTES;
        int acknowledged;

        Stripe(int index) {
            this.index = index;
        }
    }

    final Brake brake;

    private final Wire wire;
    private final IntConsumer onResend;
    private final Map<Integer, Stripe> stripes = new TreeMap<>();
    private final Deque<byte[]> waiting = new ArrayDeque<>();
    private final Deque<Piece> unacknowledged = new ArrayDeque<>();
    private final RoundTrips roundTrips = new RoundTrips();
    private final StripeCount count;
    private int inFlightBytes;
    private long nextNumber;
    private long consumed;
    private long tickedMillis;
    private long resendBudgetBytes = MAX_RESEND_BUDGET_BYTES;

    /** @param onResend is told the size of each piece that is sent again */
    Sender(Wire wire, IntConsumer onResend, Brake.Link link, long nowMillis) {
        this.brake = new Brake(link, nowMillis);
        this.onResend = onResend;
        this.wire = wire;
        this.tickedMillis = nowMillis;
        this.count = new StripeCount(nowMillis);
    }

    void addStripe(int index, long nowMillis) {
        stripes.put(index, new Stripe(index));
        sendWaiting(nowMillis);
    }

    void send(byte[] payload, long nowMillis) {
        waiting.add(payload);
        sendWaiting(nowMillis);
    }

    /** Whether pieces are waiting for room, in which case the caller should offer no more. */
    boolean isFull() {
        return !waiting.isEmpty();
    }

    /** Whether everything has arrived, so that a {@link #tick} has nothing to do. */
    boolean isIdle() {
        return unacknowledged.isEmpty() && waiting.isEmpty();
    }

    int stripesWanted() {
        return count.wanted();
    }

    /** Acknowledgements may come in any order. */
    void acknowledge(Frame.Ack ack, long nowMillis) {
        for (Stripe stripe : stripes.values()) {
            while (stripe.index < ack.received().length
                    && ack.received()[stripe.index] - stripe.acknowledged > 0
                    && !stripe.inFlight.isEmpty()) {
                arrived(stripe, nowMillis);
            }
        }
        while (!unacknowledged.isEmpty() && unacknowledged.getFirst().arrived) {
            unacknowledged.removeFirst();
        }
        consumed = Math.clamp(ack.consumed(), consumed, nextNumber);
        resendLate(nowMillis);
        sendWaiting(nowMillis);
    }

    void tick(long nowMillis) {
        roundTrips.age(nowMillis - tickedMillis);
        // A byte for each millisecond, so that a stream that is stuck behind a dead stripe still earns a resend.
        earn(nowMillis - tickedMillis);
        tickedMillis = nowMillis;
        if (resendLate(nowMillis)) {
            grow(nowMillis);
        }
        if (brake.isOn()) {
            sendWaiting(nowMillis);
        }
    }

    /** Returns whether any piece was late. */
    private boolean resendLate(long nowMillis) {
        boolean anyLate = false;
        for (Piece piece : unacknowledged) {
            if (!piece.arrived && isLate(piece.lastSentMillis, nowMillis)) {
                anyLate = true;
                Stripe stripe = leastLoaded(nowMillis);
                if (stripe == null
                        || isStalled(stripe, nowMillis)
                        || roundTrips.showCongestion()
                        || brake.isOn()
                        || piece.bytes() > resendBudgetBytes) {
                    break;
                }
                // Half of the budget is reserved for the pieces that have held the stream up longest.
                if (resendBudgetBytes > MAX_RESEND_BUDGET_BYTES / 2
                        || nowMillis - piece.firstSentMillis > 2 * roundTrips.lateMillis()) {
                    resendBudgetBytes -= piece.bytes();
                    onResend.accept(piece.bytes());
                    write(stripe, piece, nowMillis);
                }
            }
        }
        return anyLate;
    }

    private void sendWaiting(long nowMillis) {
        while (!waiting.isEmpty() && nextNumber < consumed + Frame.WINDOW_FRAMES) {
            Stripe stripe = leastLoaded(nowMillis);
            if (stripe == null || !brake.hasRoom(inFlightBytes, nowMillis)) {
                return;
            }
            Piece piece = new Piece(new Frame.Data(nextNumber++, takeWaiting(brake.pieceBytes())), nowMillis);
            unacknowledged.add(piece);
            earn(Math.ceilDiv(piece.bytes(), SENT_BYTES_PER_RESENT_BYTE));
            write(stripe, piece, nowMillis);
        }
    }

    private byte[] takeWaiting(int mostBytes) {
        byte[] payload = waiting.removeFirst();
        if (payload.length <= mostBytes) {
            return payload;
        }
        waiting.addFirst(Arrays.copyOfRange(payload, mostBytes, payload.length));
        return Arrays.copyOf(payload, mostBytes);
    }

    private void write(Stripe stripe, Piece piece, long nowMillis) {
        brake.sent(nowMillis);
        inFlightBytes += piece.bytes();
        piece.lastSentMillis = nowMillis;
        stripe.inFlightBytes += piece.bytes();
        stripe.inFlight.add(new Copy(piece, nowMillis, stripe.inFlightBytes, inFlightBytes));
        wire.write(stripe.index, piece.data);
    }

    private void arrived(Stripe stripe, long nowMillis) {
        Copy copy = stripe.inFlight.removeFirst();
        stripe.acknowledged++;
        stripe.inFlightBytes -= copy.piece.bytes();
        inFlightBytes -= copy.piece.bytes();
        copy.piece.arrived = true;
        long tookMillis = Math.max(1, nowMillis - copy.sentMillis);
        roundTrips.add(tookMillis, nowMillis);
        brake.arrived(copy.allAheadBytes, tookMillis, nowMillis);
        double allowedMillis = 2 * roundTrips.shortestMillis() + QUEUE_MILLIS;
        long carriedBytes = (long) (copy.aheadBytes * allowedMillis / tookMillis);
        stripe.windowBytes = Math.max(carriedBytes, tookMillis > allowedMillis ? MIN_WINDOW_BYTES : stripe.windowBytes);
        if (copy.piece.bytes() == Frame.MAX_PAYLOAD_BYTES && !isLate(copy.sentMillis, nowMillis)) {
            count.fullFrameWasOnTime(copy.sentMillis);
        }
    }

    private void grow(long nowMillis) {
        // One stripe beyond those that the load needs is there for resends.
        int enough = isFull() ? Frame.MAX_STRIPES : 2 + inFlightBytes / STRIPE_BYTES;
        count.growToward(enough, stripes.size(), nowMillis);
    }

    /** Null if no stripe has room. */
    private @Nullable Stripe leastLoaded(long nowMillis) {
        Stripe best = null;
        for (Stripe stripe : stripes.values()) {
            if (stripe.inFlightBytes < stripe.windowBytes
                    && (best == null || load(stripe, nowMillis) < load(best, nowMillis))) {
                best = stripe;
            }
        }
        return best;
    }

    private int load(Stripe stripe, long nowMillis) {
        return stripe.inFlightBytes + (isStalled(stripe, nowMillis) ? 2 * STRIPE_BYTES : 0);
    }

    /** It is probably recovering from a loss, and would hold up whatever is written behind it. */
    private boolean isStalled(Stripe stripe, long nowMillis) {
        return !stripe.inFlight.isEmpty() && isLate(stripe.inFlight.getFirst().sentMillis, nowMillis);
    }

    private boolean isLate(long sentMillis, long nowMillis) {
        return nowMillis - sentMillis > roundTrips.lateMillis();
    }

    private void earn(long bytes) {
        resendBudgetBytes = Math.min(resendBudgetBytes + bytes, MAX_RESEND_BUDGET_BYTES);
    }
}
