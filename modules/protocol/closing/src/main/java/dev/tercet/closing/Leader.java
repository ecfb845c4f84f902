package dev.tercet.closing;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.From;
import dev.tercet.cluster.Rules;
import dev.tercet.cluster.RulesInForce;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.Merge;
import dev.tercet.graph.Agenda;
import dev.tercet.graph.Calendar;
import dev.tercet.model.Assignment;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Milestone;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.Stage;
import dev.tercet.store.PartStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a part's epochs from the lanes, together with its <i>team</i>: the leaders of the duty's other parts at this
 * site.
 *
 * <p>Messages, changes and credits all follow from the lanes alone. So it needs no term or lock: two leaders of one part
 * send messages with the same effect, and an epoch that is computed again gives what the logs already hold.
 *
 * <p>Each leader starts where its own logs end. One that is asked for the messages of an earlier epoch <i>rewinds</i> its
 * shards to there, so the team ends up starting from its slowest part. A part that has two leaders is as far as the faster.
 */
final class Leader {
    /** What stays the same for as long as one team computes under one set of rules. */
    private record Stint(Exchange exchange, Calendar calendar, Transfers transfers, int format) {}

    private final Surroundings node;
    private final Platform platform;
    private final ClusterState state;
    private final Network network;
    private final ClueBox clues;
    private final Part part;
    private final Scope scope;
    private final PartStore store;
    private final CreditLog credits;
    private final CreditCodec codec;
    private final Signal started;
    private final Stopwatch stopwatch;
    private final CountingCost cost = new CountingCost();
    private final CopyCost copyCost;
    private final Sketcher sketcher;
    private final Scout scout;

    /** The team mates whose latest request was for messages that are gone, and the epoch after which they need them. */
    private final Map<From<Integer>, Long> unserved = new HashMap<>();

    /** Nobody while this replica does not lead. */
    private Team team = Team.NOBODY;

    private @Nullable Exchange exchange;
    private long start;
    /** Where the credits that it has computed end. The store's position would not do: damage may reset that at any time. */
    private long credited;

    private long work;
    private long records;
    private Agenda agenda = Agenda.EMPTY;

    Leader(Surroundings node, Part part, Scope scope, PartStore store, CreditLog credits) {
        this.node = node;
        this.platform = node.platform();
        this.state = node.state();
        this.network = node.network();
        this.clues = node.clues();
        this.part = part;
        this.scope = scope;
        this.store = store;
        this.credits = credits;
        ClusterRecord record = state.record();
        this.codec =
                new CreditCodec(state.homes(), record.seed(), record.settings().parts());
        this.copyCost = new CopyCost(
                platform.tuning().closing(),
                record.settings().parts(),
                platform.scheduler().monotonicMillis());
        this.sketcher = new Sketcher(node, part, scope, store);
        this.scout = new Scout(node, part, scope, store, () -> team);
        this.started = new Signal(platform.scheduler());
        this.stopwatch = new Stopwatch(platform);
    }

    /** Returns after {@link #stop}. Fails with TRIMMED if the others have left this team so far behind that lanes are gone. */
    void run(Team members) {
        team = members;
        start = Math.min(store.logged(), credits.through());
        try {
            while (!team.isNobody()) {
                long from = start;
                stopwatch.enter(Stage.SEEKING);
                store.seek(from);
                credited = from;
                stopwatch.enter(Stage.IDLE);
                if (!team.isNobody() && start == from) {
                    computeFromPosition();
                }
            }
        } finally {
            team = Team.NOBODY;
            stopwatch.enter(null);
        }
    }

    /** Any task may call this. */
    void stop() {
        team = Team.NOBODY;
        interrupt();
    }

    /** Goes on, without a new start, in a team that {@linkplain Team#continues continues} the last. Any task may call this. */
    void continueIn(Team members) {
        if (!team.isNobody()) {
            team = members;
            if (exchange != null) {
                exchange.listenTo(members);
            }
        }
    }

    /**
     * No team mate rewinds to before the archived epoch, so a leader that it has overtaken could wait for ever. This
     * moves it up to that epoch through its own logs. Any task may call this.
     */
    void skipArchived() {
        long archived = state.progress().archived();
        if (exchange != null
                && store.position() < archived
                && archived <= Math.min(store.logged(), credits.through())) {
            start = archived;
            interrupt();
        }
    }

    /** The bytes of records that this replica has taken through its shards. */
    long work() {
        return work;
    }

    /** Their number. */
    long records() {
        return records;
    }

    /** It is 0 unless this replica leads, and has measured it. */
    double millisPerEntry() {
        return team.isNobody() ? 0 : cost.millisPerEntry();
    }

    CountingCost cost() {
        return cost;
    }

    CopyCost copyCost() {
        return copyCost;
    }

    Sketcher sketcher() {
        return sketcher;
    }

    Scout scout() {
        return scout;
    }

    Stopwatch stopwatch() {
        return stopwatch;
    }

    /** Streams messages to a team mate, after rewinding if it is behind. */
    void serve(Listen listen, Consumer<Listen.Letter> out) {
        long waitMillis = platform.tuning().feed().heartbeatMillis;
        unserved.remove(new From<>(listen.node(), listen.receiver()));
        if (started.await(() -> exchange != null, waitMillis) && !canServe(listen)) {
            rewindFor(listen);
        }
        if (!started.await(() -> canServe(listen), waitMillis) || exchange == null) {
            throw new TercetException(ErrorCode.NOT_READY, state.self() + " does not lead " + part + " at that epoch");
        }
        exchange.outbox().stream(listen.receiver(), listen.after(), out);
    }

    private boolean canServe(Listen listen) {
        return exchange != null && exchange.outbox().hasAllAfter(listen.after());
    }

    /**
     * Neither a replica that wrongly takes itself for a leader, nor the slower of two, may drag the team back. So every
     * leader of the part must have asked in vain.
     */
    private void rewindFor(Listen listen) {
        unserved.put(
                new From<>(listen.node(), listen.receiver()), listen.after().completes());
        List<String> leaders = team.of(listen.receiver());
        long epoch = leaders.stream()
                .mapToLong(leader -> unserved.getOrDefault(new From<>(leader, listen.receiver()), Long.MAX_VALUE))
                .max()
                .orElse(Long.MAX_VALUE);
        if (leaders.contains(listen.node())
                && epoch < Long.MAX_VALUE
                && epoch >= state.progress().archived()) {
            platform.counters().increment(Counter.GRAPH_REWINDS);
            start = epoch;
            interrupt();
        }
    }

    private void interrupt() {
        if (exchange != null) {
            exchange.close();
            exchange = null;
        }
    }

    private void computeFromPosition() {
        Exchange.Owner owner = new Exchange.Owner(part, state.self(), store::position, store::noteTwoResults);
        Exchange opened = new Exchange(platform, network, scope, owner, team);
        unserved.clear();
        exchange = opened;
        started.fire();
        try {
            agenda = store.compute(Agenda::read);
            while (opened.isOpen()) {
                awaitNextRules().ifPresent(inForce -> computeUnder(opened, inForce.rules()));
            }
        } catch (Exchange.Abandoned abandoned) {
            // The next seek drops whatever was staged.
        } finally {
            interrupt();
        }
    }

    /** Returns where these rules end, since the next may ask for other classes. */
    private void computeUnder(Exchange opened, Rules rules) {
        Assignment assignment = rules.assignment();
        store.countBy(assignment);
        Calendar calendar = new Calendar(rules.retention(), state.record().settings(), store.grouping());
        try (Merge lanes = Shares.read(node, scope, part, rules, store.position());
                Transfers transfers = new Transfers(node, scope, part, opened, assignment, store.position())) {
            // The lanes read ahead again while a step is computed, so it should hold little more than one epoch.
            long stepBytes = platform.tuning().feed().chunkBytes;
            lanes.watch(scout::see);
            while (opened.isOpen()) {
                scout.reach(store.position(), agenda, calendar);
                Optional<RulesInForce> next = awaitNextRules();
                if (next.isPresent() && next.get().rules().number() != rules.number()) {
                    return;
                }
                calendar = calendar.with(state.progress().schedule().fading());
                Stint stint = new Stint(opened, calendar, transfers, rules.format());
                next.ifPresent(inForce -> compute(stint, lanes.next(stepBytes, pollMillis(), inForce.through())));
            }
        } finally {
            scout.stop();
        }
    }

    /** Empty if they are not known yet. */
    private Optional<RulesInForce> awaitNextRules() {
        long epoch = store.position() + 1;
        if (!state.changed().await(() -> state.rulesAt(epoch).isPresent(), pollMillis())
                && epoch <= state.progress().archived()) {
            throw new TercetException(ErrorCode.TRIMMED, "the rules of epoch " + epoch + " are gone");
        }
        return state.rulesAt(epoch);
    }

    private long pollMillis() {
        return platform.tuning().deadlines().pollMillis;
    }

    private void compute(Stint stint, Merge.Step step) {
        for (Merge.Epoch next : step.epochs()) {
            stepThrough(stint, next.epoch() - 1);
            close(stint, next);
        }
        stepThrough(stint, step.through());
        if (step.through() > store.position()) {
            commit(Chunk.empty(step.through()));
        }
    }

    /** Closes the epochs that have a step of departures or of a transfer, but nothing from the lanes. */
    private void stepThrough(Stint stint, long last) {
        for (long epoch; (epoch = nextStep(stint)) <= last; ) {
            close(stint, new Merge.Epoch(epoch, List.of()));
        }
    }

    private long nextStep(Stint stint) {
        return Math.min(agenda.nextStep(store.position(), stint.calendar), stint.transfers.nextStep(store.position()));
    }

    private void close(Stint stint, Merge.Epoch next) {
        long epoch = next.epoch();
        long beganMillis = platform.scheduler().monotonicMillis();
        stopwatch.enter(Stage.COMPUTING);
        long ownMillis = stopwatch.ownMillis();
        Milestone.BEGUN.pass(epoch, part);
        scout.reach(epoch, agenda, stint.calendar);
        EpochCloser.Closed closed;
        try (BulkWriter bulk = new BulkWriter(node, part, credits.bulk().draft(epoch), stint.format)) {
            closed = new EpochCloser(
                            platform.scheduler(),
                            scope,
                            store,
                            stint.exchange,
                            codec,
                            bulk,
                            stopwatch,
                            clues,
                            part.index(),
                            epoch)
                    .close(next.payloads(), agenda, stint.calendar, stint.transfers, stint.format);
        }
        sketcher.remember(epoch, closed.dealt());
        copyCost.addRecords(closed.dealt().count());
        records += closed.dealt().count();
        agenda = closed.agenda();
        Milestone.CLOSED.pass(epoch, part, closed.dealt().count(), stopwatch.ownMillis() - ownMillis);
        byte[] sum = closed.credits();
        commit(new Chunk(epoch, sum.length == 0 ? List.of() : List.of(new Chunk.Item(epoch, sum))));
        cost.add(closed.entries(), platform.scheduler().monotonicMillis() - beganMillis - closed.siftingMillis());
        work += closed.dealt().bytes();
    }

    /** The credits go first, because the tallies are waiting for them. */
    private void commit(Chunk epochCredits) {
        stopwatch.enter(Stage.LOGGING);
        credits.append(credited, epochCredits);
        credited = epochCredits.through();
        copyCost.addOutput(epochCredits.bytes(), store.commit(epochCredits.through()));
        stopwatch.enter(Stage.IDLE);
    }
}
