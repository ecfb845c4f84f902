package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which nodes are given up. A node judges only its own neighbours, so the nodes of a site that is down or out of
 * reach as a whole are never given up.
 */
final class Absences {
    private final Scheduler scheduler;
    private final long giveUpMillis;
    private final ClusterState state;
    private final Peers peers;
    private final Map<String, Long> downSinceMillis = new HashMap<>();

    Absences(Scheduler scheduler, long giveUpMillis, ClusterState state, Peers peers) {
        this.scheduler = scheduler;
        this.giveUpMillis = giveUpMillis;
        this.state = state;
        this.peers = peers;
    }

    /**
     * To be called regularly on every node, so that a new site leader knows how long the last has been down. The time of
     * a node that is given up starts afresh, so two neighbours that cannot hear each other change the record only rarely.
     */
    void observe() {
        ClusterRecord record = state.record();
        List<String> down = record.topology().nodeNames(state.site()).stream()
                .filter(node ->
                        !peers.isAlive(node) && !record.pending().givenUp().contains(node))
                .toList();
        downSinceMillis.keySet().retainAll(down);
        // Just after a pause of this node, silence proves nothing. Only hearing from a node ends its absence.
        if (peers.isSettled()) {
            down.forEach(node -> downSinceMillis.putIfAbsent(node, scheduler.monotonicMillis()));
        }
    }

    /** The record's list, without the neighbours that are back, and with those that have been down for too long. */
    List<String> givenUp(ClusterRecord record) {
        List<String> givenUp = new ArrayList<>(record.pending().givenUp());
        long now = scheduler.monotonicMillis();
        for (String node : record.topology().nodeNames(state.site())) {
            if (peers.isAlive(node)) {
                givenUp.remove(node);
            } else if (now - downSinceMillis.getOrDefault(node, now) >= giveUpMillis && !givenUp.contains(node)) {
                givenUp.add(node);
            }
        }
        return givenUp;
    }
}
