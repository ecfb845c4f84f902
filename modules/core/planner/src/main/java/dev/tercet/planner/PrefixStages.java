package dev.tercet.planner;

import dev.tercet.model.Assignment;
import dev.tercet.model.Plan;
import dev.tercet.model.Prefixes;
import dev.tercet.model.Regions;
import dev.tercet.model.Regrouping;
import dev.tercet.model.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The way from the prefixes of an {@link Assignment} to others. No duty's triples or classes change, but edges change
 * their classes.
 *
 * <ol>
 *   <li>duties take the records of their classes under both sets of prefixes;
 *   <li>each duty in turn copies the edges that it counts to those that will need them;
 *   <li>once no history reaches back to a copy, the new prefixes count, from one epoch on;
 *   <li>a transfer drops the edges that are held only under the old ones.
 * </ol>
 *
 * If the goal changes meanwhile, these stages are finished first. If it is changed back, the copies are dropped at once.
 *
 */
public record PrefixStages(Prefixes founding, Prefixes goal, long historyEpochs) {
    /** Some numbers have the first region under one set of prefixes, and the second under another. */
    private record Shift(int from, int to) {}

    public boolean isDone(Assignment present) {
        return present.regrouping() == null && present.prefixesOr(founding).equals(goal);
    }

    /** Like {@link Stages#next}. No change of plan may be under way. */
    public Assignment next(Assignment present, long epoch) {
        Regrouping regrouping = present.regrouping();
        Transfer transfer = present.transfer();
        if (regrouping == null) {
            return isDone(present)
                    ? present
                    : present.with(null, new Regrouping(goal, present.held(), none(present), 0));
        }
        if (regrouping.takesRecords() && present.prefixesOr(founding).equals(goal)) {
            return dropping(present, regrouping.other());
        }
        if (transfer != null) {
            return transfer.first() == Transfer.PLACES ? finished(present, regrouping, transfer, epoch) : present;
        }
        for (int source = regrouping.copied(); source < present.duties(); source++) {
            List<Long> gains = gains(present, present.prefixesOr(founding), regrouping.other(), source);
            if (!gains.equals(none(present))) {
                return present.with(Transfer.of(source, gains));
            }
        }
        return epoch < present.settledAt()
                ? present
                : dropping(present.withPrefixes(regrouping.other()), present.prefixesOr(founding));
    }

    /** The present stage and all later ones. */
    public List<Assignment> from(Assignment present) {
        List<Assignment> stages = new ArrayList<>(List.of(present));
        while (!isDone(stages.getLast())) {
            Assignment last = stages.getLast();
            Transfer transfer = last.transfer();
            stages.add(transfer == null ? next(last, Long.MAX_VALUE) : next(last.with(transfer.finished()), 0));
        }
        return stages;
    }

    private Assignment finished(Assignment present, Regrouping regrouping, Transfer transfer, long epoch) {
        return transfer.drops()
                ? present.with(null, null)
                : present.settlingAt(epoch + historyEpochs).with(null, regrouping.withCopied(transfer.source() + 1));
    }

    /** What a duty has too much is what it would gain by going over to the other prefixes. */
    private Assignment dropping(Assignment present, Prefixes other) {
        List<Long> stale = gains(present, present.prefixesOr(founding), other, _ -> true);
        return stale.equals(none(present))
                ? present.with(null, null)
                : present.with(
                        Transfer.of(Transfer.DROP, none(present)), new Regrouping(other, none(present), stale, 0));
    }

    private List<Long> gains(Assignment present, Prefixes before, Prefixes after, int source) {
        return gains(present, before, after, duty -> duty == source);
    }

    /** By duty: its classes, under the later prefixes, with edges that it now lacks and that one of the sources counts. */
    private List<Long> gains(Assignment present, Prefixes before, Prefixes after, IntPredicate isSource) {

        Set<Shift> shifts = shifts(before, after, present.duties());
        long[] gains = new long[present.duties()];
        for (Shift a : shifts) {
            for (Shift b : shifts) {
                for (int duty = 0;
                        duty < gains.length && isSource.test(Plan.edgeCounter(present.owners(), a.from, b.from));
                        duty++) {
                    long held = present.held().get(duty);
                    boolean lacks = (held >>> Regions.edgeClass(a.from, b.from) & 1) == 0;
                    gains[duty] |= lacks ? held & 1L << Regions.edgeClass(a.to, b.to) : 0;
                }
            }
        }
        return IntStream.range(0, gains.length).mapToObj(duty -> gains[duty]).toList();
    }

    private static Set<Shift> shifts(Prefixes before, Prefixes after, int regions) {
        Set<Shift> shifts = new LinkedHashSet<>();
        IntStream.range(0, regions).forEach(region -> shifts.add(new Shift(region, region)));
        Stream.concat(before.regions().keySet().stream(), after.regions().keySet().stream())
                .forEach(prefix -> regionsOf(before, prefix, regions)
                        .forEach(from ->
                                regionsOf(after, prefix, regions).forEach(to -> shifts.add(new Shift(from, to)))));
        return shifts;
    }

    /** Numbers that match no prefix are spread over all regions. */
    private static IntStream regionsOf(Prefixes prefixes, String digits, int regions) {
        return prefixes.regionOf(digits).map(IntStream::of).orElseGet(() -> IntStream.range(0, regions));
    }

    private static List<Long> none(Assignment present) {
        return Collections.nCopies(present.duties(), 0L);
    }
}
