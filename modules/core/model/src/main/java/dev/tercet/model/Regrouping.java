package dev.tercet.model;

import java.util.List;

/**
 * While a prefix moves, an edge has a class under the prefixes that count, and another under a second set. A duty keeps
 * the edge if it holds either class.
 *
 * @param other the prefixes that will count once the copying is over, or that no longer do
 * @param held by duty: a bit for each class, under those prefixes, whose records it takes
 * @param stale by duty: a bit for each such class that it no longer holds, but may still have entries of
 * @param copied the first so many duties have been copied from
 */
public record Regrouping(Prefixes other, List<Long> held, List<Long> stale, int copied) {
    /** False once only the dropping is left. */
    public boolean takesRecords() {
        return held.stream().anyMatch(classes -> classes != 0);
    }

    public Regrouping withCopied(int duties) {
        return new Regrouping(other, held, stale, duties);
    }
}
