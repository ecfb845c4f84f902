package dev.tercet.engine;

import dev.tercet.alerts.Alerting;
import dev.tercet.cluster.Membership;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes out of the alerts the numbers whose {@link Eraser} did not get that far. It works from the list's fingerprints,
 * so that no lane has to be kept for as long as the alerts are out of reach.
 */
record InterruptedErasures(Platform platform, Membership membership, ErasureList list, Alerting alerting) {
    private static final Logger LOG = LoggerFactory.getLogger(InterruptedErasures.class);

    /** The epoch through which this node's files of alerts name no erased number. */
    long purgedThrough() {
        long finished = list.interrupted()
                .map(stretch -> membership.state().record().settings().epochAt(stretch.from()) - 1)
                .orElse(Long.MAX_VALUE);
        return Math.min(finished, alerting.purgedThrough());
    }

    void run() {
        while (true) {
            platform.scheduler().sleep(platform.tuning().alerts().upkeepMillis);
            try {
                if (membership.peers().isSiteLeader()) {
                    list.interrupted().ifPresent(this::finish);
                }
            } catch (TercetException e) {
                LOG.debug("An interrupted erasure is not finished yet: {}", e.getMessage());
            }
        }
    }

    private void finish(ErasureList.Interrupted stretch) {
        alerting.forget(stretch.through(), list.endsOf(stretch));
        list.markFinished(stretch);
    }
}
