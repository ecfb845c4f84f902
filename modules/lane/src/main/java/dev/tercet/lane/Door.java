package dev.tercet.lane;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Scheduler;
import dev.tercet.runtime.Signal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Holds batches back, before they are stamped, while the log already has as much in flight as it can confirm promptly.
 * A stamped batch holds T back until it is saved, however slow the link; one that waits here can still be refused.
 *
 * <p>The window is kept this short for the sake of narrow links. If a queue builds up there, logs and feeds take the
 * link for dead, and send everything again by another that is no wider.
 */
final class Door {
    private static final long MIN_WINDOW_BYTES = 16 << 10;
    private static final long MAX_WINDOW_BYTES = 64 << 20;
    private static final long MAX_WAITING_BYTES = 96 << 20;
    private static final int MAX_WAITING = 4_096;
    private static final long PROMPT_MILLIS = 700;
    private static final long STALLED_MILLIS = 1_000;

    private final Scheduler scheduler;
    private final LongSupplier inFlightBytes;
    private final LongSupplier delayMillis;
    private final Deque<Signal> queue = new ArrayDeque<>();
    private long windowBytes = MIN_WINDOW_BYTES;
    private long waitingBytes;
    private boolean shut;

    /** @param delayMillis how long the oldest record in flight has waited */
    Door(Scheduler scheduler, LongSupplier inFlightBytes, LongSupplier delayMillis) {
        this.delayMillis = delayMillis;
        this.scheduler = scheduler;
        this.inFlightBytes = inFlightBytes;
    }

    /**
     * Returns, first come first served, when there is room or the door is shut. The caller must not wait again before
     * it appends.
     */
    void pass(int bytes, Deadline deadline) {
        if (queue.size() >= MAX_WAITING || waitingBytes + bytes > MAX_WAITING_BYTES) {
            throw full();
        }
        Signal turn = new Signal(scheduler);
        queue.add(turn);
        waitingBytes += bytes;
        try {
            if (!turn.await(() -> shut || (queue.getFirst() == turn && hasRoom()), deadline.remainingMillis())) {
                throw full();
            }
        } finally {
            waitingBytes -= bytes;
            queue.remove(turn);
            wakeFirst();
        }
    }

    /** @param bytes all that was in flight once the record was appended, and so was confirmed while it waited */
    void confirmed(long bytes, long waitedMillis) {
        long promptBytes =
                Math.clamp(bytes * PROMPT_MILLIS / Math.max(1, waitedMillis), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        windowBytes = waitedMillis > PROMPT_MILLIS ? promptBytes : Math.max(windowBytes, promptBytes);
        wakeFirst();
    }

    void shut() {
        shut = true;
        wakeFirst();
    }

    private boolean hasRoom() {
        return delayMillis.getAsLong() < STALLED_MILLIS && inFlightBytes.getAsLong() < windowBytes;
    }

    private void wakeFirst() {
        if (!queue.isEmpty()) {
            queue.getFirst().fire();
        }
    }

    private static TercetException full() {
        return new TercetException(ErrorCode.BUFFERS_FULL, "batches arrive faster than a second site takes them");
    }
}
