package dev.tercet.cluster;

import dev.tercet.model.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** What is known of the links between sites, and of the paths between nodes. */
public final class LinkHealth {
    private final ClusterState state;
    private final Peers peers;
    private final Paths paths;
    private final SlowLinks slowLinks;

    LinkHealth(ClusterState state, Peers peers, Paths paths, SlowLinks slowLinks) {
        this.state = state;
        this.peers = peers;
        this.paths = paths;
        this.slowLinks = slowLinks;
    }

    public SlowLinks slowLinks() {
        return slowLinks;
    }

    /** As measured from the first site; negative if the direct link is down. */
    public int roundTripMillis(int from, int to) {
        if (from == to) {
            return 0;
        }
        return state.record().isRetired(to)
                ? -1
                : peers.summary(from)
                        .map(summary -> summary.roundTripsMillis().get(to))
                        .orElse(-1);
    }

    public boolean isLinkUp(int from, int to) {
        return roundTripMillis(from, to) >= 0;
    }

    /** The two ends differ when only one site's leader has lost the link, since the other end then calls another node. */
    public boolean isLinkUpAtBothEnds(int one, int other) {
        return isLinkUp(one, other) && isLinkUp(other, one);
    }

    /** Whether a relay is needed to reach the node from this one, which the bookies' protocol cannot use. */
    public boolean needsRelay(String node) {
        Topology topology = state.record().topology();
        return !node.equals(state.self())
                && topology.node(node).isPresent()
                && (paths.isBroken(node) || paths.hasLost(topology.siteOf(node)));
    }

    public boolean isHardToReach(String node) {
        return needsRelay(node) || !node.equals(state.self()) && isStranded(node);
    }

    /**
     * Both ends of a broken path see it. The one with broken paths to several sites, and to more than a neighbour has,
     * is at fault. It may be unable to write a log, since no relay carries the registry's or the bookies' traffic.
     */
    public boolean isStranded(String node) {
        ClusterRecord record = state.record();
        int broken = brokenSites(node);
        return broken >= Math.min(2, record.sites() - record.retired().size() - 1)
                && peers.liveNodes(record.topology().siteOf(node)).stream()
                        .anyMatch(other -> brokenSites(other) < broken);
    }

    /** The third sites through which this one can reach another, shortest detour first. */
    public List<Integer> detours(int to) {
        Topology topology = state.record().topology();
        int site = state.site();
        return IntStream.range(0, state.record().sites())
                .filter(via -> via != site && via != to && isLinkUpAtBothEnds(site, via) && isLinkUpAtBothEnds(via, to))
                .boxed()
                .sorted(Comparator.comparingDouble(
                        via -> topology.roundTripMs(site, via) + topology.roundTripMs(via, to)))
                .toList();
    }

    /** For this node's own report. */
    int brokenSites() {
        return paths.brokenSites();
    }

    /** Takes note of what another node's report says about links. */
    void hear(Report report) {
        slowLinks.hear(state.record().topology().siteOf(report.node()), report.slowSites());
    }

    private int brokenSites(String node) {
        return peers.report(node).map(Report::brokenSites).orElse(0);
    }
}
