package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.List;

/**
 * Keeps the date of an edge that is there already at that of its first call (journal/first-calls.md). A record with an
 * earlier date lowers it. The record that spares an edge from an erasure replaces it, since the earlier calls are erased.
 *
 * <p>The entry moves out with its old value and in with the new one, so logs, rewinds and reads of the past need nothing
 * of their own.
 */
final class Redating {
    /** In the place of a record's age. */
    private static final int LOWERS = 0;

    private static final int REPLACES = 1;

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
    List<Changes> changes(ShardGroup group, Parcel records, LoweredDates lowered) {
        long[] states = new Rows().states(group, records.entries, true);
        Entries changed = new Entries();
        LongList before = new LongList();
        LongList after = new LongList();
        for (int i = 0; i < states.length; i++) {
            int date = Value.date(records.value(i));
            int stored = Value.date(states[i]);
            boolean replaces = Value.age(records.value(i)) == REPLACES;
            if (Value.isPresent(states[i]) && (replaces || asShown(date) < asShown(stored))) {
                // Otherwise a backfill of the same calls, with slightly earlier times, would hide a ring.
                int next = !replaces && Dates.isLive(shown.fade(stored)) ? Dates.live(date) : date;
                changed.add(records.entries.key(i), records.entries.neighbour(i));
                before.add(valuation.faded(states[i]));
                after.add(valuation.faded(Value.of(Value.age(states[i]), next)));
                if (!replaces && Dates.isLive(shown.fade(date))) {
                    lowered.add(records.entries.key(i), records.entries.neighbour(i));
                }
            }
        }
        return new ChangeList(group, half)
                .add(Changes.Cause.MOVE_OUT, changed, before.values)
                .add(Changes.Cause.MOVE_IN, changed, after.values)
                .toList();
    }

    /** How much more of a date is stored depends on when this replica has rewritten its files. */
    private long asShown(int date) {
        return Dates.stampOf(shown.fade(date));
    }
}
