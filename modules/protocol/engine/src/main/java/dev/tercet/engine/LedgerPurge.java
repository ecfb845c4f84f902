package dev.tercet.engine;

import dev.tercet.cluster.ClusterState;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets trimmed records off this node's bookie. A bookie packs many ledgers into each file, and starts another only when
 * one is full, so a quiet one would keep the bytes of deleted ledgers for ever.
 */
final class LedgerPurge {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerPurge.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final ClusterState state;
    private final Lanes lanes;
    private long purgedThrough;

    LedgerPurge(Platform platform, ClusterState state, Lanes lanes) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.state = state;
        this.lanes = lanes;
    }

    /** An epoch. It is 0 for a while after each start. */
    long purgedThrough() {
        return purgedThrough;
    }

    void run() {
        while (true) {
            long trimmed = lanes.trimmedThrough();
            // The pause also lets the bookie learn that those ledgers are gone, so it copies none of them to new files.
            scheduler.sleep(platform.tuning()
                    .forgetting()
                    .purgeMillis(state.record().settings().erasureS()));
            try {
                scheduler.await(platform.ledgers().replaceLocalFiles());
                purgedThrough = Math.max(purgedThrough, trimmed);
            } catch (TercetException e) {
                LOG.warn("The bookie has not replaced its files, and will try again: {}", e.getMessage());
            }
        }
    }
}
