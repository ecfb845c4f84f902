package dev.tercet.store;

import dev.tercet.graph.Layer;
import dev.tercet.platform.Scheduler;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The merging of a shard's frozen delta into a new layer. The {@link Rewriter} usually does it beside the epochs. But an
 * epoch that must freeze the shard for a rewrite finishes it first, so that packing never moves a rewrite.
 */
final class Packing implements AutoCloseable {
    /** How many logged changes the new layer stands for. */
    final long changes;

    private final Scheduler scheduler;
    private final Permits turn;
    private final Supplier<Layer> work;
    private @Nullable Layer layer;

    Packing(Scheduler scheduler, Supplier<Layer> work, long changes) {
        this.scheduler = scheduler;
        this.turn = new Permits(scheduler, 1);
        this.work = work;
        this.changes = changes;
    }

    /** The first caller does the work, and any other waits for it. It needs no lock. */
    Layer finish() {
        return turn.get(() -> {
            if (layer == null) {
                scheduler.offload(() -> {
                    layer = work.get();
                });
            }
            return Objects.requireNonNull(layer);
        });
    }

    /** Only if the shard has not taken the layer over. */
    @Override
    public void close() {
        if (layer != null) {
            layer.close();
        }
    }
}
