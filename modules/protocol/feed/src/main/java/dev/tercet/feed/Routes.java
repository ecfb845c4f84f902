package dev.tercet.feed;

import static dev.tercet.feed.FeedSource.NO_SITE;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.feed.Sources.Source;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the node from which one reader gets a feed. {@link LinkHealth} says through which site. */
final class Routes {
    /**
     * @param site of the node
     * @param fromSite where the feed comes from; {@link FeedSource#NO_SITE} if a gateway chooses that
     */
    record Route(String node, int site, Pull.Role role, int fromSite) {}

    private record Candidate(Route route, long failedAtMillis) {}

    /** At one site. If that many live nodes fail a reader at once, the fault is not theirs. */
    private static final int MAX_NODES_TRIED = 4;

    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Want want;
    private final TallyWays tallyWays;
    private final Sources sources;
    private final Map<String, Long> avoidedUntilMillis = new HashMap<>();

    /** A reader starts with its own site, if that has a source. */
    private int siteInUse;

    private long cursor;

    Routes(Platform platform, ClusterState state, Peers peers, LinkHealth links, Want want, long cursor) {
        this.scheduler = platform.scheduler();
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.want = want;
        this.tallyWays = new TallyWays(state, peers, want);
        this.sources = new Sources(platform, state, peers, want, tallyWays);
        this.cursor = cursor;
        this.siteInUse = state.site();
    }

    boolean crossesWan(Route route) {
        return route.site != state.site();
    }

    boolean isAlive(Route route) {
        return peers.isAlive(route.node);
    }

    /** Whether the route leads to another node of this site. */
    boolean leadsToNeighbour(Route route) {
        return !crossesWan(route) && !route.node.equals(state.self());
    }

    /** Whether the route leads straight to the node that leads a lane, or did when it was chosen. */
    boolean leadsToLane(Route route) {
        return want.feed().kind() == FeedId.Kind.LANE && route.role != Pull.Role.RELAY && route.fromSite != NO_SITE;
    }

    /** Whether it leads to a lane's former leader. */
    boolean isSuperseded(Route route) {
        return leadsToLane(route)
                && sources.all().stream().noneMatch(source -> source.node().equals(route.node));
    }

    /** The other nodes at which the route's lane is about to be. */
    List<String> successors(Route route) {
        return leadsToLane(route)
                ? peers.waitingToLead(want.feed().site(), want.feed().index()).stream()
                        .filter(node -> !node.equals(route.node) && !node.equals(state.self()))
                        .toList()
                : List.of();
    }

    /** Asks the neighbour whether it runs, and waits a moment for its answer. */
    boolean findsStalled(Route route) {
        links.checkOn(route.node);
        return peers.hasStalled(route.node);
    }

    boolean beginsWithSlowLink(Route route) {
        return links.isSlow(state.site(), route.site);
    }

    /** Empty while no node is known to serve the feed. */
    Optional<Route> best() {
        long now = scheduler.monotonicMillis();
        return candidates()
                .min(Comparator.comparingLong(Candidate::failedAtMillis)
                        .thenComparingLong(
                                candidate -> Math.max(now, avoidedUntilMillis.getOrDefault(candidate.route.node, now))))
                .map(Candidate::route);
    }

    boolean hasBetterThan(Route route) {
        return !best().orElse(route).equals(route);
    }

    /** Whether the best route has no link that is known to be slow. Otherwise it may be no wider than any other. */
    boolean hasSoundRoute() {
        return best().filter(route -> !beginsWithSlowLink(route)
                        && (route.role != Pull.Role.RELAY || !links.isSlow(route.site, route.fromSite)))
                .isPresent();
    }

    /** To be called whenever the route has moved the cursor. */
    void advanced(Route route, long newCursor) {
        cursor = newCursor;
        siteInUse = route.fromSite;
        sources.advanced();
    }

    /** Whether a source at the site in use is known to be well ahead of the cursor. */
    boolean isBehind(Route route) {
        return sources.isBehind(cursor, Sources.head(Sources.at(route.fromSite, sources.all())));
    }

    /** Whether the route leads to a replica that has nothing after the cursor, while another replica has. */
    boolean leadsToStalledReplica(Route route) {
        List<Source> all = sources.all();
        List<Source> behindRoute =
                all.stream().filter(source -> leadsTo(route, source)).toList();
        return !behindRoute.isEmpty()
                && Sources.head(behindRoute) <= cursor
                && Sources.head(sources.alternatives(all)) > cursor;
    }

    /** Notes that the route's sources no longer have what follows the cursor, and returns whether another may. */
    boolean hasOthersAfterTrim(Route route) {
        return sources.dropTrimmed(source -> leadsTo(route, source), cursor);
    }

    void avoidNode(Route route, long millis) {
        avoidedUntilMillis.put(route.node, scheduler.monotonicMillis() + millis);
    }

    /** Blames the links that the route crosses. */
    void reportSlow(Route route) {
        links.routeFailed(route.fromSite, route.site);
    }

    private boolean leadsTo(Route route, Source source) {
        return switch (route.role) {
            case SOURCE -> source.node().equals(route.node);
            case RELAY -> source.site() == route.fromSite;
            case GATEWAY -> source.site() != state.site();
        };
    }

    /** In order of preference. Any site's own link comes before a way round through a third site. */
    private Stream<Candidate> candidates() {
        List<Source> all = sources.all();
        return sources.currentSites(all, siteInUse, cursor).stream()
                .flatMap(site -> waysFrom(site, Sources.at(site, all)))
                .sorted(Comparator.comparing(candidate -> candidate.route.role == Pull.Role.RELAY));
    }

    private Stream<Candidate> waysFrom(int site, List<Source> there) {
        if (site == state.site() && want.share() != null) {
            // Every part reads every lane, so the lane's own leader acts as a gateway, and reads its log once for all.
            return direct(there)
                    .map(route ->
                            new Candidate(new Route(route.node, site, Pull.Role.GATEWAY, site), LinkHealth.NEVER));
        }
        if (site == state.site() || want.servesAs() == Pull.Role.RELAY) {
            return direct(there).map(route -> new Candidate(route, LinkHealth.NEVER));
        }
        if (want.servesAs() == null) {
            return spread(state.site(), Pull.Role.GATEWAY, NO_SITE)
                    .map(route -> new Candidate(route, LinkHealth.NEVER));
        }
        return links.routes(site).stream()
                .flatMap(way -> (way.nextSite() == site ? direct(there) : spread(way.nextSite(), Pull.Role.RELAY, site))
                        .map(route -> new Candidate(route, way.failedAtMillis())));
    }

    private Stream<Route> direct(List<Source> there) {
        long head = Sources.head(there);
        boolean takesLast = tallyWays.isSecond() && there.stream().allMatch(source -> source.role() != Lead.Role.NONE);
        return (takesLast ? there.reversed() : there)
                .stream()
                        .sorted(Comparator.comparing((Source source) -> sources.isBehind(source.head(), head))
                                .thenComparing(
                                        source -> links.isHardToReach(source.node()) || peers.hasStalled(source.node()))
                                .thenComparing(source -> !source.node().equals(state.self())))
                        .map(source -> new Route(source.node(), source.site(), Pull.Role.SOURCE, source.site()));
    }

    private boolean isLastChoice(String node) {
        return links.isHardToReach(node) || !peers.isPreferred(node) || peers.hasStalled(node);
    }

    /** A site's live nodes, in an order that all readers agree on and that differs from feed to feed. */
    private Stream<Route> spread(int site, Pull.Role role, int fromSite) {
        FeedId feed = want.feed();
        int perSite = feed.kind() == FeedId.Kind.LANE
                ? state.record().settings().lanesPerSite()
                : state.record().settings().parts();
        List<String> nodes = new ArrayList<>(state.record().topology().nodeNames(site));
        // The first node is the site leader, and the last ones lead its lanes, so a large site begins with the others.
        int busyNodes = 1 + state.record().settings().lanesPerSite();
        Collections.rotate(nodes, busyNodes + feed.site() * perSite + feed.index());
        if (role == Pull.Role.GATEWAY) {
            List<String> preferred = tallyWays.gateways();
            nodes.removeAll(preferred);
            nodes.addAll(0, preferred);
        }
        // This runs several times a second for each feed, so it looks no further than it must.
        return Stream.concat(
                        nodes.stream().filter(node -> peers.isAlive(node) && !isLastChoice(node)),
                        nodes.stream().filter(node -> peers.isAlive(node) && isLastChoice(node)))
                .limit(MAX_NODES_TRIED)
                .map(node -> new Route(node, site, role, fromSite));
    }
}
