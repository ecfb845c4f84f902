package dev.tercet.closing;

import dev.tercet.model.Part;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.ClosingTuning;
import dev.tercet.store.PartStore;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the shards of a hot replica that does not lead up to date. One that {@linkplain Standby stands by} has a {@link
 * Tracer} do that, and stops before each sample. Any other copies whole changes, and so does a tracer's for a moment
 * whenever that is stuck.
 */
final class ChangeFollower {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeFollower.class);

    private final Surroundings node;
    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Part part;
    private final Scope scope;
    private final PartStore store;
    private final Standby standby;
    private final SecondEntries letters;
    private long traceFromMillis = Long.MIN_VALUE;

    ChangeFollower(Surroundings node, Part part, Scope scope, PartStore store, Standby standby) {
        this.node = node;
        this.scheduler = node.platform().scheduler();
        this.tuning = node.platform().tuning().closing();
        this.part = part;
        this.scope = scope;
        this.store = store;
        this.standby = standby;
        this.letters = new SecondEntries(node, part, scope);
    }

    void run(BooleanSupplier goOn) {
        while (goOn.getAsBoolean()) {
            if (store.logged() >= last()) {
                scheduler.sleep(tuning.reconnectMillis);
            } else if (shouldTrace()) {
                trace(() -> goOn.getAsBoolean() && standby.standsBy());
            } else {
                store.follow(() -> goOn.getAsBoolean() && !shouldTrace(), this::last);
            }
        }
    }

    /** To be called several times a second. */
    void forgetOld() {
        letters.forgetOld(standby.standsBy() ? standby.slowest() : Long.MAX_VALUE);
    }

    private long last() {
        return standby.lastToCopy(store.logged());
    }

    private boolean shouldTrace() {
        return standby.standsBy()
                && node.state().record().format() >= Sketcher.FORMAT
                && scheduler.monotonicMillis() >= traceFromMillis;
    }

    private void trace(BooleanSupplier goOn) {
        try (Tracer tracer = new Tracer(node, part, scope, store, letters, goOn)) {
            tracer.run(standby.slowest(), this::last);
        } catch (Tracer.Stuck stuck) {
            if (goOn.getAsBoolean()) {
                LOG.debug("{} copies whole changes for a moment: {}", part, stuck.getMessage());
                node.platform().counters().increment(Counter.GRAPH_TRACE_FAILURES);
                traceFromMillis = scheduler.monotonicMillis() + tuning.untracedMillis;
            }
        }
    }
}
