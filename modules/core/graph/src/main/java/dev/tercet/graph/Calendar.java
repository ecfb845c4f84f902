package dev.tercet.graph;

import dev.tercet.model.Dates;
import dev.tercet.model.Fading;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.Sweep;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says which of the {@link Ages} a record gives its edge, and when an edge of a given age is due to leave. An age names
 * the era in which the edge was last seen, and the visit of that era's {@link Sweep} that would have removed it.
 *
 * <pre>
 * age = 1 + the era's slot * 36 + the visit's number modulo 36
 * </pre>
 *
 * The age of an edge from before laps were staggered says only at which plain visit it is due. Any other visit would be
 * early or late, so both sweeps run until those edges have gone.
 */
public final class Calendar {
    /** A window has a little over 30 periods. */
    private static final int VISITS = 36;

    private record Era(Sweep sweep, int slot, long through, boolean isStaggered) {}

    private final RetentionPolicy policy;
    private final Grouping grouping;
    private final Settings settings;
    private final Fading fading;
    private final @Nullable Era[] bySlot = new Era[RetentionPolicy.SLOTS + 1];
    private final @Nullable Era present;

    /** The era that turned retention on. It stands for the edges that have no age. */
    private final @Nullable Era oldest;

    /** The last epoch in which an edge from an era that is not staggered can be left. */
    private final long plainThrough;

    /** While retention is off, the sweep that takes the edges' ages away, if there is one. */
    private final @Nullable Sweep clearing;

    /** Edges that were there when retention was turned on count as last seen in this epoch. */
    private final long turnedOn;

    public Calendar(RetentionPolicy policy, Settings settings, Grouping grouping) {
        this(policy, settings, grouping, Fading.ON_TIME);
    }

    private Calendar(RetentionPolicy policy, Settings settings, Grouping grouping, Fading fading) {
        this.fading = fading;
        this.policy = policy;
        this.grouping = grouping;
        this.settings = settings;
        List<RetentionPolicy.Era> eras =
                policy.eras().subList(policy.unbrokenFrom(), policy.eras().size());
        Era last = null;
        long lastPlain = -1;
        for (int i = 0; i < eras.size(); i++) {
            long through = i + 1 < eras.size() ? eras.get(i + 1).from() - 1 : Long.MAX_VALUE;
            last = new Era(
                    eras.get(i).sweep(settings),
                    eras.get(i).slot(),
                    through,
                    eras.get(i).staggered());
            bySlot[last.slot] = last;
            lastPlain = last.isStaggered ? lastPlain : through;
        }
        present = last;
        oldest = eras.isEmpty() ? null : bySlot[eras.getFirst().slot()];
        plainThrough = last == null || !last.isStaggered || lastPlain < 0
                ? -1
                : Math.max(last.sweep.emptiedAfter(lastPlain), eras.getLast().from() + last.sweep.period());
        clearing = policy.clearsAges() ? policy.eras().getLast().sweep(settings) : null;
        turnedOn = eras.isEmpty() ? 0 : eras.getFirst().from() - 1;
    }

    public Calendar with(Fading other) {
        return other.equals(fading) ? this : new Calendar(policy, settings, grouping, other);
    }

    Dates datesKeptAt(long epoch) {
        return fading.keptAt(stampOf(epoch));
    }

    boolean isOn() {
        return present != null;
    }

    boolean clearsAges() {
        return clearing != null;
    }

    Grouping grouping() {
        return grouping;
    }

    Sharding sharding() {
        return grouping.sharding();
    }

    long stepEpochs() {
        return settings.stepEpochs();
    }

    public long stampOf(long epoch) {
        return settings.stampOf(epoch);
    }

    Sweep sweep() {
        return clearing != null ? clearing : present().sweep;
    }

    /** The present one, and beside it that with plain laps for as long as it may have edges. */
    List<Sweep> sweepsAt(long epoch) {
        return sweep().isStaggered() && epoch <= plainThrough ? List.of(sweep(), sweep().plain()) : List.of(sweep());
    }

    RetentionPolicy policy() {
        return policy;
    }

    long epochsIn(long millis) {
        return millis / settings.epochMs();
    }

    /** The first epoch of the present era. */
    long eraStart() {
        return policy.eras().getLast().from();
    }

    /** The last epoch at which an edge can be left, if no record has come after the given one. */
    long lastDeparture(long lastRecord) {
        long seen = Math.max(lastRecord, eraStart());
        return seen == 0 ? 0 : sweep().emptiedAfter(seen);
    }

    /** @param key of the smaller end */
    int ageOf(long key, long larger, long epoch) {
        Sweep sweep = sweep();
        return 1 + present().slot * VISITS + Math.floorMod(sweep.lastVisit(phase(sweep, key, larger), epoch), VISITS);
    }

    /**
     * The {@link Value} for an entry in the files on which a cluster is founded. An edge that is overdue leaves at its
     * first visit.
     */
    public long firstValueOf(long key, long neighbour, long lastSeen, int date) {
        if (sharding().number(key) > neighbour) {
            return Value.NONE;
        }
        boolean needsAge = isOn() && lastSeen < turnedOn;
        return Value.of(
                needsAge ? ageOf(key, neighbour, Math.max(lastSeen, turnedOn - sweep().window())) : Ages.NONE, date);
    }

    /**
     * Whether the edge leaves at this one of its visits, or else loses its age if the calendar {@link #clearsAges}.
     *
     * @param visiting one of {@link #sweepsAt} that epoch
     */
    boolean isDue(Sweep visiting, long key, long larger, int age, long epoch) {
        if (clearsAges()) {
            return age != Ages.NONE;
        }
        Era era = Objects.requireNonNullElse(eraOf(age), oldest);
        return visiting.isStaggered() == (era.isStaggered && sweep().isStaggered())
                && epoch > lastSeen(key, larger, age, epoch) + visiting.window();
    }

    /** Each group goes through its own range of keys, so all have their share of every step. */
    long cellOf(Sweep sweep, long key) {
        long place = key * grouping.groups() & Sharding.KEY_MASK;
        return Math.unsignedMultiplyHigh(place << Long.SIZE - Sharding.KEY_BITS, sweep.cells());
    }

    int lapOf(Sweep sweep, long larger) {
        return sweep.laps() == 1 ? 0 : (int) (grouping.sharding().key(larger) % sweep.laps());
    }

    /** The group's first key that belongs to this cell or a later one. */
    long firstKey(Sweep sweep, int group, long cell) {
        BigInteger cells = BigInteger.valueOf(grouping.groups() * sweep.cells());
        return BigInteger.valueOf(group * sweep.cells() + cell)
                .shiftLeft(Sharding.KEY_BITS)
                .add(cells.subtract(BigInteger.ONE))
                .divide(cells)
                .longValueExact();
    }

    /** The latest epoch that could have given the edge this age. */
    long lastSeen(long key, long larger, int age, long now) {
        Era era = eraOf(age);
        if (era == null) {
            return isOn() ? turnedOn : now;
        }
        long phase = phase(era.sweep, key, larger);
        long latest = Math.min(now, era.through);
        long newest = era.sweep.lastVisit(phase, latest);
        long visit = newest - Math.floorMod(newest - (age - 1), VISITS);
        return Math.min(latest, phase + visit * era.sweep.period() - era.sweep.window() - 1);
    }

    /** The same for the age that a logged change gave the edge, in the epoch {@code at}. */
    public long lastSeenAfter(long key, long larger, long change, long at, long now) {
        if (Value.flips(change) || !isOn()) {
            return lastSeen(key, larger, Value.age(change), now);
        }
        // A renewal has only the bits in which the ages differ. Any record in a later era would have renewed it again.
        long presentFrom = policy.eras().getLast().from();
        return at < presentFrom ? Math.min(now, presentFrom - 1) : lastSeen(key, larger, ageOf(key, larger, at), now);
    }

    /** The last epoch whose records would give the edge the same age as one in this epoch. */
    public long endOfPeriod(long smaller, long larger, long epoch) {
        long phase = phase(sweep(), sharding().key(smaller), larger);
        return phase + sweep().lastVisit(phase, epoch) * sweep().period() - sweep().window() - 1;
    }

    private long phase(Sweep sweep, long key, long larger) {
        return sweep.phase(cellOf(sweep, key), lapOf(sweep, larger));
    }

    private @Nullable Era eraOf(int age) {
        return age == Ages.NONE ? null : bySlot[(age - 1) / VISITS];
    }

    private Era present() {
        if (present == null) {
            throw new IllegalStateException("retention is off");
        }
        return present;
    }
}
