package dev.tercet.fakes;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a task that never waits, and so stops virtual time. Java cannot end one thread, so the whole JVM is ended.
 *
 * <p>It measures the processor time of a single turn, which does not grow while other programs have the machine.
 */
final class Watchdog {
    /** A sound turn ends at its next wait, and even offloaded work has one on either side. */
    static final Duration LONGEST_TURN = Duration.ofMinutes(3);

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

    static final Watchdog SHARED = started();

    /** A turn, and the processor time that its thread had used when the turn was first seen. */
    private record Sighting(long turn, Duration used) {}

    private final Function<Thread, Duration> processorTime;
    private final Map<Loop, Sighting> sightings = new WeakHashMap<>();

    Watchdog(Function<Thread, Duration> processorTime) {
        this.processorTime = processorTime;
    }

    private static Watchdog started() {
        Watchdog watchdog = new Watchdog(
                thread -> Duration.ofNanos(ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())));
        Thread.ofPlatform().daemon().name("watchdog").start(watchdog::run);
        return watchdog;
    }

    synchronized void watch(Loop loop) {
        sightings.put(loop, new Sighting(-1, Duration.ZERO));
    }

    /** Describes each task that has kept its turn for too long. */
    synchronized List<String> look() {
        return List.copyOf(sightings.keySet()).stream()
                .flatMap(loop -> lookAt(loop).stream())
                .toList();
    }

    private void run() {
        List<String> stuck = List.of();
        while (stuck.isEmpty()) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            stuck = look();
        }
        stuck.forEach(System.err::println);
        System.exit(1);
    }

    /** The loop's fields are read without a lock. They matter only once they have stood still for minutes. */
    private Optional<String> lookAt(Loop loop) {
        Task task = loop.running;
        if (task == null) {
            return Optional.empty();
        }
        Sighting now = new Sighting(loop.turns, processorTime.apply(loop.thread));
        Sighting first = sightings.merge(loop, now, (earlier, _) -> earlier.turn == now.turn ? earlier : now);
        if (now.used.minus(first.used).compareTo(LONGEST_TURN) < 0) {
            return Optional.empty();
        }
        String heading = "Seed %d is stuck at %d ms: task '%s' of %s has computed for %d s without waiting"
                .formatted(
                        loop.seed, loop.nowMicros() / 1000, task.name, task.scheduler.name, LONGEST_TURN.toSeconds());
        return Optional.of(Stream.of(loop.thread.getStackTrace())
                .map(frame -> "\n\tat " + frame)
                .collect(Collectors.joining("", heading, "")));
    }
}
