package dev.tercet.ingest;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.From;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which lanes this node should take over. The nodes of a site hear the same gossip, and so agree without
 * talking. When they do not, fencing makes the mistake cost only time.
 *
 * <p>A lane stays with its leader for as long as that is alive, fit and can write a log, unless another node has had two
 * lanes fewer for a while. A lane without a leader goes to the node with the fewest, and if that one fails, to the next.
 */
final class Assignment {
    /** A candidate of this site, and the lanes that it leads or is about to. */
    private record Load(String node, List<LaneId> lanes) {}

    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Map<LaneId, Long> leaderlessSinceMillis = new TreeMap<>();
    private final Map<Integer, Long> heardMillisBySite = new TreeMap<>();
    private final long startedMillis;
    private List<Load> lastLoads = List.of();
    private long steadySinceMillis;

    Assignment(Platform platform, ClusterState state, Peers peers, LinkHealth links) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.startedMillis = scheduler.monotonicMillis();
    }

    /**
     * @param mayTakeOver whether a takeover can start. Until then, the better candidates cannot have begun theirs either.
     * @param mayRebalance whether T is fresh enough for a lane's short pause to do no harm
     */
    List<LaneId> wanted(boolean mayTakeOver, boolean mayRebalance) {
        // The clock is read only once, since the process may be paused at any moment.
        long now = scheduler.monotonicMillis();
        // A site that was cut off hears from the others one by one. Its own absence must not count as theirs.
        boolean canJudge = peers.isSettled() && reachesMajority();
        sites().filter(site -> peers.isReachable(site) || !canJudge).forEach(site -> heardMillisBySite.put(site, now));
        if (awaitsFounders() || !mayLead(state.self())) {
            return List.of();
        }
        // The first node comes last, because it has the most other work, as the site's voter and site leader.
        List<Load> loads = peers.liveNodes(state.site()).reversed().stream()
                .filter(this::mayLead)
                .map(node -> new Load(node, new ArrayList<>()))
                .toList();
        List<LaneId> leaderless = new ArrayList<>();
        List<LaneId> wanted = new ArrayList<>();
        for (LaneId id : LaneId.all(state.record())) {
            String leader = id.leader(peers).filter(this::mayLead).orElse(null);
            if (leader != null && needsThisNodesCopy(id, leader)) {
                wanted.add(id);
            }
            Optional<Load> here =
                    loads.stream().filter(load -> load.node.equals(leader)).findFirst();
            if (here.isPresent()) {
                here.get().lanes.add(id);
            } else if (hostSite(id, now) == state.site()
                    && (leader == null || (id.site() == state.site() && !isHere(leader)))
                    && !hasRelayedLeader(id)) {
                leaderless.add(id);
            }
        }
        if (!leaderless.isEmpty() || !loads.equals(lastLoads)) {
            lastLoads = loads;
            steadySinceMillis = now;
        }
        leaderlessSinceMillis.keySet().retainAll(leaderless);
        if (!mayTakeOver) {
            return List.of();
        }
        if (leaderless.isEmpty() && wanted.isEmpty()) {
            return mayRebalance && now - steadySinceMillis >= tuning.rebalanceMillis ? surplus(loads) : List.of();
        }
        for (LaneId id : leaderless) {
            List<Load> candidates = leastLoadedFirst(loads);
            candidates.getFirst().lanes.add(id);
            int rank = candidates.stream().map(Load::node).toList().indexOf(state.self());
            if (now - leaderlessSinceMillis.computeIfAbsent(id, _ -> now) >= rank * tuning.nextCandidateMillis) {
                wanted.add(id);
            }
        }
        return wanted;
    }

    /**
     * Whether the lane's leader is a neighbour that seems dead, but still answers through a relay. It keeps the lane,
     * since this node cannot read that neighbour's bookie, and may reach neither copy of the lane's older receipts.
     */
    private boolean hasRelayedLeader(LaneId id) {
        return id.lastReport(peers)
                .map(From::node)
                .filter(state.record().topology().nodeNames(state.site())::contains)
                .filter(node -> !peers.isAlive(node) && links.answersThroughRelay(node) && canWrite(node))
                .isPresent();
    }

    /** Whether a neighbour that leads the lane waits for receipts on this node's bookie, which it cannot reach. */
    private boolean needsThisNodesCopy(LaneId id, String leader) {
        return links.answersThroughRelay(leader)
                && isHere(leader)
                && peers.report(leader).stream()
                        .flatMap(report -> report.laneWaits().stream())
                        .anyMatch(wait -> id.equals(new LaneId(wait.site(), wait.index()))
                                && !wait.isLost()
                                && wait.nodes().contains(state.self()));
    }

    private boolean isHere(String node) {
        return state.record().topology().siteOf(node) == state.site();
    }

    /** A node that is slow or stopping leads only while no fitter neighbour can. */
    private boolean mayLead(String node) {
        Fitness fitness = peers.fitnessForRoles(node);
        return canWrite(node)
                && (fitness == Fitness.FIT
                        || peers.liveNodes(state.record().topology().siteOf(node)).stream()
                                .noneMatch(other -> canWrite(other)
                                        && peers.fitnessForRoles(other).compareTo(fitness) < 0));
    }

    /** A node that is leaving writes only while no neighbour that is staying can. */
    private boolean canWrite(String node) {
        ClusterRecord record = state.record();
        return !links.isStranded(node)
                && (!record.isLeaving(node)
                        || peers.liveNodes(record.topology().siteOf(node)).stream()
                                .allMatch(other -> record.isLeaving(other) || links.isStranded(other)));
    }

    /** In a new cluster the first node up would take every lane, and later pause one under load to give it back. */
    private boolean awaitsFounders() {
        return isNewCluster()
                && scheduler.monotonicMillis() - startedMillis < tuning.foundingMillis
                && peers.liveNodes(state.site()).size()
                        < state.record().topology().nodeNames(state.site()).size();
    }

    private List<LaneId> surplus(List<Load> loads) {
        List<Load> sorted = leastLoadedFirst(loads);
        List<LaneId> most = sorted.getLast().lanes;
        boolean uneven = most.size() - sorted.getFirst().lanes.size() >= 2;
        return uneven
                        && !links.needsRelay(sorted.getLast().node)
                        && sorted.getFirst().node.equals(state.self())
                ? List.of(most.getLast())
                : List.of();
    }

    private static List<Load> leastLoadedFirst(List<Load> loads) {
        return loads.stream()
                .sorted(Comparator.comparingInt(load -> load.lanes.size()))
                .toList();
    }

    /**
     * The lanes of a site that is retired or away go to its best partner that is not, which is likely to have their second copies.
     * They then seal empty epochs, so the other sites can keep counting, and have nothing to catch up on at its return.
     */
    private int hostSite(LaneId id, long now) {
        ClusterRecord record = state.record();
        return Stream.of(
                        List.of(id.site()),
                        record.layout().plan().partners().get(id.site()),
                        sites().boxed().toList())
                .flatMap(List::stream)
                .filter(site -> !record.isRetired(site) && !isAway(site, now))
                .findFirst()
                .orElseThrow();
    }

    /**
     * A site that has never been up is not away. Nor does a minority take others to be away: its takeovers would succeed
     * only when the links return, and then do harm.
     */
    private boolean isAway(int site, long now) {
        return !isNewCluster()
                && reachesMajority()
                && now - heardMillisBySite.getOrDefault(site, startedMillis) > tuning.siteAwayMillis;
    }

    private boolean reachesMajority() {
        return state.record().isMajority(peers::isReachable);
    }

    private boolean isNewCluster() {
        return state.progress().watermark() == state.record().firstEpoch();
    }

    private IntStream sites() {
        return IntStream.range(0, state.record().sites());
    }
}
