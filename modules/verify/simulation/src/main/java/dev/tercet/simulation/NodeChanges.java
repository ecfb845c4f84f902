package dev.tercet.simulation;

import static dev.tercet.simulation.Faults.announce;

import dev.tercet.fakes.Machine;
import java.util.List;

/** Changes of a cluster's nodes, each of which moves replicas. None waits for the moves to end. */
final class NodeChanges {
    /** A site needs that many nodes for its own two replicas of each part. */
    private static final int LEAST_NODES = 2;

    private final Cluster cluster;

    NodeChanges(Cluster cluster) {
        this.cluster = cluster;
    }

    /** A node joins, or leaves, or is replaced by a new one. */
    void orderAny() {
        int site = cluster.pick(cluster.liveSites());
        if (cluster.oneIn(2) || staying(site).isEmpty()) {
            add(site);
        } else {
            remove(cluster.pick(staying(site)));
        }
        cluster.orderChanges();
    }

    /** The node is started now, or at the next heal. */
    Machine add(int site) {
        Machine added = cluster.addNode(site);
        announce(added.name() + " is added");
        if (cluster.oneIn(2)) {
            cluster.boot(added);
        }
        return added;
    }

    void remove(Machine machine) {
        ensureSpare(machine.site());
        cluster.removeNode(machine);
        announce(machine.name() + " is removed");
    }

    /** Adds a node, unless the site can already do without one. */
    void ensureSpare(int site) {
        if (pinned() + staying(site).size() <= LEAST_NODES) {
            add(site);
        }
    }

    /** Those that could be removed, and are not leaving yet. */
    List<Machine> staying(int site) {
        return cluster.machines(site).stream()
                .skip(pinned())
                .filter(machine -> !cluster.isLeaving(machine))
                .toList();
    }

    /** The simulated registry cannot change its voters, and a cluster of two sites keeps the first two nodes of each. */
    private int pinned() {
        return cluster.sites() == 2 ? 2 : 1;
    }
}
