package dev.tercet.platform;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.concurrent.CompletableFuture;

/**
 * Whoever waits for a task's result: an HTTP client, or a task on another node. Nothing is cut short when it goes, since
 * a change must be finished anyway. Reads look between their steps, and end. Thread-safe.
 */
public final class Caller {
    private final CompletableFuture<Void> gone = new CompletableFuture<>();

    /** Ends the wait for a {@link Network#call}, unless it is over. Its handler's caller has then gone. */
    public static void abandon(CompletableFuture<?> call) {
        if (!call.isDone()) {
            call.completeExceptionally(departure());
        }
    }

    public void leave() {
        gone.complete(null);
    }

    public boolean hasGone() {
        return gone.isDone();
    }

    /** Fails with NO_REPLY if it has gone. */
    public void require() {
        if (hasGone()) {
            throw departure();
        }
    }

    /** Returns the call, which is abandoned when this caller goes. */
    public <R> CompletableFuture<R> passOn(CompletableFuture<R> call) {
        gone.thenRun(() -> abandon(call));
        return call;
    }

    private static TercetException departure() {
        return new TercetException(ErrorCode.NO_REPLY, "the caller has gone");
    }
}
