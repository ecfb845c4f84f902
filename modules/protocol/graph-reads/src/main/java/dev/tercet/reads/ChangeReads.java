package dev.tercet.reads;

import dev.tercet.api.ExportTable;
import dev.tercet.cluster.ClusterState;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Value;
import dev.tercet.model.Dates;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.Scheduler;
import dev.tercet.reads.EdgeChanges.Place;
import dev.tercet.store.PartStore;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** Reads one page of a part's changed edges from its log. */
final class ChangeReads {
    /** The log is read in stretches that grow to this many epochs, so that little is read beyond a page's end. */
    private static final int LONGEST_STRETCH = 256;

    private interface Visitor {
        /** With the last two columns of a row of {@link ExportTable#AGES}. */
        void change(Place place, long lastSeen, long firstSeen);
    }

    private final Scheduler scheduler;
    private final long endMillis;
    private final PartStore store;
    private final Read read;
    private final GraphCalls.ScanEdges upTo;
    private final EdgeReads edges;
    private final Calendar calendar;
    private final Dates shown;
    private final IntToLongFunction firstSeen;

    ChangeReads(Platform platform, ClusterState state, PartStore store, Read read, GraphCalls.ScanEdges upTo) {
        long epoch = upTo.epoch();
        this.scheduler = platform.scheduler();
        this.endMillis = scheduler.monotonicMillis() + platform.tuning().query().searchMillis;
        this.store = store;
        this.read = read;
        this.upTo = upTo;
        this.edges = new EdgeReads(store.grouping(), state.homes(), state.planAt(epoch), upTo, epoch);
        this.calendar =
                new Calendar(state.pastRules(epoch).retention(), state.record().settings(), store.grouping());
        this.firstSeen = GraphCalls.firstSeenIn(state.record().format());
        this.shown = Dates.shownAt(calendar.stampOf(epoch));
    }

    EdgeChanges.Listed after(Place after, int most, boolean withValues) {
        EdgeChanges found = new EdgeChanges(Place.endOf(upTo.epoch()), upTo.limit(), most);
        LongSupplier last = () -> Math.min(upTo.epoch(), found.through().epoch());
        long through = scan(after.epoch() - 1, last, withValues, (place, lastSeen, date) -> {
            if (place.compareTo(after) <= 0) {
                return;
            }
            if (lastSeen == ExportTable.NONE) {
                found.lose(place, date);
            } else if (date == ExportTable.NONE) {
                found.renew(place, lastSeen);
            } else {
                found.gain(place, lastSeen, date);
            }
        });
        return read.offload(() -> found.list(through));
    }

    /** As format 9 lists them: in the order of the log, through the epoch that takes the page to its limit. */
    GraphCalls.ChangedEdges inWholeEpochs(long since, boolean withValues) {
        LongStream.Builder rows = LongStream.builder();
        long[] last = {upTo.epoch()};
        int[] listed = {0};
        long through = scan(since, () -> last[0], withValues, (place, lastSeen, date) -> {
            last[0] = ++listed[0] == upTo.limit() ? place.epoch() : last[0];
            rows.add(place.smaller()).add(place.larger());
            if (withValues) {
                rows.add(lastSeen).add(date);
            }
        });
        return new GraphCalls.ChangedEdges(rows.build().toArray(), Math.min(through, last[0]));
    }

    /**
     * Returns the epoch through which it has read.
     *
     * @param last the last epoch that is wanted, which the visitor may lower
     */
    private long scan(long since, LongSupplier last, boolean withValues, Visitor visitor) {
        long through = since;
        for (int stretch = 1;
                through < last.getAsLong() && (through == since || scheduler.monotonicMillis() < endMillis);
                stretch = Math.min(LONGEST_STRETCH, 2 * stretch)) {
            long after = through;
            through = Math.min(last.getAsLong(), after + stretch);
            store.scan(after, through, edges::hasReached, read, changes -> {
                if (changes.half().epoch() <= last.getAsLong() && (withValues || !changes.isOfAges())) {
                    visit(changes, visitor);
                }
            });
        }
        return through;
    }

    private void visit(Changes changes, Visitor visitor) {
        long at = changes.half().epoch();
        edges.forEachEarlier(
                changes,
                (key, neighbour, change) -> visitor.change(
                        new Place(at, store.sharding().number(key), neighbour),
                        changes.removes()
                                ? ExportTable.NONE
                                : calendar.stampOf(calendar.lastSeenAfter(key, neighbour, change, at, upTo.epoch())),
                        changes.isOfAges() ? ExportTable.NONE : firstSeen.applyAsLong(shown.fade(Value.date(change)))));
    }
}
