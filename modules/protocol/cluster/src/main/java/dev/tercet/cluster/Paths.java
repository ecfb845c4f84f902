package dev.tercet.cluster;

import dev.tercet.model.Regions;
import dev.tercet.model.Topology;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Deadlines;
import dev.tercet.platform.tuning.LinkTuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which of the peers that this node talks to it cannot reach directly, and which neighbour still can.
 *
 * <p>Silence alone proves nothing, since the peer may be dead or this node slow. A path counts as broken only if a ping
 * through a relay is answered while direct pings are not.
 */
final class Paths {
    private static final Logger LOG = LoggerFactory.getLogger(Paths.class);
    private static final int RELAYS_PER_SITE = 2;

    /** So many nodes of a site watch another site's voter, and the next as many its second node, and so on. */
    private static final int WATCHERS_PER_NODE = 4;

    interface Pinger {
        /** @param relay null to go directly */
        CompletableFuture<?> ping(String node, @Nullable String relay, long timeoutMillis);
    }

    /** @param millis the round trips that it needs */
    record Probe(CompletableFuture<?> reply, long millis) {}

    private final Scheduler scheduler;
    private final Deadlines deadlines;
    private final LinkTuning tuning;
    private final Counters counters;
    private final ClusterState state;
    private final Peers peers;
    private final Pinger pinger;
    private final Map<String, Path> paths = new LinkedHashMap<>();
    private final int[] sampledNodes;

    Paths(Platform platform, ClusterState state, Peers peers, Pinger pinger) {
        this.scheduler = platform.scheduler();
        this.deadlines = platform.tuning().deadlines();
        this.tuning = platform.tuning().links();
        this.counters = platform.counters();
        this.state = state;
        this.peers = peers;
        this.pinger = pinger;
        this.sampledNodes = new int[Regions.MAX];
    }

    /** The relay to use, or null for the direct way. The path is watched for a while from now on. */
    @Nullable
    String relayTo(String node) {
        boolean isPeer = !node.equals(state.self())
                && (peers.report(node).isPresent()
                        || state.record().topology().node(node).isPresent());
        return isPeer ? watch(node).relay : null;
    }

    /** Notes a direct call. Its reply shows that the path works, and saves a ping. */
    void calling(String node, CompletableFuture<?> reply) {
        Path path = paths.get(node);
        if (path != null) {
            path.call = reply;
        }
    }

    /** Notes a message of a direct stream. It saves a ping too, unless a call or a ping is waiting for its reply. */
    void heard(String node) {
        Path path = paths.get(node);
        if (path != null && path.call == null && path.ping == null) {
            path.answeredMillis = scheduler.monotonicMillis();
            path.streamedMillis = path.answeredMillis;
        }
    }

    /** Pings a neighbour through the nearest third node. Without one, the ping goes directly. */
    Probe probeThroughRelay(String neighbour) {
        Path path = watch(neighbour);
        String relay = path.candidates().stream()
                .min(Comparator.comparingLong(path::roundTripsMillis))
                .orElse(null);
        return new Probe(
                pinger.ping(neighbour, relay, deadlines.nodeSilenceMillis),
                relay == null ? 0 : path.roundTripsMillis(relay));
    }

    boolean isBroken(String node) {
        return paths.containsKey(node) && paths.get(node).relay != null;
    }

    /** Whether the site can be reached only through a relay. */
    boolean hasLost(int site) {
        boolean isRelayed = false;
        for (Path path : paths.values()) {
            if (path.site == site && path.hasLatelyAnswered()) {
                return false;
            }
            isRelayed |= path.site == site && path.relay != null;
        }
        return isRelayed;
    }

    /** At how many sites, this one included, some node can be reached only through a relay. */
    int brokenSites() {
        return (int) paths.values().stream()
                .filter(path -> path.relay != null && !path.hasJustReturned())
                .mapToInt(path -> path.site)
                .distinct()
                .count();
    }

    void keepWatch() {
        while (true) {
            for (int site = 0; site < state.record().sites(); site++) {
                if (site != state.site() && !state.record().isRetired(site)) {
                    watchSite(site);
                }
            }
            paths.values().removeIf(path -> ageMillis(path.wantedMillis) > tuning.idlePeerMillis);
            paths.values().forEach(Path::tend);
            scheduler.sleep(deadlines.pollMillis);
        }
    }

    /** Pings one node of the site and, while that is silent, the others in turn until one answers. */
    private void watchSite(int site) {
        Topology topology = state.record().topology();
        List<String> nodes = topology.nodeNames(site);
        int group = topology.nodeNames(state.site()).indexOf(state.self()) / WATCHERS_PER_NODE;
        if (watch(nodes.get(group % nodes.size())).isSilent()
                && watch(nodes.get(sampledNodes[site] % nodes.size())).isSilent()) {
            sampledNodes[site] = (sampledNodes[site] + 1) % nodes.size();
        }
    }

    private Path watch(String node) {
        Path path = paths.computeIfAbsent(node, Path::new);
        path.wantedMillis = scheduler.monotonicMillis();
        return path;
    }

    private long ageMillis(long atMillis) {
        return scheduler.turnMillis() - atMillis;
    }

    private static boolean succeeded(@Nullable CompletableFuture<?> reply) {
        return reply != null && reply.isDone() && !reply.isCompletedExceptionally();
    }

    private final class Path {
        private final String node;
        private final int site;
        private final long silenceMillis;
        private final Backoff searchPause = new Backoff(scheduler, deadlines.pollMillis, tuning.maxSearchPauseMillis);
        private final Map<String, CompletableFuture<?>> relayed = new LinkedHashMap<>();
        private @Nullable CompletableFuture<?> ping;
        private @Nullable CompletableFuture<?> call;
        private @Nullable String relay;
        private long wantedMillis;
        private long returningUntilMillis = Long.MIN_VALUE;
        private long answeredMillis = scheduler.monotonicMillis();
        private long streamedMillis = Long.MIN_VALUE;
        private long firstUnansweredMillis = Long.MAX_VALUE;
        private long pingedMillis = answeredMillis - tuning.idlePeerMillis;

        Path(String node) {
            Topology topology = state.record().topology();
            this.node = node;
            this.site = topology.siteOf(node);
            this.silenceMillis =
                    tuning.pingMillis + tuning.graceMillis + 2 * (long) topology.roundTripMs(state.site(), site);
        }

        boolean hasLatelyAnswered() {
            return ageMillis(answeredMillis) <= silenceMillis;
        }

        /** It must also have been asked, and have had the time to answer. */
        boolean isSilent() {
            return !hasLatelyAnswered()
                    && ageMillis(firstUnansweredMillis) > silenceMillis - tuning.pingMillis - deadlines.pollMillis;
        }

        /** A relayed ping can reach a restarted node while the last direct one, sent when it was down, is still failing. */
        boolean hasJustReturned() {
            return scheduler.turnMillis() < returningUntilMillis;
        }

        void tend() {
            if (!peers.isAlive(node)) {
                returningUntilMillis = scheduler.monotonicMillis() + deadlines.nodeSilenceMillis + silenceMillis;
            }
            if (succeeded(ping) || succeeded(call)) {
                answeredMillis = scheduler.monotonicMillis();
                pingedMillis = answeredMillis;
                firstUnansweredMillis = Long.MAX_VALUE;
                ping = null;
                call = null;
                searchPause.reset();
                relayed.clear();
                use(null);
            }
            if ((ping == null || ping.isDone()) && isPingDue()) {
                pingedMillis = scheduler.monotonicMillis();
                firstUnansweredMillis = Math.min(firstUnansweredMillis, pingedMillis);
                ping = pinger.ping(node, null, deadlines.nodeSilenceMillis);
            }
            if (isSilent()) {
                search();
            }
        }

        private boolean isPingDue() {
            boolean isStreaming = streamedMillis > scheduler.turnMillis() - tuning.streamSilenceMillis;
            boolean isAwaited = ping != null || call != null || (wantedMillis >= answeredMillis && !isStreaming);
            long spareMillis = Math.max(
                    isStreaming ? tuning.streamingPingMillis : tuning.pingMillis,
                    paths.size() * tuning.sparePingMillis);
            return ageMillis(pingedMillis) >= (isAwaited ? tuning.pingMillis : spareMillis);
        }

        /** Tries a few relays at once, and from then on only the one that got through, until it fails. */
        private void search() {
            Optional<String> through = relayed.keySet().stream()
                    .filter(name -> succeeded(relayed.get(name)))
                    .findFirst();
            if (through.isPresent()) {
                use(through.get());
                relayed.clear();
            } else if (!relayed.isEmpty() && relayed.values().stream().allMatch(CompletableFuture::isDone)) {
                use(null);
                relayed.clear();
            }
            if (relayed.isEmpty() && isSearchDue()) {
                if (relay != null) {
                    searchPause.reset();
                }
                searchPause.fail();
                for (String candidate : relay != null ? List.of(relay) : candidates()) {
                    relayed.put(
                            candidate,
                            pinger.ping(
                                    node,
                                    candidate,
                                    relay != null ? deadlines.nodeSilenceMillis : promptMillis(candidate)));
                }
            }
        }

        /** The longer nothing works, the likelier it is that the peer is dead. A relay in use is pinged regularly. */
        private boolean isSearchDue() {
            return !searchPause.isWaiting()
                    && searchPause.failedAtMillis() <= scheduler.monotonicMillis() - tuning.pingMillis;
        }

        /** A new relay must answer promptly, because on a starved link some pings get through by luck, but late. */
        private long promptMillis(String candidate) {
            return tuning.graceMillis + 2 * roundTripsMillis(candidate);
        }

        private long roundTripsMillis(String candidate) {
            Topology topology = state.record().topology();
            int stop = topology.siteOf(candidate);
            return (long) (topology.roundTripMs(state.site(), stop) + topology.roundTripMs(stop, site));
        }

        /** A third site relays only between two nodes of one site. {@link LinkHealth} handles links between sites. */
        private List<String> candidates() {
            IntStream sites = site != state.site()
                    ? IntStream.of(state.site(), site)
                    : IntStream.concat(
                            IntStream.of(site),
                            IntStream.range(0, state.record().sites()).filter(other -> other != site));
            return sites.boxed().flatMap(this::someAt).toList();
        }

        private Stream<String> someAt(int relaySite) {
            List<String> nodes = new ArrayList<>(peers.liveNodes(relaySite));
            nodes.removeIf(other -> other.equals(node) || other.equals(state.self()) || isBroken(other));
            Collections.shuffle(nodes, scheduler.random());
            return nodes.stream().limit(RELAYS_PER_SITE);
        }

        private void use(@Nullable String next) {
            if (next != null && !next.equals(relay)) {
                counters.increment(Counter.RELAYED_PATHS);
                LOG.info("{} cannot be reached directly; going through {}", node, next);
            }
            relay = next;
        }
    }
}
