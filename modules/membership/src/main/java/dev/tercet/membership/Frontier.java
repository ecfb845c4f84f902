package dev.tercet.membership;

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
public record Frontier(Peers peers, Generation generation) {
    /** Every part has a tally that can answer at this epoch. */
    public long finished() {
        return slowestPart(peers::tallies, TallyReport::applied);
    }

    /** Every part has a tally, and a slice with its graph loaded, that have reached this epoch. */
    public long counted() {
        return Math.min(finished(), slowestPart(peers::slices, slice -> slice.loading() ? 0 : slice.applied()));
    }

    /** Every part at the site has a slice that has closed its triangles through this epoch. */
    public long closedAt(int site) {
        return generation.allParts().stream()
                .filter(part -> part.site() == site)
                .mapToLong(part -> furthest(peers.slices(part), SliceReport::applied))
                .min()
                .orElse(0);
    }

    public long tallied() {
        return slowestPart(peers::tallies, TallyReport::durable);
    }

    public long archived() {
        return slowestPart(peers::slices, SliceReport::durable);
    }

    /** Like {@link #finished}, for the slower of the live twins. */
    public long finishedByAll() {
        return LongStream.concat(
                        all(peers::tallies).mapToLong(TallyReport::applied),
                        all(peers::slices).mapToLong(SliceReport::applied))
                .min()
                .orElse(0);
    }

    /** Some part has lost its totals on every live twin. One that is down has been waited for by then. */
    public boolean isStuck() {
        return generation.allParts().stream()
                .map(peers::tallies)
                .anyMatch(twins -> !twins.isEmpty()
                        && twins.stream().allMatch(twin -> twin.report().stuck()));
    }

    /** Every tally keeps the global totals, so two that differ at one epoch show a miscount. */
    public boolean hasDiverged() {
        Map<Long, TallyReport> byEpoch = new HashMap<>();
        return all(peers::tallies).anyMatch(tally -> {
            TallyReport other = byEpoch.computeIfAbsent(tally.checkEpoch(), _ -> tally);
            return other.checkTriangles() != tally.checkTriangles() || other.checkEdges() != tally.checkEdges();
        });
    }

    private <T> Stream<T> all(Function<Part, List<From<T>>> twins) {
        return generation.allParts().stream()
                .flatMap(part -> twins.apply(part).stream())
                .map(From::report);
    }

    private <T> long slowestPart(Function<Part, List<From<T>>> twins, ToLongFunction<T> epoch) {
        return generation.allParts().stream()
                .mapToLong(part -> furthest(twins.apply(part), epoch))
                .min()
                .orElse(0);
    }

    private static <T> long furthest(List<From<T>> twins, ToLongFunction<T> epoch) {
        return twins.stream().map(From::report).mapToLong(epoch).max().orElse(0);
    }
}
