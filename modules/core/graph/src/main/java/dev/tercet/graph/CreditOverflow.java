package dev.tercet.graph;

import dev.tercet.model.CreditRows;
import dev.tercet.model.Credits;
import java.util.List;

/**
 * Keeps the credits of one group's half-epoch within a limit of subscribers. One edge between two hubs credits all their
 * common contacts, so nothing about the records bounds them.
 *
 * <p>Once there may be too many, they are summed here. If there really are, <i>all</i> rows go to the {@link Spill}. That
 * depends only on who is credited, so every replica decides alike, whatever its threads did. Thread-safe.
 */
public final class CreditOverflow {
    public interface Spill {
        /** Drains the rows. A subscriber may come again in a later call. */
        void take(int sign, CreditRows rows);
    }

    private final int limit;
    private final int sign;
    private final Spill spill;
    private final CreditRows summed;
    private long rowsPassedOn;
    private long rowsAtMost;
    private boolean isUsed;
    private boolean hasSpilled;

    public CreditOverflow(int limit, int sign, Spill spill) {
        this.limit = limit;
        this.sign = sign;
        this.spill = spill;
        this.summed = new CreditRows(Math.ceilDiv(limit, 8));
    }

    /** What is left of a pass's credits for the caller to keep, which is all of them as a rule. */
    public synchronized Credits afterPass(Credits credits) {
        rowsPassedOn +=
                credits.rows().stream().mapToLong(CreditRows::rowsAtMost).sum();
        if (rowsPassedOn <= limit) {
            return credits;
        }
        credits.rows().forEach(this::drain);
        return new Credits(credits.triangles(), credits.edges(), sign, List.of());
    }

    /** The last call. It takes all that the caller has kept, and gives the whole half-epoch's rows, or none. */
    public synchronized Credits finish(Credits kept) {
        if (!isUsed) {
            return kept;
        }
        kept.rows().forEach(this::drain);
        spillIfTooMany();
        if (hasSpilled) {
            spill.take(sign, summed);
        }
        return new Credits(kept.triangles(), kept.edges(), sign, List.of(summed));
    }

    /** How many rows one of so many strands may hold. */
    int shareOf(int strands) {
        return limit / strands;
    }

    synchronized void drain(CreditRows rows) {
        isUsed = true;
        rows.drain((subscriber, triangles, contacts) -> {
            summed.add(subscriber, triangles, contacts);
            if (++rowsAtMost > limit + limit / 4) {
                spillIfTooMany();
            }
        });
    }

    private void spillIfTooMany() {
        summed.pack();
        rowsAtMost = 0;
        summed.forEach((_, _, _) -> rowsAtMost++);
        if (rowsAtMost > limit) {
            hasSpilled = true;
            spill.take(sign, summed);
            rowsAtMost = 0;
        }
    }
}
