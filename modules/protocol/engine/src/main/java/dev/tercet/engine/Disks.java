package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.From;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.Part;
import dev.tercet.planner.Sizes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * How large the parts are and how much room the nodes have, as far as gossip tells.
 *
 * @param spareBytes what moves leave free on every disk
 */
record Disks(Peers peers, long spareBytes) {
    /** Beside each so many bytes of replicas, a move leaves one free, since their logs, layers and rewrites come and go. */
    private static final int BYTES_PER_SLACK = 5;

    /** The largest graph, and a tally, whose files take about as much as its memory. */
    long bytesOf(Part part) {
        return graphBytes(part)
                + peers.tallies(part).stream()
                        .mapToLong(tally -> tally.report().memoryBytes())
                        .max()
                        .orElse(0);
    }

    long graphBytes(Part part) {
        return peers.graphs(part).stream()
                .mapToLong(graph -> graph.report().diskBytes())
                .max()
                .orElse(0);
    }

    /** Whether the node's graphs are larger than the half of its memory that their caches can count on. */
    boolean outgrowsMemory(String node) {
        return peers.report(node)
                .filter(report -> report.graphs().stream()
                                .mapToLong(GraphReport::diskBytes)
                                .sum()
                        > report.memoryBudgetBytes() / 2)
                .isPresent();
    }

    /** What a new replica on the node has yet to copy. It knows which shard files it lacks; for the logs, its size must tell. */
    long bytesLeft(Part part, String node) {
        Optional<GraphReport> graph = peers.graphs(part).stream()
                .filter(replica -> replica.node().equals(node))
                .map(From::report)
                .findFirst();
        return graph.map(report -> Math.max(report.missingBytes(), graphBytes(part) - report.diskBytes()))
                .orElse(bytesOf(part));
    }

    /** What the node can still take. Nothing, if it is down. */
    long freeBytes(String node) {
        return peers.report(node)
                .filter(_ -> peers.isAlive(node))
                .map(report -> report.diskFreeBytes() - spareBytes)
                .orElse(-1L);
    }

    Sizes sizes(ClusterRecord record) {
        Map<Part, Long> partBytes = new HashMap<>();
        record.layout().allParts().forEach(part -> partBytes.put(part, bytesOf(part)));
        Map<String, Long> roomBytes = new HashMap<>();
        peers.liveReports().forEach(report -> roomBytes.put(report.node(), roomBytes(report)));
        return new Sizes(partBytes, roomBytes);
    }

    /** What new replicas on the node may take. It is less than {@link #freeBytes}, and negative if the node is down. */
    long roomForMore(String node) {
        return peers.report(node)
                .filter(_ -> peers.isAlive(node))
                .map(report -> roomBytes(report) - heldBytes(report))
                .orElse(-1L);
    }

    /** What all its replicas may take. */
    private long roomBytes(Report report) {
        long heldBytes = heldBytes(report);
        long allBytes = Math.min(freeBytes(report.node()), Long.MAX_VALUE - heldBytes) + heldBytes;
        return allBytes - Math.max(0, allBytes) / (BYTES_PER_SLACK + 1);
    }

    private static long heldBytes(Report report) {
        return report.graphs().stream().mapToLong(GraphReport::diskBytes).sum()
                + report.tallies().stream().mapToLong(TallyReport::memoryBytes).sum();
    }
}
