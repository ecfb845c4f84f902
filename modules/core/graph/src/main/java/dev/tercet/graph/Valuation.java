package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives the {@link Value}s of the entries that one group gains or loses in a pass or a transfer. Their dates are faded as
 * of the epoch, so they do not depend on when this replica has rewritten its files. Any number of threads may use it.
 */
public final class Valuation {
    static final Valuation NONE = of(Dates.NONE);

    private final @Nullable Calendar calendar;
    private final long epoch;
    private final Dates kept;
    private final int usualDate;
    private final Parcel otherDates;

    /** @param otherDates sorted: the edges that would not arrive with the usual date */
    Valuation(@Nullable Calendar calendar, long epoch, int usualDate, Parcel otherDates) {
        this.calendar = calendar;
        this.epoch = epoch;
        this.kept = calendar == null ? Dates.UNFADED : calendar.datesKeptAt(epoch);
        this.usualDate = usualDate;
        this.otherDates = otherDates;
    }

    /** For a step in which no edge arrives. */
    Valuation(Calendar calendar, long epoch) {
        this(calendar, epoch, Dates.NONE, new Parcel());
    }

    /** For a graph without a calendar. Its new edges get this date and no age, and nothing fades. */
    public static Valuation of(int date) {
        return new Valuation(null, 0, date, new Parcel());
    }

    int usualDate() {
        return usualDate;
    }

    public boolean hasAges() {
        return calendar != null && calendar.isOn();
    }

    /** The one that a record of this epoch gives its edge. */
    int ageOf(long key, long larger) {
        return calendar == null ? Ages.NONE : calendar.ageOf(key, larger, epoch);
    }

    long faded(long state) {
        return Value.faded(state, kept);
    }

    /** Of sorted entries whose edges arrive in this epoch. */
    long[] ofArriving(Sharding sharding, Entries entries) {
        long[] values = otherDates.valuesOf(entries, faded(Value.of(Ages.NONE, usualDate)));
        if (otherDates.entries.size() > 0) {
            Arrays.setAll(values, i -> faded(values[i]));
        }
        long[] keys = entries.keys.values;
        long[] neighbours = entries.neighbours.values;
        if (calendar != null && calendar.isOn()) {
            for (int i = 0; i < values.length; i++) {
                values[i] |= calendar.ageOf(keys[i], neighbours[i], epoch);
            }
        }
        // Only the entry at the smaller end keeps its value. Without a branch, the compiler takes several at once.
        for (int i = 0; i < values.length; i++) {
            values[i] &= sharding.number(keys[i]) - neighbours[i] >> 63;
        }
        return values;
    }

    /** Of sorted entries as the group has them. It reads only the rows of smaller ends. */
    long[] ofStored(ShardGroup group, Rows rows, Entries entries) {
        Entries smaller = new Entries(entries.size());
        int[] places = new int[entries.size()];
        for (int i = 0; i < entries.size(); i++) {
            places[smaller.size()] = i;
            int isSmaller = (int) (group.sharding.number(entries.key(i)) - entries.neighbour(i) >>> 63);
            smaller.addIf(isSmaller, entries.key(i), entries.neighbour(i));
        }
        long[] states = rows.states(group, smaller, true);
        long[] values = new long[entries.size()];
        for (int i = 0; i < states.length; i++) {
            values[places[i]] = Value.isPresent(states[i]) ? faded(states[i]) : Value.NONE;
        }
        return values;
    }

    /** Of sorted entries of one row, some of whose ascending neighbours only arrive in this epoch. */
    long[] ofMoving(ShardGroup group, Rows rows, Entries entries, long[] arriving) {
        long[] values = ofStored(group, rows, entries);
        long[] fresh = ofArriving(group.sharding, entries);
        Arrays.setAll(values, i -> Arrays.binarySearch(arriving, entries.neighbour(i)) >= 0 ? fresh[i] : values[i]);
        return values;
    }
}
