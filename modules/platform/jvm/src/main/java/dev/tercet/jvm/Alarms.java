package dev.tercet.jvm;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Ends timed waits. The JDK's own timer is woken twice by every timed wait of a virtual thread, and most of ours end early.
 *
 * <p>An idle node's tasks poll some hundred times a second, and waking two threads costs more than a poll does. So alarms
 * ring together, on ticks (journal/fixed-cost.md).
 */
final class Alarms implements AutoCloseable {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A longer delay is a stall, and counts only as this much. */
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The mean delay is mostly that of so many of the last wake-ups. */
    private static final int REMEMBERED = 64;

    private volatile long delayNanos;
    private long rangNanos = System.nanoTime();

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("alarms").factory());

    Alarms() {
        timer.setRemoveOnCancelPolicy(true);
        // After closing, every task has been woken, and needs no alarm.
        timer.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    }

    Future<?> set(Runnable alarm, long millis, boolean isExact) {
        long nanos = TimeUnit.MILLISECONDS.toNanos(millis);
        long nowNanos = System.nanoTime();
        long waitNanos = isExact ? nanos : untilTick(nowNanos, nanos);
        return timer.schedule(() -> ring(alarm, nowNanos + waitNanos), waitNanos, TimeUnit.NANOSECONDS);
    }

    /** How late this thread has lately woken, on average. */
    long delayNanos() {
        return delayNanos;
    }

    private void ring(Runnable alarm, long dueNanos) {
        // An alarm that was due when the last one rang needed no wake-up of its own.
        if (dueNanos - rangNanos > 0) {
            rangNanos = System.nanoTime();
            noteDelay(rangNanos - dueNanos);
        }
        alarm.run();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the timer's thread writes it.
    void noteDelay(long nanos) {
        delayNanos += (Math.min(nanos, MAX_DELAY_NANOS) - delayNanos) / REMEMBERED;
    }

    /** Lengthens a wait so that it ends on a tick, unless it is shorter than two, or too long to end at all. */
    static long untilTick(long nowNanos, long nanos) {
        boolean isKept = nanos < 2 * TICK_NANOS || nanos > Long.MAX_VALUE / 2;
        return isKept ? nanos : nanos + Math.floorMod(-(nowNanos + nanos), TICK_NANOS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
