package dev.tercet.reads;

import dev.tercet.cluster.ClusterState;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Shard;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.store.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Reads one replica of a part at an epoch. It takes {@link Excerpt}s while the shards are locked, and moves them to the
 * epoch afterwards. Each turn at the lock is short, and only one reader at a time waits for it, so a leader is held up
 * for no longer than one turn.
 */
final class PartReader {
    private final Platform platform;
    private final Scheduler scheduler;
    private final QueryTuning tuning;
    private final long pollMillis;
    private final Counters counters;
    private final ReadBudget budget;
    private final RowRoom room;
    private final ClusterState state;
    private final Part part;
    private final Function<Part, PartStore> stores;
    private final Mutex turns;
    private final ChangeIndex changes;
    private final ChangeIndex changesWithAges;
    private int readers;

    PartReader(Platform platform, ReadBudget budget, ClusterState state, Part part, Function<Part, PartStore> stores) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().query();
        this.pollMillis = platform.tuning().deadlines().pollMillis;
        this.counters = platform.counters();
        this.budget = budget;
        this.room = new RowRoom(platform, budget);
        this.state = state;
        this.part = part;
        this.stores = stores;
        this.turns = new Mutex(scheduler);
        this.changes = new ChangeIndex(platform, budget, false);
        this.changesWithAges = new ChangeIndex(platform, budget, true);
    }

    RowQuestion.Reply rows(RowQuestion question) {
        long epoch = Math.max(question.epoch(), state.record().origin());
        // The edges on which a cluster was founded have no dates.
        long since = Math.min(epoch, Math.max(question.since(), state.record().firstEpoch()));
        if (since < epoch) {
            requireDates(since, epoch);
        }
        long most = mostEntriesOf(question);
        return admit(
                epoch,
                (store, read) -> room.atPart(Math.min(most, question.mostEntries()), read, () -> {
                    RowReads reads = new RowReads(store.grouping(), part.index(), question, since, epoch, most);
                    return rows(store, read, reads, question.numbers().length);
                }));
    }

    /** The asker holds the replies of all parts at once, and asks again for rows that were cut short. */
    private long mostEntriesOf(RowQuestion question) {
        if (question.candidates().isEmpty()) {
            return room.mostEntries() / state.record().layout().parts();
        }
        return question.namesItsEntries() ? question.mostEntries() : room.mostEntries();
    }

    private RowQuestion.Reply rows(PartStore store, Read read, RowReads reads, int count) {
        List<Visit> visits = new ArrayList<>();
        for (int first = 0; first < count; first += tuning.rowsPerTurn) {
            int from = first;
            int to = Math.min(count, from + tuning.rowsPerTurn);
            visits.addAll(take(store, read, (shards, staged) -> reads.take(shards, staged, from, to)));
        }
        changes.show(store, read, visits);
        return read.offload(reads::reply);
    }

    GraphCalls.ScannedEdges edges(GraphCalls.ScanEdges ask) {
        return scan(ask, false);
    }

    /** Ages are moved to the epoch as entries are, and read by the settings that were in force then. */
    GraphCalls.ScannedEdges edgesWithAges(GraphCalls.ScanEdges ask) {
        return scan(ask, true);
    }

    private GraphCalls.ScannedEdges scan(GraphCalls.ScanEdges ask, boolean withAges) {
        long epoch = Math.max(ask.epoch(), state.record().origin());
        long most = Math.min(EdgeReads.MOST_ENTRIES, platform.heapBytes() / tuning.heapBytesPerListedEdge);
        long bytes = most * tuning.bytesPerExportedEntry;
        return admit(
                epoch,
                (store, read) -> budget.heap()
                        .holding(HeapRoom.Level.PART, bytes, read, () -> scan(store, read, ask, withAges, most)));
    }

    /** @param most how many entries it may hold, and how many of their changes */
    private GraphCalls.ScannedEdges scan(
            PartStore store, Read read, GraphCalls.ScanEdges ask, boolean withAges, long most) {
        long epoch = Math.max(ask.epoch(), state.record().origin());
        EdgeReads reads = new EdgeReads(store.grouping(), state.homes(), state.planAt(epoch), ask, epoch);
        reads.limitEntries(most);
        List<Visit> visits = new ArrayList<>();
        long endMillis = scheduler.monotonicMillis() + tuning.searchMillis;
        while (reads.wantsMore() && (visits.isEmpty() || scheduler.monotonicMillis() < endMillis)) {
            visits.addAll(take(store, read, (shards, staged) -> {
                Visit visit = reads.take(shards, tuning.entriesPerTurn);
                if (withAges) {
                    visit.takeValues(shards.apply(visit.shard()), staged);
                }
                return List.of(visit);
            }));
        }
        visits.forEach(visit -> visit.excerpt().limitChanges((int) Math.ceilDiv(most, visits.size())));
        (withAges ? changesWithAges : changes).show(store, read, visits);
        if (!withAges) {
            return read.offload(() -> reads.reply(List.of()));
        }
        Settings settings = state.record().settings();
        Calendar calendar = new Calendar(state.pastRules(epoch).retention(), settings, store.grouping());
        Dates shown = Dates.shownAt(settings.stampOf(epoch));
        IntToLongFunction firstSeen = GraphCalls.firstSeenIn(state.record().format());
        return read.offload(() -> reads.reply(List.of(
                (visit, entry) -> settings.stampOf(visit.lastSeen(calendar, entry)),
                (visit, entry) -> firstSeen.applyAsLong(shown.fade(visit.date(entry.key(), entry.neighbour()))))));
    }

    EdgeChanges.Listed changes(GraphCalls.ListChanges ask) {
        return readChanges(
                ask.after().epoch() - 1, ask.upTo(), log -> log.after(ask.after(), ask.most(), ask.withValues()));
    }

    GraphCalls.ChangedEdges changesInWholeEpochs(GraphCalls.ScanChanges ask) {
        return readChanges(ask.since(), ask.upTo(), log -> log.inWholeEpochs(ask.since(), ask.withValues()));
    }

    LoweredEdges lowered(Lowerings.Stretch ask, boolean onlyLive) {
        return admit(ask.through(), (store, read) -> LoweredEdges.read(platform, store, read, ask, onlyLive));
    }

    private <T> T readChanges(long since, GraphCalls.ScanEdges upTo, Function<ChangeReads, T> work) {
        requireSameCounters(since, upTo.epoch());
        return admit(upTo.epoch(), (store, read) -> work.apply(new ChangeReads(platform, state, store, read, upTo)));
    }

    /** An edge that has gone to a part which an export has already passed is not among that part's changes. */
    private void requireSameCounters(long since, long epoch) {
        if (!state.assignmentAt(since).owners().equals(state.assignmentAt(epoch).owners())) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE, "edges have changed duties since this export began; start it again");
        }
    }

    /** A copied edge has no date. Triples change owners only once no history reaches back to the copy. */
    private void requireDates(long since, long epoch) {
        long settledAt = state.assignmentAt(epoch).settledAt();
        if (settledAt > 0 && since < Math.min(epoch, settledAt) - state.record().historyEpochs()) {
            throw new TercetException(ErrorCode.HISTORY_GONE, "the plan has changed since then");
        }
    }

    private List<Visit> take(
            PartStore store, Read read, BiFunction<IntFunction<Shard>, List<Changes>, List<Visit>> work) {
        read.awaitTurn();
        PartStore.Reading<List<Visit>> reading = turns.get(() -> store.readWithStaged(work));
        if (reading.staged().isEmpty()) {
            reading.value().forEach(visit -> visit.takenAt(reading));
        } else {
            read.offload(() -> reading.value().forEach(visit -> visit.takenAt(reading)));
        }
        return reading.value();
    }

    private <T> T admit(long epoch, BiFunction<PartStore, Read, T> work) {
        if (readers >= tuning.maxGraphReaders) {
            counters.increment(Counter.GRAPH_READS_REFUSED);
            throw new TercetException(ErrorCode.OVERLOADED, state.self() + " has too many listings under way");
        }
        readers++;
        try {
            Read read = budget.begin(tuning.graphTimeoutMillis);
            return work.apply(storeAt(epoch), read);
        } finally {
            readers--;
        }
    }

    /** A follower is often an epoch or two behind T, and is waited for. */
    private PartStore storeAt(long epoch) {
        PartStore store = stores.apply(part);
        long startMillis = scheduler.monotonicMillis();
        while (store.logged() < epoch) {
            if (epoch - store.logged() > state.record().epochs(tuning.replicaBehindMillis)
                    || scheduler.monotonicMillis() - startMillis >= tuning.replicaBehindMillis) {
                throw new TercetException(ErrorCode.NOT_READY, "the graph on " + state.self() + " is catching up");
            }
            scheduler.sleep(pollMillis);
        }
        return store;
    }
}
