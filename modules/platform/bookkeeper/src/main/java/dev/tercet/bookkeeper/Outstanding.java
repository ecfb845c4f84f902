package dev.tercet.bookkeeper;

import dev.tercet.model.TercetException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The requests on one connection that await a reply. Thread-safe. */
final class Outstanding {
    private final Map<CompletableFuture<?>, Long> sentNanos = new LinkedHashMap<>();
    private long repliedNanos = System.nanoTime();

    synchronized <T> CompletableFuture<T> add() {
        CompletableFuture<T> reply = new CompletableFuture<>();
        sentNanos.put(reply, System.nanoTime());
        reply.whenComplete((value, failure) -> remove(reply, failure == null));
        return reply;
    }

    private synchronized void remove(CompletableFuture<?> reply, boolean answered) {
        sentNanos.remove(reply);
        if (answered) {
            repliedNanos = System.nanoTime();
        }
    }

    synchronized long oldestMillis() {
        return sentNanos.isEmpty()
                ? 0
                : millisSince(sentNanos.values().iterator().next());
    }

    /** How long a request has been waiting without any reply arriving on the connection. */
    synchronized long silentMillis() {
        return Math.min(oldestMillis(), millisSince(repliedNanos));
    }

    void failAll(TercetException failure) {
        List<CompletableFuture<?>> replies;
        synchronized (this) {
            replies = List.copyOf(sentNanos.keySet());
        }
        replies.forEach(reply -> reply.completeExceptionally(failure));
    }

    private static long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
