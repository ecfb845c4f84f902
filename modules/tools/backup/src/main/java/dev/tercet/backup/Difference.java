package dev.tercet.backup;

import java.util.List;

/**
 * The symmetric difference of two ascending sets of pairs: those that are in exactly one. This takes an incremental
 * backup, applies one, and merges sorted runs.
 */
final class Difference extends Pairs {
    private final Pairs left;
    private final Pairs right;
    private boolean hasLeft;
    private boolean hasRight;

    private Difference(Pairs left, Pairs right) {
        this.left = left;
        this.right = right;
        hasLeft = left.next();
        hasRight = right.next();
    }

    /** The pairs that are in an odd number of the sets, of which there must be at least one. */
    static Pairs of(List<Pairs> sets) {
        int half = sets.size() / 2;
        return half == 0
                ? sets.getFirst()
                : new Difference(of(sets.subList(0, half)), of(sets.subList(half, sets.size())));
    }

    @Override
    boolean next() {
        while (hasLeft || hasRight) {
            int order = !hasRight ? -1 : !hasLeft ? 1 : left.compareTo(right.first, right.second);
            Pairs lesser = order <= 0 ? left : right;
            first = lesser.first;
            second = lesser.second;
            hasLeft = order <= 0 ? left.next() : hasLeft;
            hasRight = order >= 0 ? right.next() : hasRight;
            if (order != 0) {
                return true;
            }
        }
        return false;
    }
}
