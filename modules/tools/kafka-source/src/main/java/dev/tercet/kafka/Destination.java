package dev.tercet.kafka;

import dev.tercet.model.Edges;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Where the source's records go. */
interface Destination {
    /**
     * @param stamp the highest that any of the records has
     * @param confirmed completes some seconds later, once the site has said that it still has them all
     */
    record Saved(long stamp, CompletableFuture<Void> confirmed) {
        static Saved nothing() {
            return all(List.of());
        }

        static Saved all(List<Saved> each) {
            return new Saved(
                    each.stream().mapToLong(Saved::stamp).max().orElse(0),
                    CompletableFuture.allOf(each.stream().map(Saved::confirmed).toArray(CompletableFuture<?>[]::new)));
        }
    }

    /**
     * Records of one slice whose calls were made in one minute.
     *
     * @param first how many of the slice's records come before it
     * @param calledAt {@link Ingest#ANY_TIME} if the messages do not say
     */
    record Batch(long first, Edges records, long calledAt) {}

    /** All the records of one slice, earliest first. There is at least one. */
    record Share(Slice slice, List<Batch> batches) {
        Edges records() {
            Edges all = new Edges(0);
            batches.forEach(batch -> all.addAll(batch.records()));
            return all;
        }
    }

    /**
     * Returns once the batch is acknowledged, and fails only if retrying cannot help.
     *
     * @param onRetry is told why, whenever an attempt is not acknowledged
     */
    Saved save(Slice slice, Batch batch, Consumer<String> onRetry);

    /**
     * The same, for the slices of one bundle.
     *
     * @param isWhole false if the bundle may have other slices, or may have been read differently
     */
    Saved saveBundle(List<Share> shares, boolean isWhole, Consumer<String> onRetry);

    /** When each of these numbers was last erased. Those that have not been since the given time may be left out. */
    Map<Long, Long> erasedAmong(Supplier<List<Long>> numbers, long sinceMillis);

    /** The cluster's time, in which erasures are dated and receipts expire. */
    long now();

    /** Has all that is saved confirmed without the usual wait. It returns at once. */
    void confirmNow();
}
