package dev.tercet.cluster;

import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.LinkTuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * This node's one view of the network. Feeds, logs and calls report their failures here, and ask it which way to go.
 * It combines three sources:
 *
 * <ul>
 *   <li>Gossip says which links between sites are up, and what their round trips are.
 *   <li>A {@link SiteLink} says whether a link that is up is suspect or slow. Only logs avoid a suspect link. A slow one
 *       is gossiped and everything at both ends avoids it; otherwise each stage of the data's path would find it out in
 *       turn, and T would wait for them all.
 *   <li>{@link Paths} says which single nodes can be reached only through a relay.
 * </ul>
 */
public final class LinkHealth {
    /** Stands for the time of a failure that has not happened, or no longer counts. */
    public static final long NEVER = Long.MIN_VALUE;

    /**
     * A way to another site.
     *
     * @param nextSite the destination itself, or a third site that passes traffic on
     * @param failedAtMillis when it failed, while it is being avoided, or else {@link #NEVER}
     */
    public record Route(int nextSite, long failedAtMillis) {}

    private final Scheduler scheduler;
    private final LinkTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final Mesh mesh;
    private final Paths paths;
    private final LinkProbe probe;
    private final LinkLoads loads;
    private final Platform platform;
    /** By site. It grows when a site is added. */
    private final List<SiteLink> links = new ArrayList<>();

    /** By destination, and then by the third site. */
    private final Backoff[][] detours;

    private final long[][] reportedSlowUntilMillis;

    /** By a pair of sites: the nodes of the first that call the link slow, and until when each counts. */
    private final Map<List<Integer>, Map<String, Long>> complaints = new HashMap<>();

    LinkHealth(Platform platform, ClusterState state, Peers peers, Mesh mesh) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().links();
        this.state = state;
        this.peers = peers;
        this.mesh = mesh;
        this.paths = mesh.paths();
        this.probe = new LinkProbe(platform, state, peers, mesh);
        this.loads = new LinkLoads(platform, state, peers);
        this.platform = platform;
        int sites = Regions.MAX;
        detours = new Backoff[sites][sites];
        Stream.of(detours).forEach(row -> Arrays.setAll(row, _ -> SiteLink.newBackoff(platform)));
        reportedSlowUntilMillis = new long[sites][sites];
        Stream.of(reportedSlowUntilMillis).forEach(row -> Arrays.fill(row, NEVER));
    }

    void start() {
        probe.serve();
    }

    /**
     * The ways to another site, best first: those without a slow link, and of those the shortest. If all have failed,
     * the one that did so longest ago comes first. The direct route is left out only if it is down and there is another.
     * It is the only one if either end is {@linkplain #isHemmedIn hemmed in}, since a detour would load another narrow link twice.
     */
    public List<Route> routes(int to) {
        int here = state.site();
        List<Integer> thirdSites = IntStream.range(0, state.record().sites())
                .filter(via -> via != here && via != to && isUpAtBothEnds(here, via) && isUpAtBothEnds(via, to))
                .boxed()
                .sorted(Comparator.comparingDouble(
                        via -> topology().roundTripMs(here, via) + topology().roundTripMs(via, to)))
                .toList();
        boolean hasDirect = isUpAtBothEnds(here, to) || thirdSites.isEmpty();
        if (hasDirect && (isHemmedIn(here) || isHemmedIn(to))) {
            return List.of(new Route(to, failedAtMillis(to, to)));
        }
        return Stream.concat(hasDirect ? Stream.of(to) : Stream.empty(), thirdSites.stream())
                .map(next -> new Route(next, failedAtMillis(to, next)))
                .sorted(Comparator.comparingLong(Route::failedAtMillis)
                        .thenComparing(route -> isSlow(here, route.nextSite) || isSlow(route.nextSite, to)))
                .toList();
    }

    /** Reports that a feed by this route fell silent or lost ground. */
    public void routeFailed(int to, int nextSite) {
        if (nextSite == to) {
            link(to).foundSlow();
        } else if (!detours[to][nextSite].isWaiting()) {
            // Either of a detour's two links may be at fault, and each has direct feeds that will say so.
            detours[to][nextSite].fail();
        }
    }

    /** Pings a neighbour, and returns once it has answered or {@linkplain Peers#hasStalled has stalled}. */
    public void checkOn(String neighbour) {
        Promptness promptness = peers.promptness();
        if (!promptness.isAsked(neighbour)) {
            promptness.asked(neighbour);
            platform.scope().spawn("check on " + neighbour, () -> {
                long askedMillis = scheduler.monotonicMillis();
                try {
                    scheduler.await(mesh.ping(neighbour, platform.tuning().cluster().gossipTimeoutMillis));
                    promptness.answered(neighbour, scheduler.monotonicMillis() - askedMillis);
                } catch (TercetException silence) {
                    // It counts as stalled until gossip has had the time to find it dead.
                }
            });
        }
        promptness.awaitVerdict(neighbour);
    }

    /** Reports that a write to a node at another site failed or was slow. */
    public void writeFailed(int site, String node) {
        link(site).writeFailed(node);
    }

    /** As measured from the first site; negative if the direct link is down. */
    public int roundTripMillis(int from, int to) {
        if (from == to) {
            return 0;
        }
        return state.record().isRetired(to)
                ? -1
                : peers.summary(from)
                        .filter(summary -> to < summary.roundTripsMillis().size())
                        .map(summary -> summary.roundTripsMillis().get(to))
                        .orElse(-1);
    }

    public boolean isLinkUp(int from, int to) {
        return roundTripMillis(from, to) >= 0;
    }

    /** What has lately been sent from one site to another, as a share of the link's configured capacity. */
    public double load(int from, int to) {
        return loads.share(from, to);
    }

    /** Whether enough nodes at either end say so. */
    public boolean isSlow(int one, int other) {
        return Math.max(reportedSlowUntilMillis[one][other], reportedSlowUntilMillis[other][one])
                > scheduler.turnMillis();
    }

    /**
     * Whether the site can be reached only over slow links, while other sites have a sound one between them. No way round
     * helps then, and only sending less does.
     */
    public boolean isHemmedIn(int site) {
        ClusterRecord record = state.record();
        boolean hasSlowLink = false;
        boolean othersAreSound = false;
        for (int one = 0; one < record.sites(); one++) {
            for (int other = one + 1; other < record.sites(); other++) {
                boolean isOwn = one == site || other == site;
                if ((isOwn || !othersAreSound) && !record.isRetired(one) && isUpAtBothEnds(one, other)) {
                    boolean isSound = !isSlow(one, other);
                    if (isOwn && isSound) {
                        return false;
                    }
                    hasSlowLink |= isOwn;
                    othersAreSound |= isSound;
                }
            }
        }
        return hasSlowLink && othersAreSound;
    }

    /**
     * For sorting sites that a log could write to: {@link #NEVER} if nothing speaks against the direct link, and higher
     * the more recently it failed. The death of the node whose write failed clears the link of suspicion.
     */
    public long suspectSinceMillis(int site) {
        SiteLink link = link(site);
        if (link.state() == SiteLink.State.SLOW
                || (link.state() == SiteLink.State.SUSPECT && peers.isAlive(link.failedNode()))) {
            return link.failedAtMillis();
        }
        return isSlow(state.site(), site) ? NEVER + 1 : NEVER;
    }

    /** Whether the last failed write to the site went to this node, and no probe has got through since. */
    public boolean isSuspect(int site, String node) {
        return link(site).state() != SiteLink.State.HEALTHY
                && node.equals(link(site).failedNode());
    }

    /** Whether the node answers pings through a relay. That shows it to be running before its gossip comes that way. */
    public boolean answersThroughRelay(String node) {
        return paths.isBroken(node);
    }

    /** Whether this node can reach the other only through a relay, which BookKeeper's protocol cannot use. */
    public boolean needsRelay(String node) {
        return !node.equals(state.self())
                && topology().node(node).isPresent()
                && (paths.isBroken(node) || paths.hasLost(topology().siteOf(node)));
    }

    public boolean isHardToReach(String node) {
        return needsRelay(node) || (!node.equals(state.self()) && isStranded(node));
    }

    /**
     * Whether the node is partly partitioned. Both ends of a broken path see it, so the node at fault is taken to be the
     * one with broken paths to several sites, and to more than a neighbour has. It may be unable to write a log, since
     * no relay carries ZooKeeper's or BookKeeper's traffic.
     */
    public boolean isStranded(String node) {
        ClusterRecord record = state.record();
        int broken = brokenSites(node);
        // Behind narrow links, pings are lost by chance, and every node of the site is as badly off.
        return broken >= Math.min(2, record.sites() - record.retired().size() - 1)
                && !isHemmedIn(topology().siteOf(node))
                && peers.liveNodes(topology().siteOf(node)).stream().anyMatch(other -> brokenSites(other) < broken);
    }

    /** Whether the direct link is down or has a long queue at this moment. Calls cannot wait for it to be found slow. */
    boolean delaysCalls(int to) {
        int roundTripMillis = roundTripMillis(state.site(), to);
        return roundTripMillis < 0
                || roundTripMillis > topology().roundTripMs(state.site(), to) + tuning.congestedMillis;
    }

    private SiteLink link(int site) {
        while (links.size() <= site) {
            int next = links.size();
            links.add(new SiteLink(
                    platform,
                    topology().siteName(next),
                    () -> isUpAtBothEnds(state.site(), next),
                    () -> isHemmedIn(state.site()) || isHemmedIn(next),
                    () -> probe.passes(next)));
        }
        return links.get(site);
    }

    /** For this node's own report. */
    int brokenSites() {
        return paths.brokenSites();
    }

    /** For this node's own report. */
    List<Integer> slowSites() {
        return IntStream.range(0, state.record().sites())
                .filter(site -> link(site).state() == SiteLink.State.SLOW)
                .boxed()
                .toList();
    }

    /** Takes note of what a node's report says about links. */
    void hear(Report report) {
        loads.hear(report);
        for (int site : report.slowSites()) {
            int from = topology().siteOf(report.node());
            long now = scheduler.monotonicMillis();
            Map<String, Long> untilByNode = complaints.computeIfAbsent(List.of(from, site), _ -> new HashMap<>());
            untilByNode.put(report.node(), now + tuning.slowReportMillis);
            untilByNode.values().removeIf(until -> until <= now);
            if (untilByNode.size() * tuning.nodesPerComplaint
                    >= topology().sites().get(from).nodes().size()) {
                reportedSlowUntilMillis[from][site] = now + tuning.slowReportMillis;
            }
        }
    }

    private long failedAtMillis(int to, int nextSite) {
        if (nextSite == to) {
            return link(to).state() == SiteLink.State.SLOW ? link(to).failedAtMillis() : NEVER;
        }
        Backoff detour = detours[to][nextSite];
        return detour.isWaiting() ? detour.failedAtMillis() : NEVER;
    }

    /** The two ends differ when only one site's leader has lost the link, since the other end then calls another node. */
    private boolean isUpAtBothEnds(int one, int other) {
        return isLinkUp(one, other) && isLinkUp(other, one);
    }

    private int brokenSites(String node) {
        return peers.report(node).map(Report::brokenSites).orElse(0);
    }

    private Topology topology() {
        return state.record().topology();
    }
}
