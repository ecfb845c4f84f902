package dev.tercet.backup;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;

/**
 * What the rows of some parts add up to. The graph and the tallies are kept apart, so each subscriber's edges are a check
 * of the whole reading, which needs no sort.
 *
 * @param balance a hash of each end of each edge, less each subscriber's hash times its contacts
 */
record Sums(long corners, long ends, long balance) {
    static final Sums ZERO = new Sums(0, 0, 0);

    Sums plus(Sums other) {
        return new Sums(corners + other.corners, ends + other.ends, balance + other.balance);
    }

    /** @param times -1 for an edge that has left */
    Sums plusEdge(long smaller, long larger, int times) {
        return new Sums(corners, ends, balance + times * (hash(smaller) + hash(larger)));
    }

    Sums plusSubscriber(long number, long triangles, long contacts) {
        return new Sums(corners + triangles, ends + contacts, balance - contacts * hash(number));
    }

    /** For the sums of all parts. */
    void requireToMatch(long triangles, long edges) {
        require(corners == 3 * triangles && ends == 2 * edges, "the subscribers do not add up to the whole graph");
        require(balance == 0, "the edges do not match the subscribers' contacts");
    }

    static void require(boolean holds, String problem) {
        if (!holds) {
            throw new TercetException(ErrorCode.INTERNAL, problem + ", so no backup was stored");
        }
    }

    private static long hash(long number) {
        return Numbers.hash(number, 1);
    }
}
