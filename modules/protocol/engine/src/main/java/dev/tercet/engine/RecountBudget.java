package dev.tercet.engine;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.EngineTuning;
import java.util.List;

/**
 * Decides whether the nodes have the memory for a replan. A recount cannot be called off, and T stops if the new graphs
 * do not fit beside the old ones, both of which keep growing until it ends. That is accepted only when ingest has
 * already stopped for lack of memory.
 */
final class RecountBudget {
    private final double usableShare;
    private final EngineTuning tuning;
    private final int threads;
    private final Peers peers;
    private final Answers answers;

    RecountBudget(Platform platform, Peers peers, Answers answers) {
        this.tuning = platform.tuning().engine();
        this.threads = platform.threads();
        this.peers = peers;
        this.usableShare = platform.tuning().admission().maxMemoryShare;
        this.answers = answers;
    }

    /** Fails with CONFLICT, naming a node that would not have room. */
    void check(ClusterRecord record, Topology wanted) {
        boolean isFull = peers.liveReports().stream()
                .anyMatch(report -> report.memoryBytes() >= usableShare * report.memoryBudgetBytes());
        long[] shareBytes = new long[record.sites()];
        long largestBytes = 0;
        for (int site = 0; site < record.sites(); site++) {
            shareBytes[site] =
                    graphBytes(record, reports(site)) / wanted.nodeNames(site).size();
            largestBytes = Math.max(largestBytes, shareBytes[site]);
        }
        double recountS = (double) largestBytes / (threads * tuning.recountBytesPerThreadS);
        double growth = isFull ? 0 : growthPerS() * recountS;
        for (int site = 0; site < record.sites(); site++) {
            for (Report report : reports(site)) {
                long bothBytes = (isFull ? tallyBytes(report) : report.memoryBytes()) + shareBytes[site];
                long growthBytes = (long) (bothBytes * growth);
                if (bothBytes + growthBytes > usableShare * report.memoryBudgetBytes()) {
                    throw new TercetException(
                            ErrorCode.CONFLICT,
                            report.node() + " has no room for " + (shareBytes[site] >> 20) + " MB of new graph and "
                                    + (growthBytes >> 20) + " MB of growth during the recount; add more nodes at once,"
                                    + " raise its memory, or wait until ingest is slower");
                }
            }
        }
    }

    /** New edges a second, as a share of all edges. */
    private double growthPerS() {
        try {
            List<Answers.Point> points =
                    answers.history(0, tuning.growthWindowS, 2, Moment.LATEST).points();
            long edges = points.getLast().edges();
            return (edges - points.getFirst().edges()) / Math.max(1.0, edges) / tuning.growthWindowS;
        } catch (TercetException noAnswer) {
            // A replan may be the cure for a cluster that cannot answer, so it must not depend on an answer.
            return 0;
        }
    }

    private List<Report> reports(int site) {
        return peers.liveNodes(site).stream()
                .flatMap(node -> peers.report(node).stream())
                .toList();
    }

    /** The size of the largest generation on these nodes. */
    private static long graphBytes(ClusterRecord record, List<Report> reports) {
        return record.generations().stream()
                .mapToLong(generation -> reports.stream()
                        .mapToLong(report -> report.memoryBytes(generation.id()))
                        .sum())
                .max()
                .orElseThrow();
    }

    private static long tallyBytes(Report report) {
        return report.tallies().stream().mapToLong(TallyReport::memoryBytes).sum();
    }
}
