package dev.tercet.cluster;

import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records for good that an epoch was computed twice, with different results. The first result has been passed on by then,
 * and the second is dropped. So all replicas may match and yet be wrong, and no comparison can end that dispute.
 *
 * <p>The finding goes to this node's disk too, since the node may die while the registry is out of reach.
 */
public final class Spoilage {
    public static final String WHAT =
            "an epoch was computed twice with different results, and the wrong one may be on every replica";
    public static final String REMEDY = "replace the faulty machine, and restore a backup";

    /** Only its presence matters. It lies apart from the replicas, which an operator may empty. */
    private static final String FILE = "two-results";

    private static final Logger LOG = LoggerFactory.getLogger(Spoilage.class);

    private final Platform platform;
    private final ClusterState state;
    private boolean isFound;

    public Spoilage(Platform platform, ClusterState state) {
        this.platform = platform;
        this.state = state;
        platform.scope().spawn("recall spoilage", this::recall);
    }

    /** Does not wait. The node keeps trying, whatever becomes of the replica that has found it. */
    public void record() {
        if (!isFound) {
            isFound = true;
            platform.scope().spawn("save spoilage", this::save);
            platform.scope().spawn("record spoilage", this::keepTrying);
        }
    }

    private void recall() {
        if (platform.scheduler().offload(() -> platform.disk().list("")).contains(FILE)) {
            LOG.error("Before this node's last start, {}", WHAT);
            record();
        }
    }

    private void save() {
        while (!state.progress().spoiled()) {
            try {
                platform.scheduler().offload(() -> {
                    try (Disk.File file = platform.disk().open(FILE)) {
                        byte[] text = (WHAT + "\n").getBytes(StandardCharsets.UTF_8);
                        file.append(text, 0, text.length);
                        file.sync();
                    }
                });
                return;
            } catch (TercetException diskFull) {
                platform.scheduler().sleep(platform.tuning().deadlines().pollMillis);
            }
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
