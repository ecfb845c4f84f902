package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps the date of an edge that is there already at that of its first call (journal/first-calls.md). A record with an
 * earlier date lowers it. The record that spares an edge from an erasure replaces it, since the earlier calls are erased.
 *
 * <p>The entry moves out with its old value and in with the new one, so logs, rewinds and reads of the past need nothing
 * of their own. The log says which dates were lowered, and the scans for rings read that when they get there.
 */
final class Redating {
    /** In the place of a record's age. */
    private static final int LOWERS = 0;

    private static final int REPLACES = 1;

    private static final class Moved {
        private final Entries entries = new Entries();
        private final LongList values = new LongList();

        void add(Entries source, int index, long value) {
            entries.add(source.key(index), source.neighbour(index));
            values.add(value);
        }
    }

    private final Calendar calendar;
    private final Erasures erasures;
    private final HalfEpoch half;
    private final Valuation valuation;
    private final Dates shown;
    private final int minute;

    Redating(Calendar calendar, long epoch, Erasures erasures) {
        this.calendar = calendar;
        this.erasures = erasures;
        this.half = HalfEpoch.arrivalsOf(epoch);
        this.valuation = new Valuation(calendar, epoch);
        this.shown = Dates.shownAt(calendar.stampOf(epoch));
        this.minute = Dates.of(calendar.stampOf(epoch));
    }

    /** The same for all groups. No edge has a date after the present minute, so calls of that minute lower none. */
    boolean isNeededFor(Arrivals arrivals) {
        return erasures.maySpare() || (arrivals.earliestDate() < minute && arrivals.latestDate() != Dates.NONE);
    }

    /** The same for all groups. If so, the list can also give the new edges their dates, as a {@link Valuation} needs. */
    boolean listsAllEarlier(Arrivals arrivals) {
        return !erasures.maySpare() && arrivals.earliestDate() != Dates.NONE;
    }

    /** Visits those of a pass's records that may change a date. The erasures must not have admitted them yet. */
    void list(ShardGroup group, Arrivals arrivals, int pass, Forgetting.Sender sender) {
        erasures.sortSpared();
        int before = Math.max(minute, arrivals.latestDate());
        arrivals.forEach(pass, (smaller, larger, date) -> {
            if (!group.duty.holds(smaller, larger) || erasures.drops(smaller, larger)) {
                return;
            }
            if (erasures.wouldSpare(group, smaller, larger)) {
                sender.send(smaller, larger, Value.of(REPLACES, date));
            } else if (date != Dates.NONE && date < before) {
                sender.send(smaller, larger, Value.of(LOWERS, date));
            }
        });
    }

    /** @param records sorted: the earliest that was listed for each edge whose value this group would hold */
    List<Changes> changes(ShardGroup group, Parcel records, boolean marksLowerings) {
        long[] states = new long[records.entries.size()];
        int strands = group.grouping.strandsFor(states.length);
        group.inStrands(
                strands, strand -> lookUp(group, records, placesOf(group, records.entries, strand, strands), states));
        Moved before = new Moved();
        Map<Changes.Cause, Moved> after = new EnumMap<>(Changes.Cause.class);
        for (int i = 0; i < states.length; i++) {
            int date = Value.date(records.value(i));
            int stored = Value.date(states[i]);
            boolean replaces = Value.age(records.value(i)) == REPLACES;
            if (Value.isPresent(states[i]) && (replaces || asShown(date) < asShown(stored))) {
                // Otherwise a backfill of the same calls, with slightly earlier times, would hide a ring.
                int next = !replaces && Dates.isLive(shown.fade(stored)) ? Dates.live(date) : date;
                Changes.Cause cause = replaces || !marksLowerings ? Changes.Cause.MOVE_IN : lowering(stored, date);
                before.add(records.entries, i, valuation.faded(states[i]));
                after.computeIfAbsent(cause, _ -> new Moved())
                        .add(records.entries, i, valuation.faded(Value.of(Value.age(states[i]), next)));
            }
        }
        ChangeList log = new ChangeList(group, half).add(Changes.Cause.MOVE_OUT, before.entries, before.values.values);
        after.forEach((cause, moved) -> log.add(cause, moved.entries, moved.values.values));
        return log.toList();
    }

    private static LongList placesOf(ShardGroup group, Entries entries, int strand, int strands) {
        LongList places = new LongList();
        for (int from = 0, to; from < entries.size(); from = to) {
            to = FileLookup.endOfShard(group, entries, from);
            if (group.grouping.strandOf(group.sharding.shardOfKey(entries.key(from)), strands) == strand) {
                IntStream.range(from, to).forEach(places::add);
            }
        }
        return places;
    }

    /**
     * Sets the states of those among some records that may change a date. Only whole pages have dates, but a file has none
     * after its own epoch. So a call that was made since then is settled by the layers in memory.
     */
    private void lookUp(ShardGroup group, Parcel records, LongList places, long[] states) {
        Rows rows = new Rows();
        long[] edits = rows.edits(group, records.entries.select(places));
        LongList doubtful = new LongList();
        for (int i = 0; i < places.size; i++) {
            int place = (int) places.values[i];
            int inFile = latestIn(group.shardOf(records.entries.key(place)).file());
            long value = records.value(place);
            if (Value.age(value) == REPLACES || Value.date(value) < Math.max(inFile, Value.date(edits[i]))) {
                doubtful.add(place);
            }
        }
        long[] found = rows.states(group, records.entries.select(doubtful), true);
        for (int i = 0; i < found.length; i++) {
            states[(int) doubtful.values[i]] = found[i];
        }
    }

    /** A restored file has the calls up to its backup's watermark, which may lie within the next epoch. */
    private int latestIn(ShardFile file) {
        return file.hasDates() ? Dates.of(calendar.stampOf(file.identity().epoch() + 1)) : Dates.NONE;
    }

    /** Even a call from long ago may matter: the triangles that its edge seemed to close were closed by other edges. */
    private Changes.Cause lowering(int stored, int date) {
        return Dates.isLive(date) && stored >= shown.minutesFrom() ? Changes.Cause.LOWERED_LIVE : Changes.Cause.LOWERED;
    }

    /** How much more of a date is stored depends on when this replica has rewritten its files. */
    private long asShown(int date) {
        return Dates.stampOf(shown.fade(date));
    }
}
