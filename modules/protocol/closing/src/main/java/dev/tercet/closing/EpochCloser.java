package dev.tercet.closing;

import dev.tercet.graph.Agenda;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Forgetting;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.graph.Letters;
import dev.tercet.graph.Message;
import dev.tercet.graph.Pass;
import dev.tercet.graph.ShardGroup;
import dev.tercet.graph.Valuation;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import dev.tercet.model.Dates;
import dev.tercet.model.Sections;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Stage;
import dev.tercet.store.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes one part through one epoch, in step with the duty's other parts. */
final class EpochCloser implements Forgetting.Team {
    /**
     * @param credits the whole duty's, for this part's subscribers, and then what this part copies to other duties
     * @param entries how many this part has gained or lost with the edges that arrived or departed
     * @param siftingMillis the time for the records outside their passes. Under retention, that is what repeats cost.
     */
    record Closed(byte[] credits, Agenda agenda, long entries, Shares dealt, long siftingMillis) {}

    /** What one step of a pass leaves: either messages to send, or the outcome. */
    private record Step(Pass pass, List<Message> messages, List<byte[]> encoded, Pass.@Nullable Outcome outcome) {}

    /** Before this format, leaders took every step of the sweep. */
    private static final int LULLS_FORMAT = 10;

    private final Scheduler scheduler;
    private final Scope scope;
    private final PartStore store;
    private final Exchange exchange;
    private final CreditCodec codec;
    private final BulkWriter bulk;
    private final Stopwatch stopwatch;
    private final ClueBox clues;
    private final int index;
    private final long epoch;
    private int earliestLive;
    private int rounds;
    private boolean hasLargeRounds;
    private long entries;
    private long passMillis;

    EpochCloser(
            Scheduler scheduler,
            Scope scope,
            PartStore store,
            Exchange exchange,
            CreditCodec codec,
            BulkWriter bulk,
            Stopwatch stopwatch,
            ClueBox clues,
            int index,
            long epoch) {
        this.scheduler = scheduler;
        this.scope = scope;
        this.store = store;
        this.exchange = exchange;
        this.codec = codec;
        this.bulk = bulk;
        this.stopwatch = stopwatch;
        this.clues = clues;
        this.index = index;
        this.epoch = epoch;
    }

    /**
     * Stages the epoch's changes in the store.
     *
     * @param shares this part's records, as the {@link Dealer} of each lane packed them. There are none in
     *     an epoch that only has a step of departures or of a transfer.
     */
    Closed close(List<byte[]> shares, Agenda agenda, Calendar calendar, Transfers transfers, int format) {
        Shares dealt = new Shares(shares, store.grouping(), calendar.stampOf(epoch), format);
        clues.earn(dealt.count());
        hasLargeRounds = dealt.allowsLargeRounds();
        earliestLive = dealt.areAllLive() ? dealt.earliestDate() : Dates.NONE;
        Forgetting forgetting = new Forgetting(this, calendar, agenda, epoch, dealt.erasures(), format);
        Credits departures = forgetting.depart();
        // Copied edges count as records do, in that the sweep for expired edges must not end before they have left.
        boolean hasTransfer = transfers.hasStep(epoch);

        if (hasTransfer) {
            forgetting.endLull();
        } else if (shares.isEmpty() && format >= LULLS_FORMAT) {
            forgetting.lookAhead();
        }
        long beforeArrivals = millisOutsidePasses();
        Pass.Outcome arrivals =
                shares.isEmpty() && !hasTransfer ? new Pass.Outcome(Credits.NONE, List.of()) : forgetting.arrive(dealt);
        long siftingMillis = millisOutsidePasses() - beforeArrivals;
        Supplier<byte[]> credits = () -> sumOverParts(arrivals.credits(), departures, forgetting.erased(), format);
        List<byte[]> sections = new ArrayList<>();
        if (hasTransfer) {
            forgetting.finish(arrivals.changes());
            sections.addAll(transfers.step(this, calendar, forgetting.agenda(), epoch, stopwatch));
            sections.addFirst(stopwatch.during(Stage.CREDITING, credits));
        } else {
            // The next epoch waits for both of these, so they run side by side.
            CompletableFuture<byte[]> sum = scope.async(credits);
            forgetting.finish(arrivals.changes());
            sections.add(stopwatch.during(Stage.CREDITING, () -> scheduler.await(sum)));
        }
        return new Closed(Sections.select(sections, Sections.ALL), forgetting.agenda(), entries, dealt, siftingMillis);
    }

    /** A clock that stands still during passes. */
    private long millisOutsidePasses() {
        return scheduler.monotonicMillis() - passMillis;
    }

    @Override
    public <T> T compute(Function<ShardGroup, T> work) {
        return store.compute(work);
    }

    @Override
    public List<byte[]> swap(List<byte[]> messages) {
        return swap(messages, Letters::areSameParcels);
    }

    private List<byte[]> swap(List<byte[]> messages, BiPredicate<byte[], byte[]> haveSameEffect) {
        return stopwatch.during(
                Stage.EXCHANGING, () -> exchange.swap(new Round(epoch, rounds++), messages, haveSameEffect));
    }

    @Override
    public void apply(List<Changes> changes) {
        if (changes.isEmpty()) {
            return;
        }
        stopwatch.enter(Stage.APPLYING);
        store.stage(changes);
        entries += changes.stream()
                .filter(some -> !some.isMove())
                .mapToLong(Changes::size)
                .sum();
        stopwatch.enter(Stage.COMPUTING);
    }

    @Override
    public Pass.Outcome pass(HalfEpoch half, Valuation valuation, Function<ShardGroup, Pass.Share> share) {
        long beganMillis = scheduler.monotonicMillis();
        int looks = clues.looks();
        Step step = store.compute(group -> {
            Pass pass = group.begin(half, valuation);
            pass.overflowInto(bulk.overflowOf(half));
            if (hasLargeRounds) {
                pass.allowLargeRounds();
            }
            pass.allowLooks(looks);
            pass.allowSlowClues(earliestLive);
            return step(pass, half, pass.deduplicate(share.apply(group)));
        });
        if (!half.departures() && valuation.hasAges()) {
            // That step is mostly the lookups of repeats.
            beganMillis = scheduler.monotonicMillis();
        }
        while (step.outcome == null) {
            Step sent = step;
            List<byte[]> received = swap(sent.encoded, Letters::areSameMessages);
            step = store.compute(_ -> step(sent.pass, half, sent.pass.exchange(decode(received, sent.messages))));
        }
        clues.add(step.pass.clues(), step.pass.looksTaken());
        passMillis += scheduler.monotonicMillis() - beganMillis;
        return step.outcome;
    }

    /** Takes the epoch's last round. */
    private byte[] sumOverParts(Credits arrivals, Credits departures, List<Long> erased, int format) {
        List<byte[]> own = bulk.split(codec, arrivals, departures, erased);
        List<byte[]> all =
                exchange.swap(Round.lastOf(epoch), own, (one, other) -> BulkWriter.areSame(codec, one, other));
        return scheduler.offload(() -> BulkWriter.sum(codec, all, format));
    }

    /** A part's message to itself is never encoded. */
    private Step step(Pass pass, HalfEpoch half, List<Message> messages) {
        List<byte[]> encoded = new ArrayList<>(messages.size());
        for (int receiver = 0; receiver < messages.size(); receiver++) {
            encoded.add(receiver == index ? new byte[0] : messages.get(receiver).encode());
        }
        return new Step(pass, messages, encoded, messages.isEmpty() ? finish(pass, half) : null);
    }

    private Pass.Outcome finish(Pass pass, HalfEpoch half) {
        Pass.Outcome all = pass.finish();
        return new Pass.Outcome(bulk.overflowOf(half).afterPass(all.credits()), all.changes(), all.backlog());
    }

    private List<Message> decode(List<byte[]> received, List<Message> sent) {
        List<Message> inbox = new ArrayList<>(received.size());
        for (int sender = 0; sender < received.size(); sender++) {
            inbox.add(sender == index ? sent.get(index) : Message.decode(received.get(sender)));
        }
        return inbox;
    }
}
