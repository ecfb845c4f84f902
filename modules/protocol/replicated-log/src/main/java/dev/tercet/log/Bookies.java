package dev.tercet.log;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.LogTuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the bookies for one log's ledgers, from gossip and the health of the links. */
final class Bookies {
    private record Partner(int site, String node) {}

    /** What a node has cost the log in all, which is forgotten if it costs no more for a while. */
    private record Lag(long millis, long untilMillis) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final LogTuning tuning;
    private final Backoff failures;
    private final Stalls stalls;
    private final Map<String, Long> deadSinceMillis = new TreeMap<>();
    private final Map<String, Lag> lags = new HashMap<>();
    /** When each node of this site last failed to take a copy. One that has restarted since is another key. */
    private final Map<Copy, Long> failedLocalMillis = new HashMap<>();
    /** Those of them that had failed just before, too. */
    private final Set<Copy> failedAgain = new HashSet<>();

    Bookies(Platform platform, ClusterState state, Peers peers, LinkHealth links) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.tuning = platform.tuning().log();
        this.failures = new Backoff(scheduler, tuning.slowMillis / 2, tuning.maxSlowMillis, tuning.failureMemoryMillis);
        this.stalls = new Stalls(tuning);
    }

    /**
     * One bookie here, a <i>spare</i> on a second node here if there is one, and one at another site. Any of them can
     * tell where the log ends, so a death beside a restart stops nothing. It is empty if no other site is within reach.
     * The partner is a node that is leaving only if no other site has an equally sound one that is staying.
     *
     * @param suspects nodes that may have died unnoticed, and so get no spare
     */
    Optional<List<Copy>> best(List<String> suspects) {
        List<Partner> partners = partners();
        return partners.stream().findFirst().map(partner -> {
            List<Copy> local = localCopies(suspects);
            List<Copy> first = standIn(local, partners).map(List::of).orElse(local);
            return Stream.concat(first.stream(), Stream.of(copyAt(partner.node)))
                    .toList();
        });
    }

    /** A bookie at a third site stands in for this site's only one if that keeps lagging, since T would wait for it. */
    private Optional<Copy> standIn(List<Copy> local, List<Partner> partners) {
        // A site whose disks are full does not lag. It needs an operator, and ingest is refused meanwhile.
        boolean lags = local.size() == 1
                && failedAgain.contains(local.getFirst())
                && !withRoom(state.site()).isEmpty();
        return partners.stream()
                .skip(1)
                .filter(_ -> lags)
                .filter(partner -> !links.needsRelay(partner.node) && !links.isSlow(state.site(), partner.site))
                .findFirst()
                .map(partner -> copyAt(partner.node));
    }

    /** One for each other site, best first. */
    private List<Partner> partners() {
        return partnerSites().stream()
                .filter(site -> links.isLinkUp(state.site(), site))
                .flatMap(site -> partnerAt(site, false).or(() -> partnerAt(site, true)).stream())
                .sorted(Comparator.comparing((Partner partner) -> links.needsRelay(partner.node))
                        .thenComparingLong(partner -> links.suspectSinceMillis(partner.site))
                        .thenComparing(partner -> isLeaving(partner.node)))
                .toList();
    }

    boolean couldAddSpare(List<Copy> copies) {
        return copies.size() < 3 && best(List.of()).orElse(List.of()).size() > copies.size();
    }

    /** Whether a new ledger would have more copies at this site. */
    boolean couldAddLocalCopy(List<Copy> copies) {
        long local = countLocal(copies);
        return local < 2 && countLocal(best(List.of()).orElse(List.of())) > local;
    }

    /**
     * A node of this site that lags is left out for a while. The partner and the link to it are suspected only if it lags too.
     *
     * @param laggards empty if they are not known
     */
    void reportFailure(List<Copy> copies, List<String> laggards) {
        String partner = copies.getLast().node();
        boolean isFirst = !laggards.isEmpty() && !laggards.contains(partner);
        if (copies.size() > 2 && laggards.contains(copies.get(1).node())) {
            failedLocalMillis.put(copies.get(1), scheduler.monotonicMillis());
            if (laggards.size() == 1) {
                return;
            }
        }
        failures.fail();
        Copy failed = isFirst ? copies.getFirst() : copies.getLast();
        if (countLocal(List.of(failed)) == 0) {
            siteOf(failed.node()).ifPresent(site -> links.writeFailed(site, failed.node()));
        } else if (failedLocalMillis.put(failed, scheduler.monotonicMillis()) != null) {
            failedAgain.add(failed);
        }
    }

    /** It grows when one pair after another is slow, or all links are, since moving would only send the same bytes again. */
    long timeoutMillis() {
        return links.isHemmedIn(state.site()) ? tuning.maxSlowMillis : Math.max(tuning.slowMillis, failures.millis());
    }

    /** How often the {@link Bookmark} is moved. A large cluster has many logs, and does so less often. */
    long bookmarkMillis() {
        int nodes = state.record().topology().nodeNames().size();
        return Math.max(tuning.bookmarkMillis, tuning.bookmarkMillisPerNode * nodes);
    }

    /** One second of this log's share of the link. It shrinks after repeated failures, since links may be narrower than configured. */
    long windowBytes(List<Copy> copies) {
        Topology topology = state.record().topology();
        double linkBytes = siteOf(copies.getLast().node())
                .map(site -> topology.link(state.site(), site).mbitS() * 1e6 / 8)
                .orElse(0.0);
        long bytes = Math.min((long) linkBytes / topology.settings().lanesPerSite(), tuning.maxWindowBytes);
        return Math.max(bytes >> (2 * Math.clamp(failures.failures() - 1, 0, 4)), tuning.entryBytes);
    }

    List<String> nearestFirst(List<String> nodes) {
        Topology topology = state.record().topology();
        return nodes.stream()
                .sorted(Comparator.comparing((String node) -> !peers.isAlive(node))
                        .thenComparing(links::needsRelay)
                        .thenComparingDouble(node -> siteOf(node)
                                .map(site -> topology.roundTripMs(state.site(), site))
                                .orElse(Double.MAX_VALUE))
                        .thenComparing(this::isUnfit))
                .toList();
    }

    boolean isDown(String node) {
        return !peers.isAlive(node);
    }

    /** As far as this node has heard. Nothing is given up for lost on this alone. */
    boolean isGone(String node) {
        return state.record().isGone(node);
    }

    boolean isLeaving(String node) {
        return state.record().isLeaving(node);
    }

    /** Requests to bookies are not relayed. */
    boolean isReachable(String node) {
        return peers.isAlive(node) && !links.needsRelay(node);
    }

    boolean isRelayed(String node) {
        return !isDown(node) && !isReachable(node);
    }

    /** Whether every copy is on a live node that is staying, and has not restarted since the copy was checked. */
    boolean areIntact(List<Copy> copies) {
        return copies.stream()
                .allMatch(copy -> peers.isAlive(copy.node())
                        && restarted(copy).isEmpty()
                        && !state.record().isLeaving(copy.node()));
    }

    /** Notes that the log has waited so long for this node alone. It is left if that goes on, and it is known to be slow. */
    void noteLag(String node, long millis) {
        long untilMillis = scheduler.monotonicMillis() + tuning.failureMemoryMillis;
        lags.put(node, new Lag(lagMillis(node) + millis, untilMillis));
    }

    /** Notes that this node alone keeps the log waiting, and has for as long as a move would take. */
    void noteStall(String node) {
        stalls.note(node, scheduler.monotonicMillis());
    }

    private long lagMillis(String node) {
        Lag lag = lags.get(node);
        return lag == null || scheduler.turnMillis() >= lag.untilMillis ? 0 : lag.millis;
    }

    /** As configured, to the furthest copy. */
    long roundTripMillis(List<Copy> copies) {
        return siteOf(copies.getLast().node())
                .map(site -> (long) state.record().topology().roundTripMs(state.site(), site))
                .orElse(0L);
    }

    boolean isAnyUnfit(List<String> nodes) {
        return nodes.stream().anyMatch(node -> isUnfit(node) || stalls.shuns(node));
    }

    boolean areAtTwoSites(List<String> nodes) {
        return nodes.stream().flatMap(node -> siteOf(node).stream()).distinct().count() >= 2;
    }

    /** The copy as it would be recorded now, if its node is running again after a restart. */
    Optional<Copy> restarted(Copy copy) {
        Copy present = copyAt(copy.node());
        return peers.isAlive(copy.node()) && present.incarnation() > copy.incarnation()
                ? Optional.of(present)
                : Optional.empty();
    }

    /**
     * Whether the node's copies should be made again elsewhere: it has long been out of reach, or it is leaving and there
     * are nodes to take its place.
     */
    boolean isGivenUp(String node) {
        if (isLeaving(node) && (isDown(node) || canDoWithoutLeavingNodes())) {
            return true;
        }
        // Ledger traffic is not relayed, so a copy behind a dead link is of no more use than one on a dead node.
        if (isReachable(node)
                && siteOf(node)
                        .filter(site -> links.isLinkUp(state.site(), site))
                        .isPresent()) {
            deadSinceMillis.remove(node);
            return false;
        }
        long now = scheduler.monotonicMillis();
        return isGone(node) || now - deadSinceMillis.computeIfAbsent(node, _ -> now) >= tuning.replaceAfterMillis;
    }

    private boolean canDoWithoutLeavingNodes() {
        return !isLeaving(localNode())
                && best(List.of())
                        .filter(copies -> copies.stream().map(Copy::node).noneMatch(this::isLeaving))
                        .isPresent();
    }

    /** Asks the registry, because the end of a log rests on the answer and gossip may be out of date. */
    boolean isLostForGood(String node) {
        if (!isGone(node)) {
            return false;
        }
        CompletableFuture<Registry.Document> read = platform.registry().read(ClusterRecord.KEY);
        return Futures.succeeds(scheduler, read, Scheduler.FOREVER)
                && Json.read(read.join().bytes(), ClusterRecord.class).isGone(node);
    }

    /** The plan's order, then any site that has been restored since it was made. */
    private List<Integer> partnerSites() {
        ClusterRecord record = state.record();
        return Stream.concat(
                        record.layout().plan().partners().get(state.site()).stream(),
                        IntStream.range(0, record.sites()).boxed())
                .distinct()
                .filter(site -> site != state.site() && !record.isRetired(site))
                .toList();
    }

    /** The site's voter is the last choice for the spare, since a move away from it may have to wait for an election. */
    private List<Copy> localCopies(List<String> suspects) {
        long now = scheduler.monotonicMillis();
        failedLocalMillis.values().removeIf(failedMillis -> now - failedMillis >= tuning.failureMemoryMillis);
        failedAgain.retainAll(failedLocalMillis.keySet());
        String first = localNode();
        List<String> nodes = new ArrayList<>(usable(state.site(), false));
        Collections.rotate(nodes, -nodes.indexOf(first));
        Stream<Copy> spares = nodes.stream()
                .filter(node -> !node.equals(first) && isReachable(node) && !suspects.contains(node))
                .sorted(Comparator.comparing(
                        state.record().topology().nodeNames(state.site()).getFirst()::equals))
                .map(this::copyAt)
                .filter(spare -> !failedLocalMillis.containsKey(spare));
        return Stream.concat(Stream.of(copyAt(first)), spares.limit(1)).toList();
    }

    /**
     * This node at first, unless it has just lagged and another has not. After every second failure in a row it is the next
     * one, in case the local bookie is at fault unnoticed.
     */
    private String localNode() {
        List<String> sound = usable(state.site(), false).stream()
                .filter(node -> !failedLocalMillis.containsKey(copyAt(node)))
                .toList();
        List<String> nodes = sound.isEmpty() ? usable(state.site(), false) : sound;
        return nodes.isEmpty()
                ? state.self()
                : nodes.get((Math.max(0, nodes.indexOf(state.self())) + failures.failures() / 2) % nodes.size());
    }

    /**
     * Writers spread over the partner's nodes by their own position, and avoid the one that failed last. The choice does
     * not depend on the other nodes there, since a move to a new one begins on a cold connection.
     */
    private Optional<Partner> partnerAt(int site, boolean isLeaving) {
        Topology topology = state.record().topology();
        List<String> nodes = new ArrayList<>(topology.nodeNames(site));
        Collections.rotate(nodes, -topology.nodeNames(state.site()).indexOf(state.self()));
        nodes.retainAll(usable(site, isLeaving));
        if (nodes.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                new Partner(site, links.isSuspect(site, nodes.getFirst()) ? nodes.getLast() : nodes.getFirst()));
    }

    /** The site's live nodes with disk space. Those that are hard to reach, slow or about to stop are left out, unless that would leave none. */
    private List<String> usable(int site, boolean isLeaving) {
        List<String> nodes = withRoom(site).stream()
                .filter(node -> isLeaving(node) == isLeaving)
                .toList();
        List<String> sound = avoiding(avoiding(nodes, links::isHardToReach), this::isUnfit);
        // A shunned node stays so for long, which must not cost a ledger its spare.
        return sound.size() > 2 ? avoiding(sound, stalls::shuns) : sound;
    }

    private static List<String> avoiding(List<String> nodes, Predicate<String> isWorse) {
        List<String> better = nodes.stream().filter(isWorse.negate()).toList();
        return better.isEmpty() ? nodes : better;
    }

    /** A writer that gives its roles away hands the whole log over, so it does not leave its own bookie for that. */
    private boolean isUnfit(String node) {
        return (lagMillis(node) >= tuning.moveCostMillis && peers.fitness(node) == Fitness.SLOW)
                || (!node.equals(state.self()) && peers.fitnessForRoles(node) != Fitness.FIT);
    }

    private List<String> withRoom(int site) {
        return peers.liveNodes(site).stream()
                .filter(node -> peers.report(node)
                        .filter(report -> report.diskFreeBytes() >= tuning.minFreeBytes)
                        .isPresent())
                .toList();
    }

    private long countLocal(List<Copy> copies) {
        return copies.stream()
                .filter(copy -> siteOf(copy.node()).equals(Optional.of(state.site())))
                .count();
    }

    private Copy copyAt(String node) {
        return new Copy(node, peers.report(node).map(Report::boot).orElse(-1));
    }

    private Optional<Integer> siteOf(String node) {
        Topology topology = state.record().topology();
        return topology.node(node).map(_ -> topology.siteOf(node));
    }
}
