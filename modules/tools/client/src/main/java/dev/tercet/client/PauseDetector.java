package dev.tercet.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that a node is paused or has lost power: within a second if another node answers meanwhile, and else within 4 s.
 * A paused node's kernel still accepts connections and bytes, so one request cannot tell it from a slow upload. While a
 * reply is overdue, the node is therefore asked for {@code /livez} again and again, however many requests are waiting.
 * A machine that has restarted refuses the probes instead, or a router does, while the request's own connection stays
 * silent. That is found out within 1.5 s. Thread-safe.
 */
final class PauseDetector {
    private static final Duration PROBE_EVERY = Duration.ofMillis(350);

    /** A probe that has gone unanswered for this long is compared with one of other nodes. */
    private static final Duration SUSPECT_AFTER = Duration.ofMillis(500);

    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** A node that is stopping still replies for a second after it has closed its port. So many probes take longer. */
    private static final int GONE_AFTER_REFUSALS = 3;

    /**
     * @param answered is done only if the node replies
     * @param overdue is done only if the node has been silent for long enough to be suspected
     * @param refused is done only if no connection could be made
     * @param ended is done when the next probe is due
     */
    private record Probe(
            CompletableFuture<Void> answered,
            CompletableFuture<Void> overdue,
            CompletableFuture<Void> refused,
            CompletableFuture<Void> ended) {}

    private final Transport transport;
    private final URI livez;
    private @Nullable Probe latest;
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

    /**
     * Waits for the reply for as long as the node answers probes, and abandons the request otherwise.
     *
     * @param others where the request could go instead. If one of them answers, the silence is not this machine's doing.
     */
    <T> T await(CompletableFuture<T> reply, List<PauseDetector> others) throws IOException {
        try {
            // A node that was paused earlier may have woken since.
            if (!paused) {
                Transport.result(CompletableFuture.anyOf(reply, after(PROBE_EVERY)));
            }
            int refusals = 0;
            while (!reply.isDone()) {
                Probe probe = current();
                Transport.result(CompletableFuture.anyOf(reply, probe.ended, probe.overdue));
                if (!reply.isDone() && !probe.ended.isDone()) {
                    Stream<CompletableFuture<?>> elsewhere = others.stream().map(other -> other.current().answered);
                    Transport.result(CompletableFuture.anyOf(Stream.concat(Stream.of(reply, probe.ended), elsewhere)
                            .toArray(CompletableFuture[]::new)));
                }
                if (!reply.isDone() && (probe.ended.isDone() ? paused : markPaused(probe))) {
                    throw new HttpTimeoutException("it does not answer /livez either, and seems to be paused");
                }
                refusals = probe.refused.isDone() ? refusals + 1 : 0;
                if (!reply.isDone() && refusals == GONE_AFTER_REFUSALS) {
                    // Unlike a ConnectException, this leaves the request in doubt.
                    throw new HttpTimeoutException("it takes no more connections, and seems to have lost power");
                }
            }
            return Transport.result(reply);
        } finally {
            reply.cancel(true);
        }
    }

    void probe() {
        current();
    }

    /** Returns whether it is, which it is not if the probe has been answered after all. */
    private synchronized boolean markPaused(Probe outrun) {
        if (outrun.answered.isDone()) {
            return false;
        }
        paused = true;
        return true;
    }

    /** Only silence shows a pause: an error shows that the process is running or gone. */
    private synchronized Probe current() {
        if (latest == null || latest.ended.isDone()) {
            CompletableFuture<Void> answered = new CompletableFuture<>();
            CompletableFuture<Void> overdue = new CompletableFuture<>();
            CompletableFuture<Void> refused = new CompletableFuture<>();
            CompletableFuture<?> heard = transport
                    .sendAsync(HttpRequest.newBuilder(livez).timeout(PROBE_TIMEOUT), BodyHandlers.discarding())
                    .handle((_, failure) -> hear(answered, refused, failure));
            var _ = after(SUSPECT_AFTER).thenRun(() -> {
                if (!heard.isDone()) {
                    overdue.complete(null);
                }
            });
            latest = new Probe(answered, overdue, refused, CompletableFuture.allOf(heard, after(PROBE_EVERY)));
        }
        return latest;
    }

    private boolean hear(
            CompletableFuture<Void> answered, CompletableFuture<Void> refused, @Nullable Throwable failure) {
        if (failure == null) {
            answered.complete(null);
        } else if (failure.getCause() instanceof ConnectException) {
            refused.complete(null);
        }
        synchronized (this) {
            paused = failure != null && isTimeout(failure.getCause());
            return paused;
        }
    }

    private static boolean isTimeout(@Nullable Throwable failure) {
        return failure instanceof HttpTimeoutException || failure instanceof TimeoutException;
    }

    private static CompletableFuture<Void> after(Duration time) {
        return new CompletableFuture<Void>().completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS);
    }
}
