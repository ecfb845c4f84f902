package dev.tercet.cli;

import dev.tercet.api.Releases;
import dev.tercet.model.Build;
import dev.tercet.model.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether this release can run on a cluster's machines.
 *
 * @param needsStop all nodes must be stopped together
 * @param toUpgrade the nodes that run another release
 */
record UpgradeCheck(
        boolean ok, int clusterFormat, int format, boolean needsStop, List<String> obstacles, List<String> toUpgrade) {
    static UpgradeCheck of(Releases cluster) {
        List<String> obstacles = new ArrayList<>();
        if (!Build.reads(cluster.format())) {
            obstacles.add("the cluster has format " + cluster.format() + ", and this release reads formats "
                    + Build.OLDEST_FORMAT + " to " + Build.FORMAT);
        }
        cluster.silent().forEach(node -> obstacles.add(node + " does not answer; start or remove it"));
        for (Releases.Node node : cluster.nodes()) {
            long neededMb = cluster.topology().leastHeapMb(node.name());
            if (node.heapMb() < neededMb) {
                obstacles.add(node.name() + " has a heap of " + node.heapMb() + " MB, and this release needs "
                        + neededMb + " MB; set TERCET_JAVA_OPTS=-Xmx" + Topology.heapOptionMb(neededMb) + "m or more");
            }
            if (!node.java().isEmpty()
                    && Runtime.Version.parse(node.java())
                                    .compareToIgnoreOptional(Runtime.Version.parse(Build.LEAST_JAVA + "-0"))
                            < 0) {
                obstacles.add(
                        node.name() + " runs JDK " + node.java() + ", and this release needs " + Build.LEAST_JAVA);
            }
        }
        List<String> toUpgrade = cluster.nodes().stream()
                .filter(node -> !node.version().equals(Build.VERSION) || node.format() != Build.FORMAT)
                .map(Releases.Node::name)
                .toList();
        return new UpgradeCheck(
                obstacles.isEmpty(),
                cluster.format(),
                Build.FORMAT,
                cluster.format() < Build.OLDEST_LIVE_FORMAT,
                obstacles,
                toUpgrade);
    }

    String describe() {
        String release = "This release, " + Build.VERSION + " of format " + format + ", ";
        if (!ok) {
            return release + "cannot run there yet:\n- " + String.join("\n- ", obstacles);
        }
        return release + "can run there. The cluster has format " + clusterFormat + ".\n" + nextStep();
    }

    private String nextStep() {
        if (needsStop) {
            return "See that every machine has JDK " + Build.LEAST_JAVA
                    + " or newer. Then take a backup, stop all nodes, and start them with this release.";
        } else if (!toUpgrade.isEmpty()) {
            return "Restart these nodes with it, one at a time: " + String.join(", ", toUpgrade) + ".";
        }
        return clusterFormat < format
                ? "Every node runs it. Once you no longer need a way back, run `tercet upgrade finalize`."
                : "Every node runs it, so nothing is left to do.";
    }
}
