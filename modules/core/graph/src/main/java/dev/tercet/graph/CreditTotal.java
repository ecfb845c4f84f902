package dev.tercet.graph;

import dev.tercet.model.CreditRows;
import dev.tercet.model.Credits;
import java.util.ArrayList;
import java.util.List;

/** Adds up the credits of a half-epoch's passes, at a few bytes for each subscriber. */
final class CreditTotal {
    /** The credits of this many passes stay as they are, which spares all but the largest epochs a second sort. */
    private static final int LOOSE_PASSES = 3;

    private final CreditRows later;
    private final List<Credits> passes = new ArrayList<>();

    CreditTotal(Grouping grouping) {
        later = new CreditRows(grouping.looseCredits());
    }

    CreditTotal add(Credits credits) {
        if (passes.size() < LOOSE_PASSES) {
            passes.add(credits);
        } else {
            credits.rows().forEach(rows -> rows.forEach(later::add));
            passes.add(new Credits(credits.triangles(), credits.edges(), credits.sign(), List.of()));
        }
        return this;
    }

    Credits toCredits() {
        passes.add(new Credits(0, 0, passes.getFirst().sign(), List.of(later)));
        return Credits.join(passes);
    }
}
