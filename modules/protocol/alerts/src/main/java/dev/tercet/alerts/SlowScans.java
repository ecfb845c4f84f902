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
 * Looks for {@link SlowRings} between the ordinary scans. It saves no position: the nodes keep their clues until
 * a later scan says that it has passed them, so one that takes over begins with all that are left.
 */
final class SlowScans {
    private static final Logger LOG = LoggerFactory.getLogger(SlowScans.class);

    private final Platform platform;
    private final AlertTuning tuning;
    private final AlertStore store;
    private final Lifecycle lifecycle;
    private final SlowRings rings;
    private long scannedThrough;
    private long dueMillis;

    SlowScans(Platform platform, Graph graph, AlertStore store, Lifecycle lifecycle) {
        this.platform = platform;
        this.tuning = platform.tuning().alerts();
        this.store = store;
        this.lifecycle = lifecycle;
        this.rings = new SlowRings(graph, tuning, platform.scheduler()::offload);
        this.dueMillis = platform.scheduler().monotonicMillis() + tuning.slowStepMillis;
    }

    /**
     * Quick rings come first. So it takes only a share of the time, and its failure holds no other scan up.
     *
     * @param stamp the newest that can be scanned, however late the other scans are
     */
    void follow(long stamp) {
        long beganMillis = platform.scheduler().monotonicMillis();
        if (beganMillis >= dueMillis && stamp > scannedThrough) {
            int found = scan(stamp);
            long tookMillis = platform.scheduler().monotonicMillis() - beganMillis;
            dueMillis = beganMillis
                    + (found >= tuning.manySlowRings
                            ? 2 * tookMillis
                            : Math.max(tuning.slowStepMillis, tuning.slowScansOneIn * tookMillis));
        }
    }

    /** Returns how many rings it has found. */
    private int scan(long stamp) {
        try {
            List<Ring> found = rings.scan(scannedThrough, stamp, store.index().lists());
            found.stream()
                    .gather(Gatherers.windowFixed(tuning.ringsPerChange))
                    .forEach(some -> lifecycle.raise(some, stamp, SlowRings.QUIET_MILLIS));
            scannedThrough = stamp;
            if (rings.wasCutShort()) {
                platform.counters().increment(Counter.ALERT_SCANS_CUT_SHORT);
            }
            return found.size();
        } catch (TercetException e) {
            LOG.debug("A scan for slow rings failed: {}", e.getMessage());
            platform.counters().increment(Counter.ALERT_SCAN_RETRIES);
            return 0;
        }
    }

    void forget(List<Erasure> erasures) {
        rings.forget(erasures);
    }
}
