package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.api.Alerts;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An alert without its evidence and notes.
 *
 * @param opening of a case, the fingerprint of the request that opened it, by which a resend is known
 */
record Summary(
        long id,
        List<Long> members,
        long formed,
        long updated,
        double score,
        long closed,
        String reason,
        Alerts.State state,
        @Nullable String owner,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long partOf,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long opening) {
    static final Comparator<Summary> HIGHEST_FIRST = Comparator.comparingDouble(Summary::score)
            .thenComparingLong(Summary::id)
            .reversed();

    Summary(
            long id,
            List<Long> members,
            long formed,
            long updated,
            double score,
            long closed,
            String reason,
            Alerts.State state,
            @Nullable String owner,
            @Nullable Long partOf) {
        this(id, members, formed, updated, score, closed, reason, state, owner, partOf, null);
    }

    /** Whether an analyst opened it. A restored case has lost its fingerprint, and an earlier release gave some a score. */
    boolean isCase() {
        return opening != null || hasNoScore();
    }

    boolean hasNoScore() {
        return score == 0;
    }

    Alerts.Alert shown(Set<Long> watched) {
        return new Alerts.Alert(
                Long.toString(id),
                members,
                formed,
                updated,
                score,
                closed,
                reason,
                state,
                owner,
                members.stream().filter(watched::contains).toList(),
                partOf == null ? null : partOf.toString());
    }

    /** A part of another alert needs no attention of its own, unless an analyst has taken it up. */
    boolean isListed() {
        return partOf == null || isTakenUp();
    }

    boolean isTakenUp() {
        return state != Alerts.State.NEW || owner != null;
    }

    Summary asPartOf(long whole) {
        return new Summary(id, members, formed, updated, score, closed, reason, state, owner, whole, opening);
    }

    Summary retold(Retelling told, long stamp) {
        return new Summary(
                id,
                members,
                formed,
                Math.max(updated, stamp),
                score,
                told.closed(),
                told.reason(),
                state,
                owner,
                partOf,
                opening);
    }

    boolean isClosed() {
        return state == Alerts.State.FRAUD || state == Alerts.State.BENIGN;
    }

    Summary with(List<Long> others, @Nullable String newOwner) {
        return new Summary(id, others, formed, updated, score, closed, reason, state, newOwner, partOf, opening);
    }

    Summary edited(Alerts.State newState, @Nullable String newOwner, long stamp) {
        return new Summary(
                id,
                members,
                formed,
                Math.max(updated, stamp),
                score,
                closed,
                reason,
                newState,
                newOwner,
                partOf,
                opening);
    }
}
