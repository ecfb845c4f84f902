package dev.tercet.ingest;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Admits the batches that are so large that one in every lane would be too much. The first live node by name does that for
 * the whole cluster, as if they had a lane of their own, and the sites take turns. Nodes that disagree about who that is
 * only let in more.
 */
final class Tickets {
    /** @param work see {@link CostLimit#check} */
    record Price(long work, boolean hasTicket) {}

    record Request(LaneId lane, long work, long waitMillis) {}

    private record Waiting(LaneId lane, Signal turn) {}

    private static final Rpc<Request, Boolean> TICKET = new Rpc<>("ticket", Request.class, Boolean.class);

    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final CrossSiteCalls calls;
    private final Admission admission;
    private final TokenBucket bucket;
    private final List<Waiting> queue = new ArrayList<>();
    private final Map<Integer, Long> lastOfSite = new HashMap<>();
    private final Map<LaneId, Long> lastOfLane = new HashMap<>();
    private final Map<LaneId, Long> trickledMillis = new HashMap<>();
    private final Signal asked;
    private final Set<LaneId> asking = new HashSet<>();
    private long issued;
    private long issuedMillis;
    private long refreshedMillis;
    private double recentWork;

    Tickets(Platform platform, ClusterState state, Peers peers, CrossSiteCalls calls, Admission admission) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.state = state;
        this.peers = peers;
        this.calls = calls;
        this.admission = admission;
        asked = new Signal(scheduler);
        refreshedMillis = scheduler.monotonicMillis();
        bucket = new TokenBucket(refreshedMillis, admission.largeWork());
    }

    void serve(Network network) {
        network.serve(TICKET, this::issue);
    }

    /** To be called several times a second. */
    void refresh() {
        long nowMillis = scheduler.monotonicMillis();
        recentWork = admission.faded(recentWork, nowMillis - refreshedMillis);
        refreshedMillis = nowMillis;
        double share = Math.clamp(recentWork / Math.max(1, admission.recentWork()), 1.0 / admission.lanes(), 1);
        bucket.fill(nowMillis, share * admission.perS(), 0);
        if (nowMillis - issuedMillis >= tuning.stalledMillis) {
            // What is not in the debt by now has been counted, or was never saved.
            bucket.forgiveBeyond(admission.debt());
        }
        asked.fire();
        wakeNext();
    }

    boolean isNeededFor(long work) {
        return work > admission.largeWork();
    }

    /** Whether such a batch would have to wait behind another at this node. Its size is 0 if that is unknown. */
    boolean areAwaited(long likelyWork) {
        return !asking.isEmpty() && (likelyWork == 0 || isNeededFor(likelyWork));
    }

    /** Returns whether the batch has got one. It stops waiting once it needs none. */
    boolean await(LaneId lane, long work, Deadline deadline) {
        while (asked.await(() -> !isNeededFor(work) || !asking.contains(lane), deadline.remainingMillis())
                && isNeededFor(work)) {
            asking.add(lane);
            try {
                if (takesATrickle(lane)
                        || ask(lane, work, Math.min(tuning.stalledMillis, deadline.remainingMillis()))) {
                    return true;
                } else if (deadline.remainingMillis() == 0) {
                    break;
                }
            } finally {
                asking.remove(lane);
                asked.fire();
            }
        }
        return false;
    }

    /** However long counting takes to show its speed, a lane takes one batch in each period. */
    private boolean takesATrickle(LaneId lane) {
        long nowMillis = scheduler.monotonicMillis();
        trickledMillis.values().removeIf(millis -> nowMillis - millis >= tuning.periodMillis);
        return admission.allowsATrickle()
                && admission.isRefusing()
                && trickledMillis.putIfAbsent(lane, nowMillis) == null;
    }

    /** If the keeper does not reply, this node goes by its own bucket. */
    private boolean ask(LaneId lane, long work, long waitMillis) {
        String keeper = peers.liveReports().stream()
                .map(Report::node)
                .min(Comparator.naturalOrder())
                .orElse(state.self());
        Request request = new Request(lane, work, waitMillis);
        try {
            return keeper.equals(state.self())
                    ? issue(request)
                    : scheduler.await(calls.call(keeper, TICKET, request, waitMillis + tuning.newsMillis));
        } catch (TercetException silent) {
            return issue(new Request(lane, work, 0));
        }
    }

    private boolean issue(Request request) {
        Waiting batch = new Waiting(request.lane, new Signal(scheduler));
        queue.add(batch);
        try {
            if (!batch.turn.await(
                    () -> bucket.tokens() >= 0 && admission.hasRoomForLarge(request.work) && next().equals(batch),
                    request.waitMillis)) {
                return false;
            }
            bucket.take(request.work);
            recentWork += (double) request.work;
            issuedMillis = scheduler.monotonicMillis();
            lastOfSite.put(request.lane.site(), ++issued);
            lastOfLane.put(request.lane, issued);
            return true;
        } finally {
            queue.remove(batch);
            wakeNext();
        }
    }

    private Waiting next() {
        return Collections.min(
                queue,
                Comparator.<Waiting>comparingLong(batch -> lastOfSite.getOrDefault(batch.lane.site(), 0L))
                        .thenComparingLong(batch -> lastOfLane.getOrDefault(batch.lane, 0L)));
    }

    private void wakeNext() {
        if (!queue.isEmpty()) {
            next().turn.fire();
        }
    }
}
