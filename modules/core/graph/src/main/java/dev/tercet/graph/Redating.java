package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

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

    private final Erasures erasures;
    private final HalfEpoch half;
    private final Valuation valuation;
    private final Dates shown;
    private final int minute;

    Redating(Calendar calendar, long epoch, Erasures erasures) {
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

    /** Visits those of a pass's records that may change a date. The erasures must not have admitted them yet. */
    void list(ShardGroup group, Arrivals arrivals, int pass, Forgetting.Sender sender) {
        erasures.sortSpared();
        arrivals.forEach(pass, (smaller, larger, date) -> {
            if (!group.duty.holds(smaller, larger) || erasures.drops(smaller, larger)) {
                return;
            }
            if (erasures.wouldSpare(group, smaller, larger)) {
                sender.send(smaller, larger, Value.of(REPLACES, date));
            } else if (date != Dates.NONE && date < minute) {
                sender.send(smaller, larger, Value.of(LOWERS, date));
            }
        });
    }

    /** @param records sorted: the earliest that was listed for each edge whose value this group would hold */
    List<Changes> changes(ShardGroup group, Parcel records, boolean marksLowerings) {
        long[] states = new Rows().states(group, records.entries, true);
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

    /** Even a call from long ago may matter: the triangles that its edge seemed to close were closed by other edges. */
    private Changes.Cause lowering(int stored, int date) {
        return Dates.isLive(date) && stored >= shown.minutesFrom() ? Changes.Cause.LOWERED_LIVE : Changes.Cause.LOWERED;
    }

    /** How much more of a date is stored depends on when this replica has rewritten its files. */
    private long asShown(int date) {
        return Dates.stampOf(shown.fade(date));
    }
}
