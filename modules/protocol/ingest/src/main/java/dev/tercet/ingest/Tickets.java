package dev.tercet.ingest;

import static dev.tercet.ingest.CostlyBacklog.NO_TICKET;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rations one kind of batch in the whole cluster. The first live node by name keeps the {@link CostlyBacklog}, and the
 * others ask it for tickets. Nodes that disagree about who that is only let in more.
 */
final class Tickets {
    /** @param site of the asking node. Earlier builds neither send nor read it */
    record Request(long steps, long waitMillis, @Nullable Integer site) {}

    /** @param stamp 0 if the batch was refused after all */
    record Outcome(long ticket, long stamp) {}

    private record Ticket(String keeper, long number) {}

    private final Rpc<Request, Long> issuing;
    private final Rpc<Outcome, Boolean> settling;
    private final int sharedFromFormat;
    private final Platform platform;
    private final IngestTuning tuning;
    private final ClusterState state;
    private final Peers peers;
    private final CrossSiteCalls calls;
    private final ClusterHealth health;
    private final CostlyBacklog backlog;
    private long refreshedMillis;
    private long keeperSinceMillis;

    /** @param sharedFromFormat until this is final, each node keeps a backlog of its own */
    Tickets(
            Platform platform,
            ClusterState state,
            Peers peers,
            CrossSiteCalls calls,
            ClusterHealth health,
            String kind,
            int sharedFromFormat,
            CostlyBacklog backlog) {
        this.issuing = new Rpc<>(kind + "-ticket", Request.class, Long.class);
        this.settling = new Rpc<>(kind + "-settle", Outcome.class, Boolean.class);
        this.sharedFromFormat = sharedFromFormat;
        this.platform = platform;
        this.tuning = platform.tuning().ingest();
        this.state = state;
        this.peers = peers;
        this.calls = calls;
        this.health = health;
        this.backlog = backlog;
        refreshedMillis = platform.scheduler().monotonicMillis();
        keeperSinceMillis = refreshedMillis;
    }

    /** To be called several times a second. A node that has been paused may have looked dead to the others. */
    void refresh() {
        long nowMillis = platform.scheduler().monotonicMillis();
        boolean wasPaused = nowMillis - refreshedMillis > platform.tuning().deadlines().nodeSilenceMillis;
        if (wasPaused || !keeperOutside(List.of()).equals(state.self())) {
            keeperSinceMillis = nowMillis;
        }
        refreshedMillis = nowMillis;
    }

    /** Whether another node may have issued tickets so lately that T can still be fresh without their batches. */
    boolean isNewKeeper() {
        return refreshedMillis - keeperSinceMillis < platform.tuning().deadlines().freshMillis;
    }

    void serve(Network network) {
        network.serve(issuing, this::issue);
        network.serve(settling, this::settle);
    }

    /**
     * Saves a batch in the given way. Returns nothing, and has saved nothing, if it got no ticket by the deadline.
     *
     * @param mayPassOver whether it may turn to another keeper if the first is slow to reply
     */
    Optional<Ingest.Receipt> save(long steps, boolean mayPassOver, Deadline deadline, Supplier<Ingest.Receipt> save) {
        Ticket ticket = awaitTicket(steps, mayPassOver, deadline.minus(tuning.lastAttemptMillis));
        return ticket.number == NO_TICKET ? Optional.empty() : Optional.of(saveWith(ticket, save));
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

    /**
     * A site's loss is known only after longer than a batch can wait. So a first request asks for an answer at once, and
     * if none comes, the batch turns to the first node of another site.
     */
    private Ticket awaitTicket(long steps, boolean mayPassOver, Deadline deadline) {
        String first = keeperOutside(List.of());
        long patienceMillis = Math.min(tuning.roomCheckMillis, deadline.remainingMillis() + tuning.lastAttemptMillis);
        OptionalLong number = ask(first, steps, 0, patienceMillis);
        String keeper = number.isPresent() ? first : keeperOutside(mayPassOver ? nodesBeside(first) : List.of());
        if (number.orElse(NO_TICKET) == NO_TICKET && deadline.remainingMillis() > 0) {
            long waitMillis = deadline.remainingMillis();
            number = ask(keeper, steps, waitMillis, waitMillis + tuning.lastAttemptMillis);
        }
        return new Ticket(keeper, number.orElse(NO_TICKET));
    }

    /** Returns nothing if the keeper does not reply. */
    private OptionalLong ask(String keeper, long steps, long waitMillis, long timeoutMillis) {
        Request request = new Request(steps, waitMillis, state.site());
        try {
            return OptionalLong.of(
                    keeper.equals(state.self())
                            ? issue(request)
                            : platform.scheduler().await(calls.call(keeper, issuing, request, timeoutMillis)));
        } catch (TercetException silent) {
            return OptionalLong.empty();
        }
    }

    private List<String> nodesBeside(String node) {
        Topology topology = state.record().topology();
        return IntStream.range(0, topology.sites().size())
                .mapToObj(topology::nodeNames)
                .filter(nodes -> nodes.contains(node))
                .findAny()
                .orElse(List.of(node));
    }

    private String keeperOutside(List<String> passedOver) {
        if (state.record().format() < sharedFromFormat) {
            return state.self();
        }
        return peers.liveReports().stream()
                .map(Report::node)
                .filter(node -> !passedOver.contains(node))
                .min(Comparator.naturalOrder())
                .orElse(state.self());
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
        return backlog.awaitTicket(
                Objects.requireNonNullElse(request.site, -1), request.steps, nowMillis, request.waitMillis);
    }

    private boolean settle(Outcome outcome) {
        backlog.settle(outcome.ticket, outcome.stamp);
        return true;
    }
}
