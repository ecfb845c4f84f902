package dev.tercet.jvm.tunnel;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntToLongFunction;

/** A sender and a receiver in virtual time, with stripes that keep their order as TCP's connections do. */
final class SimulatedLink {
    static final long ONE_WAY_MILLIS = 100;

    private record Event(long atMillis, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::order));
    private final long[] lastArrivalMillis = new long[Frame.MAX_STRIPES];
    private final List<Long> sentMillis = new ArrayList<>();
    private long nowMillis;
    private long scheduled;
    private long linkFreeMillis;

    long resentBytes;
    long deliveredBytes;
    final Sender sender = new Sender(this::transmit, bytes -> resentBytes += bytes, new Brake.Link(), 0);
    final Receiver receiver = new Receiver(this::deliver);
    final List<Long> delaysMillis = new ArrayList<>();
    int stripes = 1;
    boolean programReads = true;
    long bytesPerMillis = Long.MAX_VALUE;

    /** How long a frame that is sent now on a stripe is held up, as by a lost packet. */
    IntToLongFunction stallMillis = _ -> 0;

    /** The least time between two full frames on one stripe, as its congestion window would impose. */
    long frameGapMillis;

    SimulatedLink() {
        sender.addStripe(0, 0);
    }

    /** Sends so many full frames at each tick. */
    void run(long millis, int framesPerTick) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
            while (!events.isEmpty() && events.peek().atMillis <= nowMillis) {
                events.poll().action.run();
            }
            if (nowMillis % Tunnel.TICK_MILLIS == 0) {
                tick(framesPerTick);
            }
        }
    }

    long queueMillis() {
        return Math.max(0, linkFreeMillis - nowMillis);
    }

    int sentFrames() {
        return sentMillis.size();
    }

    long worstOfLast(int frames) {
        return delaysMillis.reversed().stream().limit(frames).reduce(0L, Math::max);
    }

    private void tick(int frames) {
        for (int frame = 0; frame < frames; frame++) {
            ByteBuffer payload = ByteBuffer.allocate(Frame.MAX_PAYLOAD_BYTES).putInt(sentMillis.size());
            sentMillis.add(nowMillis);
            sender.send(payload.array(), nowMillis);
        }
        sender.tick(nowMillis);
        Frame.Ack ack = receiver.ack(1);
        at(nowMillis + ONE_WAY_MILLIS, () -> sender.acknowledge(ack, nowMillis));
        while (stripes < sender.stripesWanted()) {
            int index = stripes++;
            at(nowMillis + 4 * ONE_WAY_MILLIS, () -> sender.addStripe(index, nowMillis));
        }
    }

    private void transmit(int stripe, Frame.Data data) {
        linkFreeMillis = Math.max(linkFreeMillis, nowMillis) + data.payload().length / bytesPerMillis;
        lastArrivalMillis[stripe] = Math.max(
                lastArrivalMillis[stripe] + frameGapMillis,
                linkFreeMillis + ONE_WAY_MILLIS + stallMillis.applyAsLong(stripe));
        at(lastArrivalMillis[stripe], () -> receiver.receive(stripe, data));
    }

    private void deliver(byte[] payload) {
        // A brake cuts what is sent into smaller pieces.
        if (deliveredBytes % Frame.MAX_PAYLOAD_BYTES == 0) {
            int number = ByteBuffer.wrap(payload).getInt();
            if (number != delaysMillis.size()) {
                throw new AssertionError("piece " + number + " came in place of " + delaysMillis.size());
            }
            delaysMillis.add(nowMillis - sentMillis.get(number));
        }
        deliveredBytes += payload.length;
        if (programReads) {
            receiver.consumed();
        }
    }

    private void at(long millis, Runnable action) {
        events.add(new Event(millis, scheduled++, action));
    }
}
