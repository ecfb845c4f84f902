package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.Move;
import dev.tercet.cluster.Peers;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the changes to the cluster record that need no operator: it gives up dead nodes, adds missing replicas, carries out moves, and lets
 * removed nodes go. Every site leader does this, and the first to write wins. All that it has decided is in the record,
 * so any node can go on after any crash.
 */
final class Reconciler {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

    /** Asks a node that has left to read the record. Nobody gossips to it any more, so it would hear of that last. */
    private static final Rpc<Boolean, Boolean> FAREWELL = new Rpc<>("farewell", Boolean.class, Boolean.class);

    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final RecordEditor editor;
    private final Goals goals;
    private final Departures departures;
    private final Absences absences;

    Reconciler(
            Platform platform,
            ClusterState state,
            Peers peers,
            RecordEditor editor,
            Goals goals,
            Departures departures) {
        this.platform = platform;
        this.state = state;
        this.peers = peers;
        this.editor = editor;
        this.goals = goals;
        this.departures = departures;
        this.absences = new Absences(platform.scheduler(), platform.tuning().engine().giveUpMillis, state, peers);
    }

    void run() {
        platform.network().serve(FAREWELL, _ -> {
            editor.refresh();
            return true;
        });
        while (!state.isRemoved()) {
            absences.observe();
            try {
                if (peers.isSettled() && peers.isSiteLeader() && !state.record().isRetired(state.site())) {
                    reconcile(state.record());
                }
            } catch (TercetException noQuorum) {
                LOG.debug("Could not change the cluster record: {}", noQuorum.getMessage());
            }
            platform.scheduler().sleep(platform.tuning().engine().reconcileMillis);
        }
    }

    private void reconcile(ClusterRecord record) {
        ClusterRecord next = next(record);
        if (next.version() != record.version() && editor.compareAndSet(record, next)) {
            note(record, next);
        }
    }

    private ClusterRecord next(ClusterRecord record) {
        if (record.newestRules().sites() < record.sites()
                && haveLeaders(record, record.newestRules().sites())) {
            return record.withRules(
                    rules -> rules.withSites(rules.sites() + 1),
                    state.progress().schedule());
        }
        List<String> givenUp = absences.givenUp(record);
        if (!givenUp.equals(record.pending().givenUp())
                || !Goals.shortOfReplicas(record).isEmpty()) {
            return goals.revised(
                    record,
                    record.topology(),
                    record.retired(),
                    record.layout(),
                    record.pending().withGivenUp(givenUp));
        }
        return departures
                .next(record)
                .orElseGet(() -> record.pending().moves().isEmpty()
                        ? record
                        : new Mover(platform.tuning(), new Copies(state, peers), goals.disks(), record).step());
    }

    /** A new site's lanes are read only once they are being sealed, so that they do not hold T back. */
    private boolean haveLeaders(ClusterRecord record, int site) {
        return IntStream.range(0, record.settings().lanesPerSite())
                .allMatch(lane -> peers.laneLeader(site, lane).isPresent());
    }

    private void note(ClusterRecord before, ClusterRecord after) {
        for (String node :
                missingFrom(before.pending().givenUp(), after.pending().givenUp())) {
            LOG.warn("{} has been down for too long, so its replicas are made again on other nodes", node);
            platform.counters().increment(Counter.DEAD_NODE_REPLACEMENTS);
        }
        for (Move move : before.pending().moves()) {
            for (String node : missingFrom(after.replicas(move.part()), before.replicas(move.part()))) {
                LOG.info("Part {} has moved off {}, and is now on {}", after.nameOf(move.part()), node, move.goal());
                platform.counters().increment(Counter.REPLICA_MOVES);
            }
        }
        for (String node :
                missingFrom(after.pending().leaving(), before.pending().leaving())) {
            LOG.info("{} has left the cluster", node);
            if (!node.equals(state.self())) {
                // If this is lost, the node hears in a reply to its own gossip.
                var _ = platform.network()
                        .call(node, FAREWELL, true, platform.tuning().cluster().gossipTimeoutMillis);
            }
        }
    }

    private static List<String> missingFrom(List<String> these, List<String> candidates) {
        return candidates.stream().filter(node -> !these.contains(node)).toList();
    }
}
