package dev.tercet.kafka;

import dev.tercet.model.Edges;
import java.util.function.Consumer;

/** Where the source's records go. */
interface Destination {
    /**
     * Returns once the batch is acknowledged, and fails only if retrying cannot help.
     *
     * @param first how many of the slice's records come before the batch
     * @param onRetry is told why, whenever an attempt is not acknowledged
     */
    void save(Slice slice, long first, Edges batch, Consumer<String> onRetry);
}
