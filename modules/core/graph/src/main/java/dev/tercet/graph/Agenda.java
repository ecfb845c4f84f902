package dev.tercet.graph;

import dev.tercet.model.Erasure;
import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The departures that a duty has ahead of it. Every group has the same agenda, so all know without talking in which
 * epochs they must meet. It is kept in rows under numbers that no subscriber can have, like the list of {@link Hubs},
 * and so is logged, followed and undone with the edges. Immutable.
 *
 * @param activeThrough while retention is on, no record has come after this epoch. So sweeps end once the graph is empty.
 */
public record Agenda(List<Pending> erasures, long activeThrough, Lull lull) {
    public static final Agenda EMPTY = new Agenda(List.of(), 0, Lull.NONE);

    /** An erased hub gets this many more steps, whose passes take its number off the list of hubs. */
    public static final int SETTLING_STEPS = 16;

    private static final long ACTIVE = Numbers.MAX + 1_000;
    private static final long LULL_FOUND = ACTIVE - 2;
    private static final long LULL_THROUGH = ACTIVE - 1;

    /** Lists the slots that are in use. Each has the four rows that {@link Pending#row} names. */
    private static final long SLOTS = ACTIVE + 1;

    private static final int NUMBER = 0;
    private static final int EPOCH = 1;
    private static final int STEPS = 2;
    private static final int SPARED = 3;

    /** It follows the count in the row of steps. */
    private static final long ENDS_SURGES = Erasure.MAX_STEPS + 1;

    /** Activity is noted for this many epochs ahead, so that its row seldom changes. */
    private static final long ACTIVE_EPOCHS = 64;

    /** An erasure that has begun. */
    public record Pending(long slot, long epoch, Erasure erasure) {
        long number() {
            return erasure.number();
        }

        long epochOf(long contact, long stepEpochs) {
            return epoch + erasure.stepOf(contact) * stepEpochs;
        }

        long lastEpoch(long stepEpochs) {
            return epoch + (erasure.steps() - 1) * stepEpochs;
        }

        /** Each group lists those contacts whose records it has had since the erasure began. Their edges stay. */
        long sparedRow() {
            return row(slot, SPARED);
        }

        private static long row(long slot, int field) {
            return SLOTS + 4 * slot + field;
        }
    }

    public static Agenda read(ShardGroup group) {
        List<Pending> erasures = new ArrayList<>();
        for (long slot : group.row(SLOTS)) {
            long[] steps = group.row(Pending.row(slot, STEPS));
            Erasure erasure = new Erasure(group.row(Pending.row(slot, NUMBER))[0], (int) steps[0], steps.length > 1);
            erasures.add(new Pending(slot, group.row(Pending.row(slot, EPOCH))[0], erasure));
        }
        return new Agenda(
                erasures, epochIn(group, ACTIVE), new Lull(epochIn(group, LULL_FOUND), epochIn(group, LULL_THROUGH)));
    }

    /** Such a row has one entry, or none for 0. */
    private static long epochIn(ShardGroup group, long row) {
        return Arrays.stream(group.row(row)).sum();
    }

    /** The first epoch after the given one that has a step of departures, or the largest long. */
    public long nextStep(long after, Calendar calendar) {
        long next = nextSweep(after, calendar);
        for (Pending pending : erasures) {
            next = Math.min(next, after + 1 + Math.floorMod(pending.epoch - after - 1, calendar.stepEpochs()));
        }
        return next;
    }

    /** The next step of the sweep, if it follows the given epoch closely enough to be listed ahead. */
    public OptionalLong comingSweep(long after, Calendar calendar) {
        long next = nextSweep(after, calendar);
        return calendar.isOn() && next - after <= calendar.sweep().stride()
                ? OptionalLong.of(next)
                : OptionalLong.empty();
    }

    long nextSweep(long after, Calendar calendar) {
        if (!calendar.isOn() && !calendar.clearsAges()) {
            return Long.MAX_VALUE;
        }
        long first = Math.max(
                Math.max(after, lull.endUnder(calendar)) + 1, calendar.sweep().resumes());
        long next = first + Math.floorMod(-first, calendar.sweep().stride());
        return next <= calendar.lastDeparture(activeThrough) ? next : Long.MAX_VALUE;
    }

    Agenda with(Lull next) {
        return new Agenda(erasures, activeThrough, next);
    }

    Agenda beginning(List<Erasure> more, long epoch) {
        List<Pending> all = new ArrayList<>(erasures);
        for (Erasure erasure : more) {
            all.add(new Pending(all.isEmpty() ? 1 : all.getLast().slot + 1, epoch, erasure));
        }
        return new Agenda(all, activeThrough, lull);
    }

    Agenda activeAt(long epoch) {
        return epoch <= activeThrough ? this : new Agenda(erasures, epoch + ACTIVE_EPOCHS, lull);
    }

    /** Notes the entries that turn this agenda's rows into the other's. */
    void compare(Agenda next, ShardGroup group, Entries lost, Entries gained) {
        Sharding sharding = group.sharding;
        compareEpochs(group, ACTIVE, activeThrough, next.activeThrough, lost, gained);
        compareEpochs(group, LULL_FOUND, lull.found(), next.lull.found(), lost, gained);
        compareEpochs(group, LULL_THROUGH, lull.through(), next.lull.through(), lost, gained);
        Set<Pending> had = new HashSet<>(erasures);
        Set<Pending> kept = new HashSet<>(next.erasures);
        for (Pending pending : erasures) {
            if (!kept.contains(pending)) {
                describe(pending, sharding, lost);
                Arrays.stream(group.row(pending.sparedRow()))
                        .forEach(contact -> lost.add(sharding.key(pending.sparedRow()), contact));
            }
        }
        next.erasures.stream()
                .filter(pending -> !had.contains(pending))
                .forEach(pending -> describe(pending, sharding, gained));
    }

    private static void compareEpochs(ShardGroup group, long row, long old, long next, Entries lost, Entries gained) {
        if (old == next) {
            return;
        }
        long key = group.sharding.key(row);
        Arrays.stream(group.row(row)).forEach(epoch -> lost.add(key, epoch));
        if (next != 0) {
            gained.add(key, next);
        }
    }

    private static void describe(Pending pending, Sharding sharding, Entries entries) {
        entries.add(sharding.key(SLOTS), pending.slot);
        entries.add(sharding.key(Pending.row(pending.slot, NUMBER)), pending.number());
        entries.add(sharding.key(Pending.row(pending.slot, EPOCH)), pending.epoch);
        entries.add(sharding.key(Pending.row(pending.slot, STEPS)), pending.erasure.steps());
        if (pending.erasure.endsSurges()) {
            entries.add(sharding.key(Pending.row(pending.slot, STEPS)), ENDS_SURGES);
        }
    }
}
