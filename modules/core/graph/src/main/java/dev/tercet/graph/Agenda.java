package dev.tercet.graph;

import dev.tercet.model.Erasure;
import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The departures that a duty has ahead of it. Every group has the same agenda, so all know without talking in which
 * epochs they must meet. It is kept in rows under numbers that no subscriber can have, like the list of {@link Hubs},
 * and so is logged, followed and undone with the edges. Immutable.
 *
 * @param activeThrough while retention is on, no record has come after this epoch. So sweeps end once the graph is empty.
 */
public record Agenda(List<Pending> erasures, long activeThrough) {
    public static final Agenda EMPTY = new Agenda(List.of(), 0);

    /** An erased hub gets this many more steps, whose passes take its number off the list of hubs. */
    public static final int SETTLING_STEPS = 16;

    private static final long ACTIVE = Numbers.MAX + 1_000;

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
        return new Agenda(erasures, Arrays.stream(group.row(ACTIVE)).sum());
    }

    /** The first epoch after the given one that has a step of departures, or the largest long. */
    public long nextStep(long after, Calendar calendar) {
        long next = nextSweep(after, calendar);
        for (Pending pending : erasures) {
            next = Math.min(next, after + 1 + Math.floorMod(pending.epoch - after - 1, calendar.stepEpochs()));
        }
        return next;
    }

    long nextSweep(long after, Calendar calendar) {
        long next = calendar.isOn()
                ? after + 1 + Math.floorMod(-after - 1, calendar.sweep().stride())
                : Long.MAX_VALUE;
        return calendar.isOn() && next <= calendar.lastDeparture(activeThrough) ? next : Long.MAX_VALUE;
    }

    Agenda beginning(List<Erasure> more, long epoch) {
        List<Pending> all = new ArrayList<>(erasures);
        for (Erasure erasure : more) {
            all.add(new Pending(all.isEmpty() ? 1 : all.getLast().slot + 1, epoch, erasure));
        }
        return new Agenda(all, activeThrough);
    }

    Agenda activeAt(long epoch) {
        return epoch <= activeThrough ? this : new Agenda(erasures, epoch + ACTIVE_EPOCHS);
    }

    /** Notes the entries that turn this agenda's rows into the other's. */
    void compare(Agenda next, ShardGroup group, Entries lost, Entries gained) {
        Sharding sharding = group.sharding;
        if (next.activeThrough != activeThrough) {
            Arrays.stream(group.row(ACTIVE)).forEach(old -> lost.add(sharding.key(ACTIVE), old));
            gained.add(sharding.key(ACTIVE), next.activeThrough);
        }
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
