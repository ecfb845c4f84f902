package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.ingest.CostlyBacklog.Relief;
import dev.tercet.ingest.CostlyBacklog.Rule;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Makes some batches wait for {@link Tickets} before they go to their lanes, so that ordinary ones do not queue behind
 * them. A lane with any room takes a whole batch, and one of these in every lane could already make T stale. They are
 * the <i>costly</i> ones, and the <i>large</i> ones, which have more records than lanes have lately been seen to count,
 * and than their {@link Advance}.
 */
final class CostGate {
    static final int LARGE_TICKETS_FORMAT = 10;

    private final Platform platform;
    private final AdmissionTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final ClusterHealth health;
    private final CostLimit costs;
    private final CostlyBacklog costlyBacklog;
    private final CostlyBacklog largeBacklog;
    private final Tickets costly;
    private final Tickets large;

    CostGate(
            Platform platform,
            ClusterState state,
            Peers peers,
            CrossSiteCalls calls,
            ClusterHealth health,
            CostLimit costs) {
        this.platform = platform;
        this.tuning = platform.tuning().admission();
        this.state = state;
        this.peers = peers;
        this.health = health;
        this.costs = costs;
        long firstSteps = costs.costlySteps() / tuning.firstCostlyOneIn;
        costlyBacklog = new CostlyBacklog(
                platform,
                new Rule(firstSteps, tuning.costlyBacklogMillis, tuning.idleMillis, 0, true),
                _ -> 0,
                _ -> false);
        // The lanes would take as much at once in batches that need no ticket.
        long firstRecords = lanes() * tuning.minBacklogRecords;
        largeBacklog = new CostlyBacklog(
                platform,
                new Rule(firstRecords, tuning.largeBacklogMillis, tuning.largeIdleMillis, tuning.stalledMillis, false),
                this::largePerS,
                this::mayFollowAnUnknownOne);
        costly = new Tickets(platform, state, peers, calls, health, "costly", 0, costlyBacklog);
        large = new Tickets(platform, state, peers, calls, health, "large", LARGE_TICKETS_FORMAT, largeBacklog);
    }

    void serve(Network network) {
        costly.serve(network);
        large.serve(network);
    }

    /** To be called several times a second. */
    void refresh() {
        large.refresh();
        long counted = health.counted.stamp();
        costlyBacklog.observe(counted, new Relief(health.controller.isStalledByAFault(), 0, false));
        boolean isOutage = health.controller.isBehindAnOutage();
        // Until it is known what holds T, a lane may take as much in one batch as it could in those that need no
        // ticket.
        long freeRecords = !isOutage && health.isHeldByAFault() ? 2 * tuning.minBacklogRecords : 0;
        largeBacklog.observe(counted, new Relief(false, freeRecords, isOutage));
    }

    /** Returns the steps of a costly batch, and 0 for any other. It refuses one that would hold T back by itself. */
    long weigh(Ingest.Batch batch, Deadline deadline) {
        return costs.check(batch, deadline);
    }

    boolean needsTicket(int records, long steps) {
        return steps > 0 || records > Math.max(health.advance.records(), Turns.largeRecords(tuning, health.throughput));
    }

    /** Saves a batch in the given way, unless it gets no ticket by the deadline. */
    Ingest.Receipt admit(int records, long steps, Deadline deadline, Supplier<Ingest.Receipt> save) {
        Optional<Ingest.Receipt> receipt =
                steps > 0 ? costly.save(steps, true, deadline, save) : saveLarge(records, deadline, save);
        if (receipt.isPresent()) {
            return receipt.get();
        }
        platform.counters().increment(Counter.BACKLOG_REFUSALS);
        // During a fault this is no sign of overload, and a node that sheds load would not believe in an outage.
        if (steps == 0 && !health.isHeldByAFault()) {
            health.controller.noteRefusal();
        }
        throw new TercetException(
                ErrorCode.FALLING_BEHIND,
                steps == 0
                        ? "this batch is large, and earlier ones are still being counted"
                        : "this batch links subscribers who have many contacts, and others like it are still being counted");
    }

    private Optional<Ingest.Receipt> saveLarge(int records, Deadline deadline, Supplier<Ingest.Receipt> save) {
        while (wouldSetTBack(records)) {
            if (deadline.remainingMillis() <= platform.tuning().ingest().lastAttemptMillis) {
                return Optional.empty();
            }
            platform.scheduler().sleep(platform.tuning().deadlines().pollMillis);
        }
        return large.save(records, isTrusted(records), deadline, save);
    }

    /**
     * While T is late, a batch that takes seconds to count could make it stale, or keep it so. It is let in only if its site
     * would otherwise acknowledge nothing. Unless T is frozen anyway, the lanes must not hold another like it. That is
     * known from gossip, so it holds even if an overload makes the keeper of the tickets look dead.
     */
    private boolean wouldSetTBack(int records) {
        boolean isLate = health.controller.isBehindAnOutage()
                || health.lagMillis() - health.counted.aheadMillis() > tuning.quietestBacklogMillis;
        return isLate && isSlow(records) && (health.hasSavedLately() || followsAnother(records));
    }

    /** Until T is late, only the tickets keep slow batches apart, and a new keeper knows none of the earlier ones. */
    private boolean mayFollowAnUnknownOne(long records) {
        boolean isStill = health.counted.stillMillis() >= tuning.stalledMillis;
        return large.isNewKeeper()
                && isSlow(records)
                && (health.throughput.mayHoldUnheard() || (isStill && followsAnother(records)));
    }

    private boolean isSlow(long records) {
        return records > largePerS(records) * tuning.costlyBacklogMillis / 1_000;
    }

    private boolean followsAnother(long records) {
        return peers.missingSites().isEmpty() && health.throughput.held() > records / 2;
    }

    private double largePerS(long records) {
        boolean isFrozen = !peers.missingSites().isEmpty();
        double trustedPerS = isFrozen || isTrusted(records) ? tuning.trustedPerS(platform.threads()) : 0;
        return health.controller.largePerS(records, lanes(), health.throughput.meanPerS(), trustedPerS);
    }

    /** Whether a batch of this size may be taken for cheap while T is owed, and a fault hides the speed. */
    private boolean isTrusted(long records) {
        return records <= tuning.maxGrantRecords;
    }

    private int lanes() {
        return LaneId.all(state.record()).size();
    }
}
