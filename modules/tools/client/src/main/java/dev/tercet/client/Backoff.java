package dev.tercet.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;

/** Exponential backoff with jitter between the attempts of one request, up to a deadline. */
final class Backoff {
    private static final long FIRST_MS = 50;
    private static final long LONGEST_MS = 1_000;

    private final long startNanos = System.nanoTime();
    private final Duration timeout;
    private final Set<NodeClient> tried = new HashSet<>();
    private long nextMs = FIRST_MS;

    Backoff(Duration timeout) {
        this.timeout = timeout;
    }

    Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    boolean hasTimeFor(Duration pause) {
        return pause.plus(elapsed()).compareTo(timeout) < 0;
    }

    /** Waits at least {@code least}. Returns false, at once, if that would pass the deadline. */
    boolean pause(Duration least) {
        // Jitter keeps the producers that were refused together from coming back together.
        Duration pause = least.plusMillis(ThreadLocalRandom.current().nextLong(nextMs / 2, nextMs));
        nextMs = Math.min(2 * nextMs, LONGEST_MS);
        if (!hasTimeFor(pause)) {
            return false;
        }
        try {
            Thread.sleep(pause);
            return true;
        } catch (InterruptedException e) {
            throw interrupted();
        }
    }

    /** The same, but however late it is, there is time for a node that has not been tried. */
    boolean pauseAfter(NodeClient failed, Rotation nodes, Duration least) {
        tried.add(failed);
        if (pause(least)) {
            return true;
        }
        Optional<NodeClient> untried = nodes.fromCurrent().stream()
                .filter(node -> !tried.contains(node))
                .findFirst();
        untried.ifPresent(nodes::moveTo);
        return untried.isPresent();
    }

    static CancellationException interrupted() {
        Thread.currentThread().interrupt();
        return new CancellationException("interrupted");
    }
}
