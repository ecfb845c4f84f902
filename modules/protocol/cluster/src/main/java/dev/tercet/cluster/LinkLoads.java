package dev.tercet.cluster;

import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How full each link between sites is, from the bytes that the nodes report to have sent. */
final class LinkLoads {
    /** @param mbitS by site, since the reading before */
    private record Reading(long atMillis, List<Long> bytes, double[] mbitS) {}

    private final Scheduler scheduler;
    private final long spellMillis;
    private final ClusterState state;
    private final Peers peers;
    private final Map<String, Reading> byNode = new HashMap<>();

    LinkLoads(Platform platform, ClusterState state, Peers peers) {
        this.scheduler = platform.scheduler();
        this.spellMillis = platform.tuning().deadlines().lateMillis;
        this.state = state;
        this.peers = peers;
    }

    void hear(Report report) {
        long now = scheduler.monotonicMillis();
        Reading last = byNode.get(report.node());
        if (last != null && now - last.atMillis < spellMillis) {
            return;
        }
        List<Long> bytes = report.bytesSentBySite();
        double[] mbitS = new double[bytes.size()];
        for (int site = 0; last != null && site < Math.min(bytes.size(), last.bytes.size()); site++) {
            // A node that has restarted counts from zero.
            mbitS[site] = 8e-3 * Math.max(0, bytes.get(site) - last.bytes.get(site)) / (now - last.atMillis);
        }
        byNode.put(report.node(), new Reading(now, bytes, mbitS));
    }

    /** Of the configured capacity, in one direction. */
    double share(int from, int to) {
        Topology topology = state.record().topology();
        double mbitS = 0;
        for (String node : peers.liveNodes(from)) {
            Reading last = byNode.get(node);
            mbitS += last != null && to < last.mbitS.length ? last.mbitS[to] : 0;
        }
        return mbitS / topology.link(from, to).mbitS();
    }
}
