package dev.tercet.graph;

import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * What erasures and retention add to one group's epoch. Its caller takes these steps in order, and all groups of the
 * duty take the same rounds. With retention off and no erasure under way, none of the steps does any work.
 *
 * <pre>
 * {@link #depart}   finds the edges that are due, and takes them through passes of departures
 * {@link #arrive}   sifts the epoch's records, renews the ages and dates of old edges, and takes the rest through passes of arrivals
 * {@link #finish}   applies their changes, and brings the agenda up to date
 * </pre>
 *
 * A pass holds all its records on the heap, so a large half-epoch takes several. Each sees the changes of those before
 * it, just as an epoch does, and so the sum of their credits does not depend on how the records were divided.
 */
public final class Forgetting {
    /** One group, and its way to the duty's other groups. */
    public interface Team {
        <T> T compute(Function<ShardGroup, T> work);

        /** Sends one message to each group, and returns one from each. */
        List<byte[]> swap(List<byte[]> messages);

        /** Runs a whole pass, without applying its changes. */
        Pass.Outcome pass(HalfEpoch half, Valuation valuation, Function<ShardGroup, Pass.Share> share);

        void apply(List<Changes> changes);
    }

    interface Sender {
        void send(long smaller, long larger, long value);
    }

    /** Before this format, due edges and the records of hubs had rounds of their own before each pass. */
    private static final int FEW_ROUNDS_FORMAT = 11;

    private static final int EXPIRED = 0;
    private static final int ERASED = 1;

    private final Team team;
    private final Calendar calendar;
    private final long epoch;
    private final boolean hasFewRounds;
    private final Agenda before;
    private final Erasures erasures;
    private Agenda agenda;
    private boolean sweptInVain;

    /**
     * @param begun the erasures that the lanes have in this epoch
     * @param format of the epoch's rules
     */
    public Forgetting(Team team, Calendar calendar, Agenda before, long epoch, List<Erasure> begun, int format) {
        this.hasFewRounds = format >= FEW_ROUNDS_FORMAT;
        this.team = team;
        this.calendar = calendar;
        this.epoch = epoch;
        this.before = before;
        this.agenda = before.beginning(begun, epoch);
        this.erasures = new Erasures(agenda.erasures(), epoch, calendar.stepEpochs());
    }

    public Credits depart() {
        boolean sweeps = calendar.isOn() && hasStepOfSweep();
        if (!sweeps && !erasures.hasStep()) {
            return Credits.NONE;
        }
        Pass.Outcome outcome = hasFewRounds && !erasures.hasStep() ? expireWhereFound() : departAtSmallerEnds(sweeps);
        team.apply(outcome.changes());
        return outcome.credits();
    }

    /** The first pass takes as many as it may where they were found, which is usually all. */
    private Pass.Outcome expireWhereFound() {
        DueEdges rest = new DueEdges(calendar.grouping());
        Pass.Outcome first = team.pass(HalfEpoch.departuresOf(epoch), new Valuation(calendar, epoch), group -> {
            Edges taken = new Edges(0);
            group.dueLists.forEachDue(calendar, epoch - 1, epoch, (key, larger) -> {
                if (taken.size() < group.grouping.passRecords()) {
                    taken.add(group.sharding.number(key), larger);
                } else {
                    rest.add(key, larger, EXPIRED);
                }
            });
            Pass.Backlog backlog = taken.size() == 0 ? Pass.Backlog.NONE : Pass.Backlog.TAKEN;
            return new Pass.Share(taken, Pass.Route.HELD, rest.isEmpty() ? backlog : Pass.Backlog.MORE);
        });
        sweptInVain = first.backlog() == Pass.Backlog.NONE;
        if (first.backlog() != Pass.Backlog.MORE) {
            return first;
        }
        Parcel next = receive(rest);
        return inPasses(1 + next.rounds(), pass -> pass == 0 ? first : depart(pass == 1 ? next : receive(rest)));
    }

    private Pass.Outcome departAtSmallerEnds(boolean sweeps) {
        DueEdges found = team.compute(group -> findDue(group, sweeps));
        Parcel first = receive(found);
        sweptInVain = first.rounds() == 0 && !erasures.hasStep();
        return sweptInVain
                ? new Pass.Outcome(Credits.NONE, List.of())
                : inPasses(first.rounds(), pass -> depart(pass == 0 ? first : receive(found)));
    }

    private Pass.Outcome depart(Parcel due) {
        return team.pass(
                HalfEpoch.departuresOf(epoch),
                new Valuation(calendar, epoch),
                group -> new Pass.Share(decide(group, due), Pass.Route.FORWARDED_FIRST));
    }

    private boolean hasStepOfSweep() {
        return before.nextSweep(epoch - 1, calendar) == epoch;
    }

    /** In an epoch without records, this may follow {@link #depart}. If that found nothing, the groups agree on a {@link Lull}. */
    public void lookAhead() {
        if (!sweptInVain) {
            return;
        }
        long reach = agenda.lull().nextReach(epoch, calendar.sweep());
        long own = team.compute(group -> group.dueLists.lullThrough(calendar, epoch, reach));
        byte[] message = ByteBuffer.allocate(Long.BYTES).putLong(own).array();
        long through = team.swap(Collections.nCopies(calendar.grouping().groups(), message)).stream()
                .mapToLong(bytes -> ByteBuffer.wrap(bytes).getLong())
                .min()
                .orElseThrow();
        if (through >= epoch + calendar.sweep().stride()) {
            agenda = agenda.with(new Lull(epoch, through));
        }
    }

    /** For an epoch that ends with a step of a transfer, whose edges may be due at any time. */
    public void endLull() {
        agenda = agenda.with(Lull.NONE);
    }

    /** Returns the credits, and the changes that have not been applied yet, which are for {@link #finish}. */
    public Pass.Outcome arrive(Arrivals arrivals) {
        Redating redating = new Redating(calendar, epoch, erasures);
        return inPasses(arrivals.passes(), pass -> {
            boolean redates = arrivals.changesDates() && redating.isNeededFor(arrivals);
            Parcel listed = redates ? redate(redating, arrivals, pass) : new Parcel();
            Parcel earlier =
                    redates && hasFewRounds && redating.listsAllEarlier(arrivals) ? listed : earlier(arrivals, pass);
            return team.pass(
                    HalfEpoch.arrivalsOf(epoch),
                    new Valuation(calendar, epoch, arrivals.latestDate(), earlier),
                    admit(_ -> arrivals.records(pass)));
        });
    }

    /** Returns the records that it has looked at. */
    private Parcel redate(Redating redating, Arrivals arrivals, int pass) {
        Parcel records = atHolders((group, sender) -> redating.list(group, arrivals, pass, sender));
        team.apply(team.compute(group -> redating.changes(group, records, arrivals.marksLowerings())));
        return records;
    }

    private Pass.Outcome inPasses(int passes, IntFunction<Pass.Outcome> run) {
        if (passes <= 1) {
            return run.apply(0);
        }
        CreditTotal total = new CreditTotal(calendar.grouping());
        for (int pass = 0; pass < passes; pass++) {
            Pass.Outcome outcome = run.apply(pass);
            team.compute(_ -> total.add(outcome.credits()));
            team.apply(outcome.changes());
        }
        return new Pass.Outcome(team.compute(_ -> total.toCredits()), List.of());
    }

    /** Most epochs have one date. In the others, the records with earlier ones than the latest are listed. */
    private Parcel earlier(Arrivals arrivals, int pass) {
        int latest = arrivals.latestDate();
        return arrivals.earliestDate() == latest
                ? new Parcel()
                : atHolders((_, sender) -> arrivals.forEach(pass, (smaller, larger, date) -> {
                    if (date < latest) {
                        sender.send(smaller, larger, Value.of(Ages.NONE, date));
                    }
                }));
    }

    /**
     * Brings some records to the groups that would hold their edges' values, and sorts them there. That takes a round if
     * there are hubs.
     */
    private Parcel atHolders(BiConsumer<ShardGroup, Sender> records) {
        record Listed(List<Parcel> byHolder, Parcel own, boolean hasHubs) {}
        Listed listed = team.compute(group -> {
            HubList hubs = new HubList(group);
            List<Parcel> byHolder = Parcel.forEachOf(group.grouping);
            records.accept(
                    group,
                    (smaller, larger, value) ->
                            byHolder.get(hubs.holder(smaller, larger)).add(group.sharding.key(smaller), larger, value));
            // Most stay here, and are never encoded.
            Parcel own = byHolder.get(group.index);
            List<Parcel> sent = byHolder.stream()
                    .map(parcel -> parcel == own ? new Parcel() : parcel)
                    .toList();
            return new Listed(sent, own, !hubs.isEmpty());
        });
        List<byte[]> received =
                listed.hasHubs ? team.swap(team.compute(_ -> Parcel.encode(listed.byHolder))) : List.of();
        return team.compute(_ -> {
            Parcel own = Parcel.decode(received, listed.own);
            own.sort();
            return own;
        });
    }

    /** Returns what gives the records for a pass of arrivals. */
    private Function<ShardGroup, Pass.Share> admit(Function<ShardGroup, Edges> records) {
        Function<ShardGroup, Edges> sifted = group -> erasures.admit(group, records.apply(group));
        if (!calendar.isOn()) {
            Pass.Route route = hasFewRounds ? Pass.Route.FORWARDED_BESIDE : Pass.Route.FORWARDED_FIRST;
            return group -> new Pass.Share(sifted.apply(group), route);
        }
        agenda = agenda.activeAt(epoch);
        if (hasFewRounds) {
            return group -> new Pass.Share(sifted.apply(group), Pass.Route.RENEWING);
        }
        record Begun(Ages ages, Edges records, List<byte[]> forwarded) {}
        Begun begun = team.compute(group -> {
            Ages ages = new Ages(group, calendar, HalfEpoch.arrivalsOf(epoch));
            Edges admitted = sifted.apply(group);
            return new Begun(ages, admitted, ages.hasHubs() ? ages.forward(admitted) : List.of());
        });
        List<byte[]> forwarded = begun.ages.hasHubs() ? team.swap(begun.forwarded) : List.of();
        Ages.Renewal renewal = team.compute(_ -> begun.ages.renew(begun.records, forwarded));
        team.apply(renewal.changes());
        return _ -> new Pass.Share(renewal.uncertain(), Pass.Route.FORWARDED_FIRST);
    }

    /** Applies the changes of the arrivals. */
    public void finish(List<Changes> ofArrivals) {
        HalfEpoch half = HalfEpoch.arrivalsOf(epoch);
        team.apply(ofArrivals);
        if (calendar.clearsAges() && hasStepOfSweep()) {
            team.apply(team.compute(group -> new Ages(group, calendar, half).clear()));
        }
        if (agenda.erasures().isEmpty() && agenda.equals(before)) {
            return;
        }
        team.apply(team.compute(group -> {
            agenda = new Agenda(erasures.unfinished(group), agenda.activeThrough(), agenda.lull());
            Entries lost = new Entries();
            Entries gained = erasures.spared;
            before.compare(agenda, group, lost, gained);
            lost.sort();
            gained.sort();
            return new ChangeList(group, half)
                    .add(Changes.Cause.MOVE_OUT, lost)
                    .add(Changes.Cause.MOVE_IN, gained)
                    .toList();
        }));
    }

    /** The numbers whose erasure is done in this epoch. What they closed before it shows in no later surge. */
    public List<Long> erased() {
        return erasures.ending();
    }

    /** After {@link #finish}, that of the next epoch. */
    public Agenda agenda() {
        return agenda;
    }

    private DueEdges findDue(ShardGroup group, boolean sweeps) {
        DueEdges due = new DueEdges(group.grouping);
        if (sweeps) {
            group.dueLists.forEachDue(calendar, epoch - 1, epoch, (key, larger) -> due.add(key, larger, EXPIRED));
        }
        erasures.forEachDue(group, (key, larger, _) -> due.add(key, larger, ERASED));
        return due;
    }

    private Parcel receive(DueEdges found) {
        List<byte[]> received = team.swap(team.compute(_ -> found.nextRound()));
        return team.compute(_ -> Parcel.decode(received));
    }

    private Edges decide(ShardGroup group, Parcel due) {
        Edges departing = new Edges(due.entries.size());
        for (int i = 0; i < due.entries.size(); i++) {
            long smaller = group.sharding.number(due.entries.key(i));
            if (due.value(i) == EXPIRED || erasures.removes(group, smaller, due.entries.neighbour(i))) {
                departing.add(smaller, due.entries.neighbour(i));
            }
        }
        return departing;
    }
}
