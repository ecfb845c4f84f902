package dev.tercet.local;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One direction of one link: a transmitter of limited rate, which its flows take turns at, followed by a fixed delay.
 * Only the link's event loop touches it, except to read the counter.
 */
final class Direction {
    private static final int SMALLEST_TURN_BYTES = 1_500;
    private static final int LARGEST_TURN_BYTES = 128 << 10;
    private static final long TURN_NANOS = 1_000_000;
    /**
     * Timers fire late on a busy machine. The transmitter makes up for this much, so that it still reaches its rate.
     */
    private static final long CATCH_UP_NANOS = 10_000_000;

    private record Travelling(long dueNanos, Flow flow, Flow.Packet packet) {}

    private final EventLoop loop;
    private final long delayNanos;
    private final Set<Flow> flows = new HashSet<>();
    private final LinkedHashSet<Flow> turns = new LinkedHashSet<>();
    private final Deque<Travelling> travelling = new ArrayDeque<>();
    private double bytesPerNano;
    private Set<String> parted = Set.of();
    private long freeAtNanos = System.nanoTime();
    private @Nullable Future<?> alarm;
    private long alarmNanos;
    private final AtomicLong bytes = new AtomicLong();

    Direction(EventLoop loop, double delayMs) {
        this.loop = loop;
        this.delayNanos = (long) (delayMs * 1e6);
    }

    EventLoop loop() {
        return loop;
    }

    long bytes() {
        return bytes.get();
    }

    /** At a rate of 0 nothing passes, not even a close. What waits goes on after the heal, as TCP would resend it. */
    void set(double mbitS, Set<String> parted) {
        this.bytesPerNano = mbitS / 8_000;
        this.parted = parted;
        flows.forEach(this::offer);
    }

    boolean carries(String from, String to) {
        return bytesPerNano > 0 && !parted.contains(Faults.direction(from, to));
    }

    void forget(Flow flow) {
        flows.remove(flow);
    }

    /** Called whenever the flow may have become able to send. */
    void offer(Flow flow) {
        if (flow.isWaiting()) {
            flows.add(flow);
        }
        if (flow.canSend() && turns.add(flow)) {
            wakeBy(freeAtNanos - TURN_NANOS);
        }
    }

    private void wakeBy(long nanos) {
        if (alarm == null || nanos - alarmNanos < 0) {
            if (alarm != null) {
                alarm.cancel(false);
            }
            alarmNanos = nanos;
            alarm = loop.schedule(this::run, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void run() {
        alarm = null;
        long now = System.nanoTime();
        transmit(now);
        deliver(now);
        if (!turns.isEmpty()) {
            wakeBy(freeAtNanos - TURN_NANOS);
        }
        if (!travelling.isEmpty()) {
            wakeBy(travelling.getFirst().dueNanos);
        }
    }

    private void transmit(long now) {
        int turnBytes = Math.clamp((long) (bytesPerNano * TURN_NANOS), SMALLEST_TURN_BYTES, LARGEST_TURN_BYTES);
        freeAtNanos = Math.max(freeAtNanos, now - CATCH_UP_NANOS);
        while (!turns.isEmpty() && freeAtNanos - now <= TURN_NANOS) {
            Flow flow = turns.removeFirst();
            for (int left = turnBytes; left > 0 && flow.canSend(); ) {
                Flow.Packet packet = flow.take(left);
                left -= packet.bytes();
                bytes.addAndGet(packet.bytes());
                freeAtNanos += (long) (packet.bytes() / bytesPerNano);
                travelling.add(new Travelling(Math.max(freeAtNanos, now) + delayNanos, flow, packet));
            }
            if (flow.canSend()) {
                turns.add(flow);
            }
        }
    }

    private void deliver(long now) {
        Set<Flow> written = new LinkedHashSet<>();
        while (!travelling.isEmpty() && travelling.getFirst().dueNanos - now <= 0) {
            Travelling arrived = travelling.removeFirst();
            arrived.flow.arrive(arrived.packet);
            written.add(arrived.flow);
        }
        written.forEach(Flow::flush);
    }
}
