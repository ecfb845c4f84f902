package dev.tercet.log;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Report;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the bookies for one log's ledgers, from gossip and from which of them have lately let the log down. */
final class Bookies {
    private static final long FIRST_PENALTY_MILLIS = 20_000;
    private static final long MAX_PENALTY_MILLIS = 600_000;
    private static final long STRIKE_MILLIS = 20_000;
    private static final long SLOW_MILLIS = 1_500;
    private static final long GIVE_UP_MILLIS = 15_000;
    private static final long MAX_WINDOW_BYTES = 48 << 20;
    private static final long MIN_FREE_BYTES = 64 << 20;

    private record Penalty(String node, long untilMillis, long lengthMillis) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final Map<Integer, Penalty> penaltiesBySite = new TreeMap<>();
    private final Map<String, Long> deadSinceMillis = new TreeMap<>();
    private int strikes;
    private long struckMillis;

    Bookies(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
    }

    /** One bookie here and one at another site; none if no other site is within reach. */
    Optional<List<Copy>> best() {
        return partnerSites().stream()
                .filter(site -> membership.isLinkUp(membership.site(), site)
                        && !usable(site).isEmpty())
                .min(Comparator.comparing((Integer site) -> membership.needsRelay(partnerNode(site)))
                        .thenComparingLong(this::shunnedSince))
                .map(site -> List.of(copyAt(localNode()), copyAt(partnerNode(site))));
    }

    /**
     * Notes a failure of this pair. Which bookie failed is not known, so the partner is suspected first, and shunned
     * for longer each time that it fails again soon after being forgiven.
     */
    void blame(List<Copy> pair) {
        long now = scheduler.monotonicMillis();
        strikes = strikes() + 1;
        struckMillis = now;
        String partner = pair.getLast().node();
        siteOf(partner).ifPresent(site -> {
            Penalty last = penaltiesBySite.get(site);
            long lengthMillis =
                    last != null && now > last.untilMillis && now < last.untilMillis + 3 * FIRST_PENALTY_MILLIS
                            ? Math.min(2 * last.lengthMillis, MAX_PENALTY_MILLIS)
                            : FIRST_PENALTY_MILLIS;
            penaltiesBySite.put(site, new Penalty(partner, now + lengthMillis, lengthMillis));
        });
    }

    /** Grows when one pair after another is slow, since moving again would only send the same bytes again. */
    long patienceMillis() {
        return SLOW_MILLIS << Math.clamp(strikes() - 1, 0, 3);
    }

    /** A second of this log's share of the link, or less when links have lately been narrower than configured. */
    long windowBytes(List<Copy> pair) {
        Topology topology = membership.record().topology();
        double linkBytes = siteOf(pair.getLast().node())
                .map(site -> topology.link(membership.site(), site).mbitS() * 1e6 / 8)
                .orElse(0.0);
        long bytes = Math.min((long) linkBytes / topology.settings().lanesPerSite(), MAX_WINDOW_BYTES);
        return Math.max(bytes >> (2 * Math.clamp(strikes() - 1, 0, 4)), Entry.MAX_BODY_BYTES);
    }

    List<String> nearestFirst(List<String> nodes) {
        Topology topology = membership.record().topology();
        return nodes.stream()
                .sorted(Comparator.comparing((String node) -> !membership.isAlive(node))
                        .thenComparing(membership::needsRelay)
                        .thenComparingDouble(node -> siteOf(node)
                                .map(site -> topology.roundTripMs(membership.site(), site))
                                .orElse(Double.MAX_VALUE)))
                .toList();
    }

    boolean isDown(String node) {
        return !membership.isAlive(node);
    }

    /** Requests to bookies are not relayed. */
    boolean isReachable(String node) {
        return membership.isAlive(node) && !membership.needsRelay(node);
    }

    boolean areSound(List<Copy> copies) {
        return copies.stream()
                .allMatch(copy ->
                        membership.isAlive(copy.node()) && restarted(copy).isEmpty());
    }

    /** The copy as it would be recorded now, if its node is running again after a restart. */
    Optional<Copy> restarted(Copy copy) {
        Copy present = copyAt(copy.node());
        return membership.isAlive(copy.node()) && present.incarnation() > copy.incarnation()
                ? Optional.of(present)
                : Optional.empty();
    }

    /** Whether the node has been away for so long that its copies should be made again elsewhere. */
    boolean isGivenUp(String node) {
        if (membership.isAlive(node)) {
            deadSinceMillis.remove(node);
            return false;
        }
        long now = scheduler.monotonicMillis();
        return isRetired(membership.record(), node)
                || now - deadSinceMillis.computeIfAbsent(node, _ -> now) >= GIVE_UP_MILLIS;
    }

    /** Asks the registry, because the end of a log rests on the answer and gossip may be out of date. */
    boolean isLostForGood(String node) {
        if (!isRetired(membership.record(), node)) {
            return false;
        }
        CompletableFuture<Registry.Document> read = platform.registry().read(ClusterRecord.KEY);
        return Futures.succeeds(scheduler, read, Scheduler.FOREVER)
                && isRetired(Json.read(read.join().bytes(), ClusterRecord.class), node);
    }

    private static boolean isRetired(ClusterRecord record, String node) {
        return record.topology().node(node).isEmpty()
                || record.isRetired(record.topology().siteOf(node));
    }

    /** The plan's order, then any site that has been restored since it was made. */
    private List<Integer> partnerSites() {
        ClusterRecord record = membership.record();
        return Stream.concat(
                        record.newest().plan().partners().get(membership.site()).stream(),
                        IntStream.range(0, record.sites()).boxed())
                .distinct()
                .filter(site -> site != membership.site() && !record.isRetired(site))
                .toList();
    }

    /**
     * When all sites are shunned, the one that failed longest ago is tried. A site is forgiven at once when the death
     * of the node explains the failure.
     */
    private long shunnedSince(int site) {
        Penalty penalty = penaltiesBySite.get(site);
        return penalty == null
                        || penalty.untilMillis <= scheduler.monotonicMillis()
                        || !membership.isAlive(penalty.node)
                ? Long.MIN_VALUE
                : penalty.untilMillis - penalty.lengthMillis;
    }

    /** This node, unless changing partners has not helped. */
    private String localNode() {
        List<String> nodes = usable(membership.site());
        return nodes.isEmpty()
                ? membership.self()
                : nodes.get((Math.max(0, nodes.indexOf(membership.self())) + strikes() / 2) % nodes.size());
    }

    /** Writers spread over the partner's nodes by their own position, and avoid the one that failed last. */
    private String partnerNode(int site) {
        List<String> nodes = new ArrayList<>(usable(site));
        Collections.rotate(
                nodes,
                -membership.record().topology().nodeNames(membership.site()).indexOf(membership.self()));
        Penalty penalty = penaltiesBySite.get(site);
        boolean suspect = penalty != null
                && penalty.node.equals(nodes.getFirst())
                && penalty.untilMillis > scheduler.monotonicMillis();
        return suspect ? nodes.getLast() : nodes.getFirst();
    }

    /** Without those that are hard to reach, unless that would leave none. */
    private List<String> usable(int site) {
        List<String> nodes = withRoom(site);
        List<String> direct =
                nodes.stream().filter(node -> !membership.isHardToReach(node)).toList();
        return direct.isEmpty() ? nodes : direct;
    }

    private List<String> withRoom(int site) {
        return membership.liveNodes(site).stream()
                .filter(node -> membership
                        .report(node)
                        .filter(report -> report.diskFreeBytes() >= MIN_FREE_BYTES)
                        .isPresent())
                .toList();
    }

    private int strikes() {
        return scheduler.monotonicMillis() - struckMillis < STRIKE_MILLIS ? strikes : 0;
    }

    private Copy copyAt(String node) {
        return new Copy(node, membership.report(node).map(Report::boot).orElse(-1));
    }

    private Optional<Integer> siteOf(String node) {
        Topology topology = membership.record().topology();
        return topology.node(node).map(_ -> topology.siteOf(node));
    }
}
