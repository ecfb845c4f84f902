package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import dev.tercet.model.Edges;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Where the source's records and offsets go. Any thread may call it. */
interface Destination {
    /** Asks each node once. */
    Offsets offsetsIn(String topicId);

    /**
     * Returns the stamp once the batch is acknowledged. Fails with CONFLICT if an offset is elsewhere, with TOO_LARGE if
     * the batch must go in pieces, and otherwise only if retrying cannot help.
     *
     * @param latestStamp is asked before each attempt, and may fail
     * @param onRetry is told why, whenever an attempt is not acknowledged
     */
    long save(Offsets.Head head, Edges records, LongSupplier latestStamp, Consumer<String> onRetry);

    /** Returns once T has passed the stamp, or is frozen. */
    void awaitCounted(long stamp);

    /** Looks for erasures that were done at this stamp or later. Fails with FORBIDDEN or HISTORY_GONE if it cannot tell. */
    ErasedNumbers.Found erasedAmong(long[] numbers, long since);

    /** The cluster's time. */
    long now();
}
