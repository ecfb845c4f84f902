package dev.tercet.engine;

import dev.tercet.api.Operations;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.util.function.UnaryOperator;

/** Changes the {@link ClusterRecord} in the registry, by compare-and-set. */
final class RecordEditor {
    /** For an order whose sender has not said what it had seen. */
    static final int ANY_VERSION = Operations.ANY_VERSION;

    private final Scheduler scheduler;
    private final Registry registry;
    private final ClusterState state;
    private final boolean isDryRun;

    RecordEditor(Platform platform, ClusterState state) {
        this(platform.scheduler(), platform.registry(), state, false);
    }

    private RecordEditor(Scheduler scheduler, Registry registry, ClusterState state, boolean isDryRun) {
        this.scheduler = scheduler;
        this.registry = registry;
        this.state = state;
        this.isDryRun = isDryRun;
    }

    /** An editor whose orders only return the record that they would write. */
    RecordEditor forDryRuns() {
        return new RecordEditor(scheduler, registry, state, true);
    }

    /**
     * Makes an operator's change. A request may have waited in a paused node, and must not undo what operators have done
     * since. So it fails with NOT_READY if they have changed anything after the version that its sender had seen.
     */
    ClusterRecord order(int seenVersion, UnaryOperator<ClusterRecord> edit) {
        if (isDryRun) {
            return edit.apply(read());
        }
        return change(present -> {
            if (present.lastOrder() > seenVersion) {
                state.learn(present);
                throw new TercetException(
                        ErrorCode.NOT_READY,
                        "an operator has changed the cluster since version " + seenVersion + "; look at it again");
            }
            ClusterRecord next = edit.apply(present);
            if (next.version() != present.version()) {
                return next.asAnOrder();
            }
            // Even an order that finds nothing to do must call off those that were sent before it.
            return seenVersion == ANY_VERSION
                    ? present
                    : present.with(present.layout()).asAnOrder();
        });
    }

    /** Applies the edit to the latest record, and again if that has changed. An edit may return its argument. */
    ClusterRecord change(UnaryOperator<ClusterRecord> edit) {
        while (true) {
            ClusterRecord present = read();
            ClusterRecord next = edit.apply(present);
            if (next.version() == present.version() || compareAndSet(present, next)) {
                state.learn(next);
                return next;
            }
        }
    }

    /** Returns false if the registry has a newer record, which is then learned, since its writer may have stopped before telling anybody. */
    boolean compareAndSet(ClusterRecord present, ClusterRecord next) {
        boolean written = scheduler.await(registry.write(ClusterRecord.KEY, Json.write(next), present.version()));
        state.learn(written ? next : read());
        return written;
    }

    void refresh() {
        state.learn(read());
    }

    private ClusterRecord read() {
        ClusterRecord record =
                Json.read(scheduler.await(registry.read(ClusterRecord.KEY)).bytes(), ClusterRecord.class);
        state.requireKnownFormat(record);
        return record;
    }
}
