package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Rations one kind of batch in the whole cluster. The first live node by name keeps the {@link CostlyBacklog}, and the
 * others ask it for tickets. Nodes that disagree about who that is only let in more.
 */
final class Tickets {
    record Request(long steps, long waitMillis) {}

    /** @param stamp 0 if the batch was refused after all */
    record Outcome(long ticket, long stamp) {}

    private record Ticket(String keeper, long number) {}

    private final Rpc<Request, Long> issuing;
    private final Rpc<Outcome, Boolean> settling;
    private final Platform platform;
    private final IngestTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final CrossSiteCalls calls;
    private final ClusterHealth health;
    private final CostlyBacklog backlog;

    Tickets(
            Platform platform,
            ClusterState state,
            Peers peers,
            CrossSiteCalls calls,
            ClusterHealth health,
            String kind,
            CostlyBacklog backlog) {
        this.issuing = new Rpc<>(kind + "-ticket", Request.class, Long.class);
        this.settling = new Rpc<>(kind + "-settle", Outcome.class, Boolean.class);
        this.platform = platform;
        this.tuning = platform.tuning().ingest();
        this.state = state;
        this.peers = peers;
        this.calls = calls;
        this.health = health;
        this.backlog = backlog;
    }

    void serve(Network network) {
        network.serve(issuing, this::issue);
        network.serve(settling, this::settle);
    }

    /** To be called several times a second. While the limit is lifted, no batch waits. */
    void refresh(boolean isLifted) {
        backlog.setLifted(isLifted);
        backlog.observe(health.counted.stamp(), health.controller.isStalledByAFault());
    }

    /** Saves a batch in the given way. Returns nothing, and has saved nothing, if it got no ticket by the deadline. */
    Optional<Ingest.Receipt> save(long steps, Deadline deadline, Supplier<Ingest.Receipt> save) {
        Ticket ticket = awaitTicket(steps, deadline.minus(tuning.confirmMillis));
        return ticket.number == CostlyBacklog.NO_TICKET ? Optional.empty() : Optional.of(saveWith(ticket, save));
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
                        keeper, platform.scheduler().await(calls.call(keeper, issuing, request, timeoutMillis)));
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
            var _ = calls.call(ticket.keeper, settling, outcome, tuning.replyMillis);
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
