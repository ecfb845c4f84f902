package dev.tercet.engine;

import dev.tercet.membership.Membership;
import dev.tercet.membership.SliceReport;
import dev.tercet.membership.TallyReport;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How far a generation has got, going by the reports of its live replicas. A part without any holds it at zero. */
record Frontier(Membership membership, Generation generation) {
    /** Every part has a tally that can answer at this epoch. */
    long finished() {
        return slowestPart(membership::tallies, TallyReport::applied);
    }

    long tallied() {
        return slowestPart(membership::tallies, TallyReport::durable);
    }

    long archived() {
        return slowestPart(membership::slices, SliceReport::durable);
    }

    /** Like {@link #finished}, for the slower of the live twins. */
    long finishedByAll() {
        return LongStream.concat(
                        all(membership::tallies).mapToLong(TallyReport::applied),
                        all(membership::slices).mapToLong(SliceReport::applied))
                .min()
                .orElse(0);
    }

    /** Some part has lost its totals on every live twin. One that is down has been waited for by then. */
    boolean isStuck() {
        return generation.allParts().stream()
                .map(membership::tallies)
                .anyMatch(twins -> !twins.isEmpty()
                        && twins.stream().allMatch(twin -> twin.report().stuck()));
    }

    /** Every tally keeps the global totals, so two that differ at one epoch show a miscount. */
    boolean hasDiverged() {
        Map<Long, TallyReport> byEpoch = new HashMap<>();
        return all(membership::tallies).anyMatch(tally -> {
            TallyReport other = byEpoch.computeIfAbsent(tally.checkEpoch(), _ -> tally);
            return other.checkTriangles() != tally.checkTriangles() || other.checkEdges() != tally.checkEdges();
        });
    }

    private <T> Stream<T> all(Function<Part, List<Membership.From<T>>> twins) {
        return generation.allParts().stream()
                .flatMap(part -> twins.apply(part).stream())
                .map(Membership.From::report);
    }

    private <T> long slowestPart(Function<Part, List<Membership.From<T>>> twins, ToLongFunction<T> epoch) {
        return generation.allParts().stream()
                .mapToLong(part -> twins.apply(part).stream()
                        .map(Membership.From::report)
                        .mapToLong(epoch)
                        .max()
                        .orElse(0))
                .min()
                .orElse(0);
    }
}
