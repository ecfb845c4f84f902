package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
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
 * the <i>costly</i> ones, and the <i>large</i> ones, which have more records than lanes have lately been seen to count.
 */
final class CostGate {
    private static final int LARGE_TICKETS_FROM_FORMAT = 10;

    private final Platform platform;
    private final AdmissionTuning tuning;
    private final ClusterState state;
    private final ClusterHealth health;
    private final CostLimit costs;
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
        this.health = health;
        this.costs = costs;
        CostlyBacklog steps =
                new CostlyBacklog(platform, costs.costlySteps() / tuning.firstCostlyOneIn, tuning.idleMillis);
        CostlyBacklog records = new CostlyBacklog(platform, tuning.minBacklogRecords, tuning.largeIdleMillis);
        costly = new Tickets(platform, state, peers, calls, health, "costly", steps);
        large = new Tickets(platform, state, peers, calls, health, "large", records);
    }

    void serve(Network network) {
        costly.serve(network);
        large.serve(network);
    }

    /** To be called several times a second. */
    void refresh() {
        costly.refresh(false);
        large.refresh(health.isHeldByAFault());
    }

    /** Saves the batch in the given way, unless it costs too much by the deadline. */
    Ingest.Receipt admit(Ingest.Batch batch, Deadline deadline, Supplier<Ingest.Receipt> save) {
        long steps = costs.check(batch, deadline);
        int records = batch.records().size();
        if (steps == 0 && !needsTicketForSize(records)) {
            return save.get();
        }
        Optional<Ingest.Receipt> receipt =
                steps > 0 ? costly.save(steps, deadline, save) : large.save(records, deadline, save);
        if (receipt.isPresent() || costs.isSaved(batch, deadline)) {
            return receipt.orElseGet(save);
        }
        platform.counters().increment(Counter.BACKLOG_REFUSALS);
        if (steps == 0) {
            health.controller.noteRefusal();
        }
        throw new TercetException(
                ErrorCode.FALLING_BEHIND,
                (steps == 0 ? "this batch is large" : "this batch links subscribers who have many contacts")
                        + ", and others like it are still being counted");
    }

    /** In an overload the lanes take {@link Turns}, which are fair. */
    private boolean needsTicketForSize(int records) {
        return records > Turns.largeRecords(tuning, health.throughput)
                && !health.controller.isRefusing()
                && !health.isHeldByAFault()
                && state.record().format() >= LARGE_TICKETS_FROM_FORMAT;
    }
}
