package dev.tercet.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Finds out within 4 s that a node is paused. Its kernel still accepts connections and bytes, so one request cannot
 * tell it from a slow upload. While a reply is overdue, the node is therefore asked for {@code /livez} once a second,
 * however many requests are waiting. Thread-safe.
 */
final class PauseDetector {
    private static final Duration PROBE_EVERY = Duration.ofSeconds(1);
    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final Transport transport;
    private final URI livez;
    private CompletableFuture<Void> round = CompletableFuture.completedFuture(null);
    private volatile boolean paused;

    PauseDetector(Transport transport, URI node) {
        this.transport = transport;
        this.livez = node.resolve("/livez");
    }

    /** Whether the last probe went unanswered. If so, the node is probed again, so that its return is noticed. */
    boolean isPaused() {
        boolean wasPaused = paused;
        if (wasPaused) {
            probe();
        }
        return wasPaused;
    }

    /** Waits for the reply for as long as the node answers probes, and abandons the request otherwise. */
    <T> T await(CompletableFuture<T> reply) throws IOException {
        try {
            // A node that was paused earlier may have woken since.
            for (CompletableFuture<Void> next = paused ? probe() : afterOneInterval(); ; next = probe()) {
                Transport.result(CompletableFuture.anyOf(reply, next));
                if (reply.isDone()) {
                    return Transport.result(reply);
                }
                if (paused) {
                    throw new HttpTimeoutException("it does not answer /livez either, and seems to be paused");
                }
            }
        } finally {
            reply.cancel(true);
        }
    }

    /** Done when the next probe is due. Only silence counts: an error shows that the process is running or gone. */
    synchronized CompletableFuture<Void> probe() {
        if (round.isDone()) {
            CompletableFuture<?> answered = transport
                    .sendAsync(HttpRequest.newBuilder(livez).timeout(PROBE_TIMEOUT), BodyHandlers.discarding())
                    .handle((_, failure) -> paused = failure != null && isTimeout(failure.getCause()));
            round = CompletableFuture.allOf(answered, afterOneInterval());
        }
        return round;
    }

    private static boolean isTimeout(@Nullable Throwable failure) {
        return failure instanceof HttpTimeoutException || failure instanceof TimeoutException;
    }

    private static CompletableFuture<Void> afterOneInterval() {
        return new CompletableFuture<Void>().completeOnTimeout(null, PROBE_EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }
}
