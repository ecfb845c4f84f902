package dev.tercet.alerts;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.List;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for {@link SlowRings} after every so many ordinary scans. It saves no position: the nodes keep their clues until
 * a later scan says that it has passed them, so one that takes over begins with all that are left.
 */
final class SlowScans {
    private static final Logger LOG = LoggerFactory.getLogger(SlowScans.class);

    private final Platform platform;
    private final AlertTuning tuning;
    private final Graph graph;
    private final AlertStore store;
    private final Lifecycle lifecycle;
    private final SlowRings rings;
    private long scannedThrough;
    private long triedAt;

    SlowScans(Platform platform, Graph graph, AlertStore store, Lifecycle lifecycle) {
        this.platform = platform;
        this.tuning = platform.tuning().alerts();
        this.graph = graph;
        this.store = store;
        this.lifecycle = lifecycle;
        this.rings = new SlowRings(graph, tuning, platform.scheduler()::offload);
    }

    /** Quick rings come first. So it waits while their scans are late, and its failure holds none of them up. */
    void follow(long stamp) {
        triedAt = triedAt == 0 ? stamp : triedAt;
        if (stamp - triedAt < tuning.slowStepMillis || graph.isLongAgo(stamp)) {
            return;
        }
        triedAt = stamp;
        try {
            rings.scan(scannedThrough, stamp, store.index().lists()).stream()
                    .gather(Gatherers.windowFixed(tuning.ringsPerChange))
                    .forEach(some -> lifecycle.raise(some, stamp, SlowRings.QUIET_MILLIS));
            scannedThrough = stamp;
            if (rings.wasCutShort()) {
                platform.counters().increment(Counter.ALERT_SCANS_CUT_SHORT);
            }
        } catch (TercetException e) {
            LOG.debug("A scan for slow rings failed: {}", e.getMessage());
            platform.counters().increment(Counter.ALERT_SCAN_RETRIES);
        }
    }

    void forget(List<Erasure> erasures) {
        rings.forget(erasures);
    }
}
