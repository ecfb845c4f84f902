package dev.tercet.planner;

import dev.tercet.model.Assignment;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import dev.tercet.model.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The way from an {@link Assignment} to a plan's triples. Each stage follows from the last one and the goal alone, so the
 * goal may change at any time. The first of these that can be done is the next stage:
 *
 * <ol>
 *   <li>duties let go of the classes that neither their present triples nor their future ones have;
 *   <li>a transfer drops the entries of those classes;
 *   <li>a transfer copies classes from one duty to the duties that get its triples, as far as they have room;
 *   <li>the triples whose future owners have all their classes change owners.
 * </ol>
 *
 * So no class is copied twice, and disks that are nearly full take the change in several waves.
 */
public final class Stages {
    private final Plan goal;
    private final Predicate<List<Long>> fits;
    private final long historyEpochs;

    /** As if the disks had no limit. */
    public Stages(Plan goal, long historyEpochs) {
        this(goal, historyEpochs, _ -> true);
    }

    /** @param fits whether the disks have room if the duties hold these classes */
    public Stages(Plan goal, long historyEpochs, Predicate<List<Long>> fits) {
        this.goal = goal;
        this.fits = fits;
        this.historyEpochs = historyEpochs;
    }

    /** The stage after the epoch, which is the same one if it has to go on or wait. A transfer must start from there. */
    public Assignment next(Assignment present, long epoch) {
        Transfer transfer = present.transfer();
        if (transfer != null && transfer.first() == Transfer.PLACES) {
            return finished(present, transfer, epoch);
        }
        Assignment released = released(present);
        if (transfer != null || !released.equals(present)) {
            return released;
        }
        if (present.stale().stream().anyMatch(classes -> classes != 0)) {
            return present.with(Transfer.of(Transfer.DROP, nothing()));
        }
        return copying(present).orElseGet(() -> epoch < present.settledAt() ? present : switched(present));
    }

    /** The present stage and all later ones. The last does not fulfil the goal if the disks are too small for that. */
    public List<Assignment> from(Assignment present) {
        List<Assignment> stages = new ArrayList<>(List.of(present));
        while (true) {
            Assignment last = stages.getLast();
            Transfer transfer = last.transfer();
            Assignment next = transfer != null && released(last).equals(last)
                    ? finished(last, transfer, 0)
                    : next(last, Long.MAX_VALUE - historyEpochs);
            if (next.equals(last)) {
                return stages;
            }
            stages.add(next);
        }
    }

    private Assignment finished(Assignment present, Transfer transfer, long epoch) {
        return transfer.drops()
                ? present.withClasses(present.held(), nothing()).with(null)
                : present.settlingAt(epoch + historyEpochs).with(null);
    }

    /** A copy goes on with the classes that are still wanted. A drop starts again, since it now has more to drop. */
    private Assignment released(Assignment present) {
        Plan counting = goal.withOwners(present.owners());
        List<Long> held = byDuty(duty -> present.held().get(duty) & (counting.counted(duty) | goal.counted(duty)));
        if (held.equals(present.held())) {
            return present;
        }
        List<Long> stale =
                byDuty(duty -> present.stale().get(duty) | (present.held().get(duty) & ~held.get(duty)));
        Transfer transfer = present.transfer();
        Transfer rest = transfer == null
                ? null
                : transfer.withGains(byDuty(duty -> transfer.gains().get(duty) & held.get(duty)));
        return present.withClasses(held, stale)
                .with(rest == null || rest.gains().equals(nothing()) ? null : rest);
    }

    /** There is one source at a time, so no two duties ever wait for each other's epochs. */
    private Optional<Assignment> copying(Assignment present) {
        for (int source = 0; source < present.duties(); source++) {
            List<Long> held = heldWithTriplesOf(source, present);
            if (!held.equals(present.held())) {
                Transfer transfer = Transfer.of(
                        source, byDuty(duty -> held.get(duty) & ~present.held().get(duty)));
                return Optional.of(present.withClasses(held, present.stale()).with(transfer));
            }
        }
        return Optional.empty();
    }

    private List<Long> heldWithTriplesOf(int source, Assignment present) {
        List<Long> held = present.held();
        for (int triple = 0; triple < present.owners().size(); triple++) {
            int owner = goal.owners().get(triple);
            List<Long> more = new ArrayList<>(held);
            more.set(owner, held.get(owner) | Regions.classesOf(triple));
            if (present.owners().get(triple) == source && !more.equals(held) && fits.test(more)) {
                held = List.copyOf(more);
            }
        }
        return held;
    }

    private Assignment switched(Assignment present) {
        List<Integer> owners = IntStream.range(0, present.owners().size())
                .mapToObj(triple -> (Regions.classesOf(triple)
                                        & ~present.held().get(goal.owners().get(triple)))
                                == 0
                        ? goal.owners().get(triple)
                        : present.owners().get(triple))
                .toList();
        return present.withOwners(owners);
    }

    private List<Long> byDuty(IntToLongFunction classes) {
        return IntStream.range(0, goal.regions()).mapToLong(classes).boxed().toList();
    }

    private List<Long> nothing() {
        return Collections.nCopies(goal.regions(), 0L);
    }
}
