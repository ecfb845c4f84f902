package dev.tercet.feed;

import dev.tercet.cluster.Membership;
import dev.tercet.cluster.SlowLinks;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The ways by which one reader can get a feed, best first, and which of them have lately let it down. */
final class Routes {
    private static final long BEHIND_MILLIS = 1_000;
    private static final long FIRST_PATH_PENALTY_MILLIS = 20_000;
    private static final long MAX_PATH_PENALTY_MILLIS = 300_000;

    /** @param site of the node */
    record Route(String node, int site, Pull.Role role) {}

    private record Host(String node, long head) {}

    private final Scheduler scheduler;
    private final Membership membership;
    private final FeedId feed;
    private final Pull.Role servesAs;
    private final Map<String, Long> nodesShunnedUntil = new HashMap<>();
    private final long[] pathsShunnedUntil;
    private final long[] pathPenaltiesMillis;

    /** @param servesAs what the reader is to others; null for a final consumer */
    Routes(Scheduler scheduler, Membership membership, FeedId feed, Pull.Role servesAs) {
        this.scheduler = scheduler;
        this.membership = membership;
        this.feed = feed;
        this.servesAs = servesAs;
        this.pathsShunnedUntil = new long[membership.record().sites()];
        this.pathPenaltiesMillis = new long[pathsShunnedUntil.length];
        Arrays.fill(pathsShunnedUntil, Long.MIN_VALUE);
    }

    /** The first route that is not shunned, or else one over the path that failed longest ago. */
    Optional<Route> best() {
        long now = scheduler.monotonicMillis();
        return candidates().stream()
                .min(Comparator.comparingLong((Route route) -> pathShunnedSince(route.site, now))
                        .thenComparingLong(route -> Math.max(now, nodesShunnedUntil.getOrDefault(route.node, now))));
    }

    private long pathShunnedSince(int site, long now) {
        return pathsShunnedUntil[site] > now ? pathsShunnedUntil[site] - pathPenaltiesMillis[site] : Long.MIN_VALUE;
    }

    /** The newest epoch that any host is known to have. */
    long head() {
        return hosts().stream().mapToLong(Host::head).max().orElse(0);
    }

    /** Whether the route leads to a replica that has nothing after the cursor, while the other replica has. */
    boolean hasRunDry(Route route, long cursor) {
        return head() > cursor
                && hosts().stream().anyMatch(host -> host.node.equals(route.node) && host.head <= cursor);
    }

    void shunNode(Route route, long millis) {
        nodesShunnedUntil.put(route.node, scheduler.monotonicMillis() + millis);
    }

    /** Avoids the link to the route's site, for longer each time that it fails again soon after being forgiven. */
    void shunPath(Route route) {
        long now = scheduler.monotonicMillis();
        boolean again = pathsShunnedUntil[route.site] > now - FIRST_PATH_PENALTY_MILLIS;
        pathPenaltiesMillis[route.site] = again
                ? Math.min(2 * pathPenaltiesMillis[route.site], MAX_PATH_PENALTY_MILLIS)
                : FIRST_PATH_PENALTY_MILLIS;
        pathsShunnedUntil[route.site] = now + pathPenaltiesMillis[route.site];
        if (route.role == Pull.Role.SOURCE) {
            membership.slowLinks().complain(route.site, pathPenaltiesMillis[route.site]);
        }
    }

    private List<Route> candidates() {
        List<Host> hosts = hosts();
        if (hosts.isEmpty()) {
            return List.of();
        }
        int home = membership.record().topology().siteOf(hosts.getFirst().node);
        long current = head() - membership.record().epochs(BEHIND_MILLIS);
        List<Route> direct = hosts.stream()
                .sorted(Comparator.comparing((Host host) -> host.head < current)
                        .thenComparing(host -> membership.isHardToReach(host.node))
                        .thenComparing(host -> !host.node.equals(membership.self())))
                .map(host -> new Route(host.node, home, Pull.Role.SOURCE))
                .toList();
        if (home == membership.site() || servesAs == Pull.Role.RELAY) {
            return direct;
        }
        if (servesAs == null) {
            return spread(membership.site(), Pull.Role.GATEWAY);
        }
        List<Route> detours = membership.detours(home).stream()
                .flatMap(via -> spread(via, Pull.Role.RELAY).stream())
                .toList();
        boolean hasLink = membership.isLinkUpAtBothEnds(membership.site(), home) || detours.isEmpty();
        return Stream.concat(hasLink ? direct.stream() : Stream.empty(), detours.stream())
                .sorted(Comparator.comparing(route -> crossesSlowLink(route, home)))
                .toList();
    }

    private boolean crossesSlowLink(Route route, int home) {
        SlowLinks links = membership.slowLinks();
        return links.isSlow(membership.site(), route.site) || links.isSlow(route.site, home);
    }

    /** A site's live nodes, in an order that all readers agree on and that differs from feed to feed. */
    private List<Route> spread(int site, Pull.Role role) {
        List<String> nodes = new ArrayList<>(membership.record().topology().nodeNames(site));
        Collections.rotate(
                nodes,
                feed.site() * membership.record().settings().lanesPerSite()
                        + feed.index()
                        + feed.kind().ordinal());
        return nodes.stream()
                .filter(membership::isAlive)
                .sorted(Comparator.comparing(membership::isHardToReach))
                .map(node -> new Route(node, site, role))
                .toList();
    }

    private List<Host> hosts() {
        Stream<Host> hosts = switch (feed.kind()) {
            case LANE ->
                membership.lane(feed.site(), feed.index()).stream()
                        .map(lane -> new Host(lane.node(), lane.report().sealed()));
            case FIRST_SEEN ->
                membership.slices(feed.part()).stream()
                        .map(slice -> new Host(slice.node(), slice.report().deduplicated()));
            case CREDITS ->
                membership.slices(feed.part()).stream()
                        .map(slice -> new Host(slice.node(), slice.report().applied()));
        };
        List<Host> replicas = hosts.toList();
        // Sites favour different replicas, so a difference between replicas shows when the tallies compare totals.
        return membership.site() % 2 == 0 ? replicas : replicas.reversed();
    }
}
