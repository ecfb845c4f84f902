package dev.tercet.kafka;

import dev.tercet.model.Edges;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Where the source's records go. */
interface Destination {
    /**
     * @param stamp the highest that any of the records has
     * @param confirmed completes some seconds later, once the site has said that it still has them all
     */
    record Saved(long stamp, CompletableFuture<Void> confirmed) {
        static Saved nothing() {
            return new Saved(0, CompletableFuture.completedFuture(null));
        }

        Saved and(Saved other) {
            return new Saved(Math.max(stamp, other.stamp), CompletableFuture.allOf(confirmed, other.confirmed));
        }
    }

    /**
     * Returns once the batch is acknowledged, and fails only if retrying cannot help.
     *
     * @param first how many of the slice's records come before the batch
     * @param onRetry is told why, whenever an attempt is not acknowledged
     */
    Saved save(Slice slice, long first, Edges batch, Consumer<String> onRetry);

    /** Has all that is saved confirmed without the usual wait. It returns at once. */
    void confirmNow();
}
