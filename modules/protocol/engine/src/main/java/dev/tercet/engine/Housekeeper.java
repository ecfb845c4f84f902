package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.Peers;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes to the cluster record that need no operator. It drops generations that have been replaced, and starts a
 * recount if the newest one cannot go on. Every site leader does this, and the first to write wins.
 */
final class Housekeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);

    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final RecordEditor editor;

    Housekeeper(Platform platform, ClusterState state, Peers peers) {
        this.platform = platform;
        this.state = state;
        this.peers = peers;
        this.editor = new RecordEditor(platform, state);
    }

    void run() {
        while (true) {
            // Read before the pause, so that queries that are still using the old generation can finish.
            int answering = state.progress().generation();
            platform.scheduler().sleep(platform.tuning().engine().housekeepingMillis);
            try {
                if (peers.isSiteLeader()) {
                    tidy(state.record(), answering);
                }
            } catch (TercetException noQuorum) {
                LOG.debug("Could not tidy the cluster record: {}", noQuorum.getMessage());
            }
        }
    }

    private void tidy(ClusterRecord seen, int answering) {
        if (hasOlderThan(seen, answering)) {
            editor.change(
                    record -> hasOlderThan(record, answering) ? record.withoutGenerationsBefore(answering) : record);
        } else if (new Frontier(peers, seen.newest()).isStuck()) {
            LOG.warn(
                    "A tally of generation {} is lost on every replica, so a recount begins",
                    seen.newest().id());
            editor.change(record ->
                    record.version() == seen.version() ? editor.withGeneration(record, record.retired()) : record);
            platform.counters().increment(Counter.AUTOMATIC_RECOUNTS);
        }
    }

    private static boolean hasOlderThan(ClusterRecord record, int generation) {
        return record.generations().getFirst().id() < generation;
    }
}
