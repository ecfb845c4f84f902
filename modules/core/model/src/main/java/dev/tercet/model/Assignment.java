package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which duty counts each triple, and which classes each one holds. It differs from the layout's {@link Plan} only while
 * the cluster is on its way to a new plan.
 *
 * @param owners as in a plan
 * @param held by duty: a bit for each class whose records it takes. It has every edge of these, except of those that
 *     the transfer is still copying to it.
 * @param stale by duty: a bit for each class that it no longer holds, but may still have entries of
 * @param settledAt no triple changes its owner before this epoch. Until then, a listing could ask when an edge arrived
 *     that a duty has only by a copy.
 */
public record Assignment(
        List<Integer> owners,
        List<Long> held,
        List<Long> stale,
        long settledAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Transfer transfer) {

    public static Assignment of(Plan plan) {
        List<Long> held =
                IntStream.range(0, plan.regions()).mapToObj(plan::counted).toList();
        return new Assignment(plan.owners(), held, Collections.nCopies(held.size(), 0L), 0, null);
    }

    public int duties() {
        return held.size();
    }

    /** Whether there is nothing left to do for the plan. */
    public boolean fulfils(Plan plan) {
        return transfer == null
                && owners.equals(plan.owners())
                && IntStream.range(0, duties())
                        .allMatch(duty -> held.get(duty) == plan.counted(duty) && stale.get(duty) == 0);
    }

    /** Whether the transfer has work for the duty. */
    public boolean involves(int duty) {
        return transfer != null
                && (transfer.drops() ? stale.get(duty) != 0 : transfer.source() == duty || transfer.copiesTo(duty));
    }

    public Assignment with(@Nullable Transfer other) {
        return new Assignment(owners, held, stale, settledAt, other);
    }

    public Assignment withOwners(List<Integer> others) {
        return new Assignment(others, held, stale, settledAt, transfer);
    }

    public Assignment withClasses(List<Long> otherHeld, List<Long> otherStale) {
        return new Assignment(owners, otherHeld, otherStale, settledAt, transfer);
    }

    public Assignment settlingAt(long epoch) {
        return new Assignment(owners, held, stale, epoch, transfer);
    }

    public boolean lacksStart() {
        return transfer != null && transfer.lacksStart();
    }

    public Assignment startingAt(long epoch) {
        return transfer == null ? this : with(transfer.startingAt(epoch));
    }
}
