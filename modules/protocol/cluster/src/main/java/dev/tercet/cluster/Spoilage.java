package dev.tercet.cluster;

import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;

/**
 * Records for good that an epoch was computed twice, with different results. The first result has been passed on by then,
 * and the second is dropped. So all replicas may match and yet be wrong, and no comparison can end that dispute.
 */
public final class Spoilage {
    public static final String WHAT =
            "an epoch was computed twice with different results, and the wrong one may be on every replica";
    public static final String REMEDY = "replace the faulty machine, and restore a backup";

    private final Platform platform;
    private final ClusterState state;
    private boolean isFound;

    public Spoilage(Platform platform, ClusterState state) {
        this.platform = platform;
        this.state = state;
    }

    /** Does not wait. The node keeps trying, whatever becomes of the replica that has found it. */
    public void record() {
        if (!isFound) {
            isFound = true;
            platform.scope().spawn("record spoilage", this::keepTrying);
        }
    }

    private void keepTrying() {
        Scheduler scheduler = platform.scheduler();
        Registry registry = platform.registry();
        while (!state.progress().spoiled()) {
            try {
                Progress present = Progress.of(scheduler.await(registry.read(Progress.KEY)), state.record());
                Progress next = new Progress(
                        present.version() + 1, present.watermark(), present.archived(), true, present.schedule(), true);
                if (present.spoiled()) {
                    state.learn(present);
                } else if (scheduler.await(registry.write(Progress.KEY, Json.write(next), present.registryVersion()))) {
                    state.learn(next);
                }
            } catch (TercetException noQuorum) {
                scheduler.sleep(platform.tuning().deadlines().pollMillis);
            }
        }
    }
}
