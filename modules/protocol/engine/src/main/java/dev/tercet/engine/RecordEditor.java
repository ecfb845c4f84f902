package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.Generation;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Traffic;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Changes the {@link ClusterRecord} in the registry, by compare-and-set. */
final class RecordEditor {
    private final Scheduler scheduler;
    private final Registry registry;
    private final ClusterState state;

    RecordEditor(Platform platform, ClusterState state) {
        this.scheduler = platform.scheduler();
        this.registry = platform.registry();
        this.state = state;
    }

    /** Applies the edit to the latest record, and again if that has changed. An edit may return its argument. */
    ClusterRecord change(UnaryOperator<ClusterRecord> edit) {
        while (true) {
            ClusterRecord present =
                    Json.read(scheduler.await(registry.read(ClusterRecord.KEY)).bytes(), ClusterRecord.class);
            ClusterRecord next = edit.apply(present);
            if (next.version() == present.version()
                    || scheduler.await(registry.write(ClusterRecord.KEY, Json.write(next), present.version()))) {
                state.learn(next);
                return next;
            }
        }
    }

    /** For use in an edit: adds a generation that is planned for the traffic that the configuration expects. */
    ClusterRecord withGeneration(ClusterRecord record, List<Integer> retired) {
        return withGeneration(record, record.topology(), retired, Traffic.expected(record.topology()));
    }

    ClusterRecord withGeneration(ClusterRecord record, Topology topology, List<Integer> retired, Traffic traffic) {
        Generation generation = scheduler.offload(
                () -> Planner.generation(record.newest().id() + 1, topology, new TreeSet<>(retired), traffic));
        return record.with(topology, retired, generation);
    }
}
