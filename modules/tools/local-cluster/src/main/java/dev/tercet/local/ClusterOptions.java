package dev.tercet.local;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;

/**
 * How to lay out a local cluster. A number that is 0 is chosen to suit the machine.
 *
 * @param parts of each duty
 * @param memoryMb each node's budget for the graph and the tallies
 * @param isolatable send traffic inside sites through the link emulator too, which costs CPU but lets a node be cut off
 *     from its own site
 * @param owned end the cluster if the process that brought it up ends, even by SIGKILL
 * @param warmUpS how long the nodes of a new cluster warm up on scratch data; 0 is not at all
 */
public record ClusterOptions(
        int nodesPerSite, int parts, long memoryMb, boolean tls, boolean isolatable, boolean owned, int warmUpS) {
    /** For tests and the demo, which must leave nothing running. */
    public static final ClusterOptions OWNED = new ClusterOptions(0, 0, 0, false, false, true, 0);

    public ClusterOptions {
        if (nodesPerSite < 0 || parts < 0 || memoryMb < 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "nodes, parts and memory cannot be negative");
        }
    }

    /** Whether this machine has so few cores that a second node at each site is a burden. */
    public static boolean isSmallMachine() {
        return Sizing.isSmallMachine();
    }

    public static int defaultWarmUpS() {
        return Sizing.defaultWarmUpS();
    }

    public ClusterOptions withNodesPerSite(int nodesPerSite) {
        return new ClusterOptions(nodesPerSite, parts, memoryMb, tls, isolatable, owned, warmUpS);
    }

    public ClusterOptions withoutWarmUp() {
        return new ClusterOptions(nodesPerSite, parts, memoryMb, tls, isolatable, owned, 0);
    }

    public ClusterOptions withMemoryMb(long memoryMb) {
        return new ClusterOptions(nodesPerSite, parts, memoryMb, tls, isolatable, owned, warmUpS);
    }

    public ClusterOptions withTls() {
        return new ClusterOptions(nodesPerSite, parts, memoryMb, true, isolatable, owned, warmUpS);
    }

    public ClusterOptions withIsolation() {
        return new ClusterOptions(nodesPerSite, parts, memoryMb, tls, true, owned, warmUpS);
    }
}
