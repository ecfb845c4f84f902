package dev.tercet.cluster;

import dev.tercet.model.Topology;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which of the peers that this node talks to it cannot reach directly, and which neighbour still can.
 *
 * <p>Silence alone proves nothing, for the peer may be dead or this node slow. Only a reply that comes round about
 * while none comes directly counts as a broken path.
 */
final class Paths {
    private static final Logger LOG = LoggerFactory.getLogger(Paths.class);
    private static final long TICK_MILLIS = 100;
    private static final long PROBE_MILLIS = 400;
    private static final long GRACE_MILLIS = 300;
    private static final long PROBE_TIMEOUT_MILLIS = 1_500;
    private static final long MAX_SEARCH_PAUSE_MILLIS = 2_000;
    private static final long FORGET_MILLIS = 10_000;
    private static final int RELAYS_PER_SITE = 2;

    interface Prober {
        /** @param relay null to go directly */
        CompletableFuture<?> probe(String node, String relay, long timeoutMillis);
    }

    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    private final Prober prober;
    private final Map<String, Path> paths = new TreeMap<>();
    private final int[] scouted;

    Paths(Scheduler scheduler, ClusterState state, Peers peers, Prober prober) {
        this.scheduler = scheduler;
        this.state = state;
        this.peers = peers;
        this.prober = prober;
        this.scouted = new int[state.record().sites()];
    }

    /** The relay to use, or null for the direct way. The path is watched for a while from now on. */
    String relayTo(String node) {
        return node.equals(state.self()) || state.record().topology().node(node).isEmpty() ? null : watch(node).relay;
    }

    /** Watches a direct call, whose reply makes a probe needless. */
    void calling(String node, CompletableFuture<?> reply) {
        Path path = paths.get(node);
        if (path != null) {
            path.call = reply;
        }
    }

    boolean isBroken(String node) {
        return paths.containsKey(node) && paths.get(node).relay != null;
    }

    /** Whether the site can be reached only through a relay. */
    boolean hasLost(int site) {
        List<Path> there =
                paths.values().stream().filter(path -> path.site == site).toList();
        return there.stream().allMatch(Path::isSilent) && there.stream().anyMatch(path -> path.relay != null);
    }

    /** At how many sites, this one included, some node can be reached only through a relay. */
    int brokenSites() {
        return (int) paths.values().stream()
                .filter(path -> path.relay != null)
                .mapToInt(path -> path.site)
                .distinct()
                .count();
    }

    void keepWatch() {
        while (true) {
            for (int site = 0; site < scouted.length; site++) {
                if (site != state.site() && !state.record().isRetired(site)) {
                    scout(site);
                }
            }
            paths.values().removeIf(path -> ageMillis(path.wantedMillis) > FORGET_MILLIS);
            paths.values().forEach(Path::tend);
            scheduler.sleep(TICK_MILLIS);
        }
    }

    /** Keeps an eye on the site's voter, and while that is silent, looks for another node there that is not. */
    private void scout(int site) {
        List<String> nodes = state.record().topology().nodeNames(site);
        if (watch(nodes.getFirst()).isSilent()
                && watch(nodes.get(scouted[site])).isSilent()) {
            scouted[site] = (scouted[site] + 1) % nodes.size();
        }
    }

    private Path watch(String node) {
        Path path = paths.computeIfAbsent(node, Path::new);
        path.wantedMillis = scheduler.monotonicMillis();
        return path;
    }

    private long ageMillis(long atMillis) {
        return scheduler.monotonicMillis() - atMillis;
    }

    private static boolean succeeded(CompletableFuture<?> reply) {
        return reply != null && reply.isDone() && !reply.isCompletedExceptionally();
    }

    private final class Path {
        private final String node;
        private final int site;
        private final long patienceMillis;
        private final Map<String, CompletableFuture<?>> relayed = new LinkedHashMap<>();
        private CompletableFuture<?> probe;
        private CompletableFuture<?> call;
        private String relay;
        private long wantedMillis;
        private long answeredMillis = scheduler.monotonicMillis();
        private long probedMillis = answeredMillis - PROBE_MILLIS;
        private long searchedMillis = probedMillis;

        Path(String node) {
            Topology topology = state.record().topology();
            this.node = node;
            this.site = topology.siteOf(node);
            this.patienceMillis = PROBE_MILLIS + GRACE_MILLIS + 2 * (long) topology.roundTripMs(state.site(), site);
        }

        boolean isSilent() {
            return ageMillis(answeredMillis) > patienceMillis;
        }

        void tend() {
            if (succeeded(probe) || succeeded(call)) {
                answeredMillis = scheduler.monotonicMillis();
                probedMillis = answeredMillis;
                probe = null;
                call = null;
                relayed.clear();
                use(null);
            }
            if ((probe == null || probe.isDone()) && ageMillis(probedMillis) >= PROBE_MILLIS) {
                probedMillis = scheduler.monotonicMillis();
                probe = prober.probe(node, null, PROBE_TIMEOUT_MILLIS);
            }
            if (isSilent()) {
                search();
            }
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
            if (relayed.isEmpty() && ageMillis(searchedMillis) >= searchPauseMillis()) {
                searchedMillis = scheduler.monotonicMillis();
                for (String candidate : relay != null ? List.of(relay) : candidates()) {
                    relayed.put(
                            candidate,
                            prober.probe(
                                    node, candidate, relay != null ? PROBE_TIMEOUT_MILLIS : promptMillis(candidate)));
                }
            }
        }

        /** The longer that nothing has worked, the likelier it is that the peer is simply dead. */
        private long searchPauseMillis() {
            return relay != null
                    ? PROBE_MILLIS
                    : Math.clamp(ageMillis(answeredMillis) / 3, PROBE_MILLIS, MAX_SEARCH_PAUSE_MILLIS);
        }

        /** On a choked link some probes get through by luck, but late. */
        private long promptMillis(String candidate) {
            Topology topology = state.record().topology();
            int stop = topology.siteOf(candidate);
            return GRACE_MILLIS
                    + 2 * (long) (topology.roundTripMs(state.site(), stop) + topology.roundTripMs(stop, site));
        }

        /** Going round a link between two sites is a matter for routes, so a third site serves only inside one. */
        private List<String> candidates() {
            IntStream sites = site != state.site()
                    ? IntStream.of(state.site(), site)
                    : IntStream.concat(
                            IntStream.of(site),
                            IntStream.range(0, scouted.length).filter(other -> other != site));
            return sites.boxed().flatMap(this::someAt).toList();
        }

        private Stream<String> someAt(int relaySite) {
            List<String> nodes = new ArrayList<>(peers.liveNodes(relaySite));
            nodes.removeIf(other -> other.equals(node) || other.equals(state.self()) || isBroken(other));
            Collections.shuffle(nodes, scheduler.random());
            return nodes.stream().limit(RELAYS_PER_SITE);
        }

        private void use(String next) {
            if (next != null && !next.equals(relay)) {
                LOG.info("{} cannot be reached directly; going through {}", node, next);
            }
            relay = next;
        }
    }
}
