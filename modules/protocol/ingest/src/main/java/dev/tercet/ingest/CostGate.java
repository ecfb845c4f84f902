package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.Comparator;
import java.util.function.Supplier;

/**
 * Makes a costly batch wait for a ticket before it goes to its lane, so that ordinary batches do not queue behind it.
 * One such batch in every lane could already make T stale, so the first live node by name keeps one
 * {@link CostlyBacklog} for the whole cluster. Nodes that disagree about who that is only let in more.
 */
final class CostGate {
    record Request(long steps, long waitMillis) {}

    /** @param stamp 0 if the batch was refused after all */
    record Outcome(long ticket, long stamp) {}

    private record Ticket(String keeper, long number) {}

    private static final Rpc<Request, Long> TICKET = new Rpc<>("costly-ticket", Request.class, Long.class);
    private static final Rpc<Outcome, Boolean> SETTLE = new Rpc<>("costly-settle", Outcome.class, Boolean.class);

    private final Platform platform;
    private final IngestTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final CrossSiteCalls calls;
    private final ClusterHealth health;
    private final CostLimit costs;
    private final CostlyBacklog backlog;

    CostGate(
            Platform platform,
            ClusterState state,
            Peers peers,
            CrossSiteCalls calls,
            ClusterHealth health,
            CostLimit costs) {
        this.platform = platform;
        this.tuning = platform.tuning().ingest();
        this.state = state;
        this.peers = peers;
        this.calls = calls;
        this.health = health;
        this.costs = costs;
        backlog = new CostlyBacklog(
                platform, costs.costlySteps() / platform.tuning().admission().firstCostlyOneIn);
    }

    void serve(Network network) {
        network.serve(TICKET, this::issue);
        network.serve(SETTLE, this::settle);
    }

    /** To be called several times a second. */
    void refresh() {
        backlog.observe(health.counted.stamp(), health.controller.isStalledByAFault());
    }

    /** Saves the batch in the given way, unless it costs too much by the deadline. */
    Ingest.Receipt admit(Ingest.Batch batch, Deadline deadline, Supplier<Ingest.Receipt> save) {
        long steps = costs.check(batch, deadline);
        if (steps == 0) {
            return save.get();
        }
        Ticket ticket = awaitTicket(steps, deadline.minus(tuning.confirmMillis));
        if (ticket.number != CostlyBacklog.NO_TICKET) {
            return saveWith(ticket, save);
        } else if (costs.isSaved(batch, deadline)) {
            return save.get();
        }
        platform.counters().increment(Counter.BACKLOG_REFUSALS);
        throw new TercetException(
                ErrorCode.FALLING_BEHIND,
                "this batch links subscribers who have many contacts, and others like it are still being counted");
    }

    private Ingest.Receipt saveWith(Ticket ticket, Supplier<Ingest.Receipt> save) {
        try {
            Ingest.Receipt receipt = save.get();
            tell(ticket, receipt.stamp());
            return receipt;
        } catch (TercetException failure) {
            if (!failure.code().mayHaveLanded()) {
                tell(ticket, 0);
            }
            throw failure;
        }
    }

    /** If the keeper does not reply, this node goes by its own backlog. */
    private Ticket awaitTicket(long steps, Deadline deadline) {
        String keeper = peers.liveReports().stream()
                .map(Report::node)
                .min(Comparator.naturalOrder())
                .orElse(state.self());
        if (!keeper.equals(state.self())) {
            Request request = new Request(steps, deadline.remainingMillis());
            try {
                long timeoutMillis = request.waitMillis + tuning.lastAttemptMillis;
                return new Ticket(
                        keeper, platform.scheduler().await(calls.call(keeper, TICKET, request, timeoutMillis)));
            } catch (TercetException silent) {
                // It may have died, and ingest must go on.
            }
        }
        return new Ticket(state.self(), issue(new Request(steps, deadline.remainingMillis())));
    }

    /** A ticket that is never settled lapses once T has passed the latest stamp that its batch can have. */
    private void tell(Ticket ticket, long stamp) {
        Outcome outcome = new Outcome(ticket.number, stamp);
        if (ticket.keeper.equals(state.self())) {
            settle(outcome);
        } else {
            var _ = calls.call(ticket.keeper, SETTLE, outcome, tuning.replyMillis);
        }
    }

    private long issue(Request request) {
        long nowMillis = state.watermarkMillis() + health.lagMillis();
        return backlog.awaitTicket(request.steps, nowMillis + tuning.replyMillis, request.waitMillis);
    }

    private boolean settle(Outcome outcome) {
        backlog.settle(outcome.ticket, outcome.stamp);
        return true;
    }
}
