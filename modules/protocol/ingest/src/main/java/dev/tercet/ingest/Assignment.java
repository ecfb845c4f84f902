package dev.tercet.ingest;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.From;
import dev.tercet.cluster.Membership;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which lanes this node should take over. The nodes of a site hear the same gossip and so agree without
 * talking; when they do not, fencing makes the mistake cost only time.
 *
 * <p>A lane stays where it is for as long as its owner lives and is not stranded, unless a node has been back for a
 * while and has two lanes fewer. An orphan goes to the node with the fewest, and if that one does not manage, to the
 * next.
 */
final class Assignment {
    private static final long TURN_MILLIS = 10_000;
    private static final long STEADY_MILLIS = 30_000;
    private static final long FOUNDING_MILLIS = 8_000;

    private static final long AWAY_MILLIS = 12_000;

    private final Scheduler scheduler;
    private final Membership membership;
    private final Map<LaneId, Long> orphanedMillis = new TreeMap<>();
    private final Map<Integer, Long> heardMillisBySite = new TreeMap<>();
    private final long startedMillis;
    private Object lastView;
    private long steadySinceMillis;

    Assignment(Scheduler scheduler, Membership membership) {
        this.scheduler = scheduler;
        this.membership = membership;
        this.startedMillis = scheduler.monotonicMillis();
    }

    /** @param mayRebalance whether a lane's pause would go unnoticed now */
    List<LaneId> wanted(boolean mayRebalance) {
        IntStream.range(0, membership.record().sites())
                .filter(site -> membership.isReachable(site) || !membership.isSettled())
                .forEach(site -> heardMillisBySite.put(site, scheduler.monotonicMillis()));
        if (awaitsFounders() || !canWrite(membership.self())) {
            return List.of();
        }
        // Last first: the first node has the most other work, as the site's voter and spokesman.
        Map<String, List<LaneId>> owned = new LinkedHashMap<>();
        membership.liveNodes(membership.site()).reversed().stream()
                .filter(this::canWrite)
                .forEach(node -> owned.put(node, new ArrayList<>()));
        List<LaneId> orphans = new ArrayList<>();
        for (LaneId id : LaneId.all(membership.record())) {
            String owner = owner(membership, id).filter(this::canWrite).orElse(null);
            if (owned.containsKey(owner)) {
                owned.get(owner).add(id);
            } else if (hostSite(id) == membership.site() && (owner == null || id.site() == membership.site())) {
                orphans.add(id);
            }
        }
        long now = scheduler.monotonicMillis();
        if (!orphans.isEmpty() || !owned.equals(lastView)) {
            lastView = owned;
            steadySinceMillis = now;
        }
        orphanedMillis.keySet().retainAll(orphans);
        if (orphans.isEmpty()) {
            return mayRebalance && now - steadySinceMillis >= STEADY_MILLIS ? surplus(owned) : List.of();
        }
        List<LaneId> wanted = new ArrayList<>();
        for (LaneId id : orphans) {
            List<String> heirs = leastLoadedFirst(owned);
            owned.get(heirs.getFirst()).add(id);
            if (now - orphanedMillis.computeIfAbsent(id, _ -> now) >= heirs.indexOf(membership.self()) * TURN_MILLIS) {
                wanted.add(id);
            }
        }
        return wanted;
    }

    /** The node whose report has the highest term, if it is alive. */
    static Optional<String> owner(Membership membership, LaneId id) {
        return membership.lane(id.site(), id.index()).map(From::node).filter(membership::isAlive);
    }

    private boolean canWrite(String node) {
        return !membership.isStranded(node);
    }

    /** In a new cluster the first node up would take every lane, and pause one under load to give it back. */
    private boolean awaitsFounders() {
        int site = membership.site();
        return membership.progress().watermark() == membership.record().firstEpoch()
                && scheduler.monotonicMillis() - startedMillis < FOUNDING_MILLIS
                && membership.liveNodes(site).size()
                        < membership.record().topology().nodeNames(site).size();
    }

    private List<LaneId> surplus(Map<String, List<LaneId>> owned) {
        List<String> nodes = leastLoadedFirst(owned);
        List<LaneId> most = owned.get(nodes.getLast());
        boolean uneven = most.size() - owned.get(nodes.getFirst()).size() >= 2;
        return uneven && nodes.getFirst().equals(membership.self()) ? List.of(most.getLast()) : List.of();
    }

    private static List<String> leastLoadedFirst(Map<String, List<LaneId>> owned) {
        return owned.keySet().stream()
                .sorted(Comparator.comparingInt(node -> owned.get(node).size()))
                .toList();
    }

    /**
     * The lanes of a site that is retired or away go to its best partner, which is likely to have their second copies.
     * They then seal empty epochs, so the other sites can count on, and have nothing to catch up with at its return.
     */
    private int hostSite(LaneId id) {
        ClusterRecord record = membership.record();
        return Stream.of(
                        List.of(id.site()),
                        record.newest().plan().partners().get(id.site()),
                        IntStream.range(0, record.sites()).boxed().toList())
                .flatMap(List::stream)
                .filter(site -> !record.isRetired(site) && !(site == id.site() && isAway(site)))
                .findFirst()
                .orElseThrow();
    }

    /** Not before it has first been up, nor for a minority, whose attempts would succeed only as the links return. */
    private boolean isAway(int site) {
        ClusterRecord record = membership.record();
        return membership.progress().watermark() > record.firstEpoch()
                && 2
                                * IntStream.range(0, record.sites())
                                        .filter(membership::isReachable)
                                        .count()
                        > record.sites()
                && scheduler.monotonicMillis() - heardMillisBySite.getOrDefault(site, startedMillis) > AWAY_MILLIS;
    }
}
