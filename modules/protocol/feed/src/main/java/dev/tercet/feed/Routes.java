package dev.tercet.feed;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.FeedTuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the node from which one reader gets a feed. {@link LinkHealth} says through which site. */
final class Routes {
    /** @param site of the node */
    record Route(String node, int site, Pull.Role role) {}

    private record Candidate(Route route, long failedAtMillis) {}

    /** @param head the newest epoch that it has reported */
    private record Source(String node, long head) {}

    private final Scheduler scheduler;
    private final FeedTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final FeedId feed;
    private final Pull.@Nullable Role servesAs;
    private final Map<String, Long> avoidedUntilMillis = new HashMap<>();

    /** @param servesAs what the reader is to others; null if it consumes the feed itself */
    Routes(
            Platform platform,
            ClusterState state,
            Peers peers,
            LinkHealth links,
            FeedId feed,
            Pull.@Nullable Role servesAs) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().feed();
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.feed = feed;
        this.servesAs = servesAs;
    }

    FeedId feed() {
        return feed;
    }

    boolean crossesWan(Route route) {
        return route.site != state.site();
    }

    boolean isAlive(Route route) {
        return peers.isAlive(route.node);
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

    /** Whether a source is known to be well ahead of the cursor. */
    boolean isBehind(long cursor) {
        return head(sources()) - cursor > state.record().epochs(tuning.behindMillis);
    }

    /** Whether the route leads to a replica that has nothing after the cursor, while the other replica has. */
    boolean leadsToStalledReplica(Route route, long cursor) {
        List<Source> sources = sources();
        return head(sources) > cursor
                && sources.stream().anyMatch(source -> source.node.equals(route.node) && source.head <= cursor);
    }

    void avoidNode(Route route, long millis) {
        avoidedUntilMillis.put(route.node, scheduler.monotonicMillis() + millis);
    }

    /** Blames the links that the route crosses. */
    void reportSlow(Route route) {
        List<Source> sources = sources();
        if (!sources.isEmpty()) {
            links.routeFailed(route.role == Pull.Role.SOURCE ? route.site : siteOf(sources), route.site);
        }
    }

    /** In order of preference. */
    private Stream<Candidate> candidates() {
        List<Source> sources = sources();
        if (sources.isEmpty()) {
            return Stream.empty();
        }
        int home = siteOf(sources);
        if (home == state.site() || servesAs == Pull.Role.RELAY) {
            return direct(sources).map(route -> new Candidate(route, LinkHealth.NEVER));
        }
        if (servesAs == null) {
            return spread(state.site(), Pull.Role.GATEWAY).map(route -> new Candidate(route, LinkHealth.NEVER));
        }
        return links.routes(home).stream()
                .flatMap(way -> (way.nextSite() == home ? direct(sources) : spread(way.nextSite(), Pull.Role.RELAY))
                        .map(route -> new Candidate(route, way.failedAtMillis())));
    }

    private Stream<Route> direct(List<Source> sources) {
        long current = head(sources) - state.record().epochs(tuning.behindMillis);
        int home = siteOf(sources);
        return sources.stream()
                .sorted(Comparator.comparing((Source source) -> source.head < current)
                        .thenComparing(source -> links.isHardToReach(source.node))
                        .thenComparing(source -> !source.node.equals(state.self())))
                .map(source -> new Route(source.node, home, Pull.Role.SOURCE));
    }

    /** A site's live nodes, in an order that all readers agree on and that differs from feed to feed. */
    private Stream<Route> spread(int site, Pull.Role role) {
        List<String> nodes = new ArrayList<>(state.record().topology().nodeNames(site));
        Collections.rotate(
                nodes,
                feed.site() * state.record().settings().lanesPerSite()
                        + feed.index()
                        + List.of(FeedId.Kind.values()).indexOf(feed.kind()));
        return nodes.stream()
                .filter(peers::isAlive)
                .sorted(Comparator.comparing(links::isHardToReach))
                .map(node -> new Route(node, site, role));
    }

    private List<Source> sources() {
        List<Source> sources = (switch (feed.kind()) {
                    case LANE ->
                        peers.lane(feed.site(), feed.index()).stream()
                                .map(lane ->
                                        new Source(lane.node(), lane.report().sealed()));
                    case CHANGES ->
                        peers.graphs(feed.part()).stream()
                                .map(graph ->
                                        new Source(graph.node(), graph.report().logged()));
                    case CREDITS ->
                        peers.graphs(feed.part()).stream()
                                .map(graph ->
                                        new Source(graph.node(), graph.report().credited()));
                })
                .toList();
        // Sites prefer different replicas, so a difference between the two shows when the tallies compare totals.
        return state.site() % 2 == 0 ? sources : sources.reversed();
    }

    /** A lane is served from another site than its own while that one is away. */
    private int siteOf(List<Source> sources) {
        return state.record().topology().siteOf(sources.getFirst().node);
    }

    private static long head(List<Source> sources) {
        return sources.stream().mapToLong(Source::head).max().orElse(0);
    }
}
