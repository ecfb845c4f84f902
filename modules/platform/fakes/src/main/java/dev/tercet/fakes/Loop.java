package dev.tercet.fakes;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Virtual time: one queue of events, one random generator, and a hash of all that has happened. */
final class Loop {
    private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atMicros != other.atMicros
                    ? Long.compare(atMicros, other.atMicros)
                    : Long.compare(order, other.order);
        }
    }

    private static final long SOON_MICROS = 5_000;
    private static final int MAX_EVENTS_AT_ONE_INSTANT = 1_000_000;

    final long seed;
    final SplittableRandom random;
    private final PriorityQueue<Event> soon = new PriorityQueue<>();

    /** Mostly timeouts that will turn out not to be needed. In a queue of their own, they do not slow the near events. */
    private final PriorityQueue<Event> later = new PriorityQueue<>();

    private long nowMicros;
    private long order;
    private long trace;
    private int eventsAtThisInstant;
    private @Nullable AssertionError failure;

    /** The task that has the turn, or null between tasks. */
    @Nullable
    Task running;

    /** For the {@link Watchdog}: how many turns there have been, and the thread of the last. */
    long turns;

    Thread thread = Thread.currentThread();

    Loop(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
    }

    void giveTurnTo(Task task) {
        turns++;
        thread = Thread.currentThread();
        running = task;
    }

    long nowMicros() {
        return nowMicros;
    }

    void after(long delayMicros, Runnable action) {
        (delayMicros < SOON_MICROS ? soon : later)
                .add(new Event(nowMicros + Math.max(0, delayMicros), order++, action));
    }

    /** Runs the next event, or moves to the deadline and returns false if there is none before it. */
    boolean step(long deadlineMicros) {
        if (running != null) {
            throw new IllegalStateException("a task cannot run the world; it must wait through its scheduler");
        }
        PriorityQueue<Event> events =
                soon.isEmpty() || !later.isEmpty() && later.peek().compareTo(soon.peek()) < 0 ? later : soon;
        Event event = events.peek();
        if (event == null || event.atMicros > deadlineMicros) {
            nowMicros = Math.max(nowMicros, deadlineMicros);
            return false;
        }
        events.poll();
        eventsAtThisInstant = event.atMicros == nowMicros ? eventsAtThisInstant + 1 : 0;
        nowMicros = event.atMicros;
        note(event.atMicros * 31 + event.order);
        event.action.run();
        if (eventsAtThisInstant > MAX_EVENTS_AT_ONE_INSTANT) {
            fail("tasks wake each other for ever, and time stands still", null);
        }
        if (failure != null) {
            AssertionError thrown = failure;
            failure = null;
            throw thrown;
        }
        return true;
    }

    /** Ends the run once the present event is over. */
    void fail(String what, @Nullable Throwable cause) {
        if (failure == null) {
            failure = new AssertionError(what + " (at " + nowMicros / 1000 + " ms)", cause);
        }
    }

    void note(long value) {
        trace = (Long.rotateLeft(trace, 23) ^ value) * 0x9e3779b97f4a7c15L;
    }

    long trace() {
        return trace;
    }

    boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    /** Usually up to the given time, and now and then twenty times that. */
    long skewedMicros(long usualMicros) {
        return 1 + random.nextLong(oneIn(50) ? 20 * usualMicros : usualMicros);
    }
}
