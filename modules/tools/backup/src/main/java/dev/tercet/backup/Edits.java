package dev.tercet.backup;

import java.util.List;

/** An edit of an edge is its pair in an {@link EdgeCode}, with the kind of the edit below the first number. */
final class Edits {
    static final int ADDS = 0;
    static final int REMOVES = 1;

    /** The edge gets another age, and keeps its date. */
    static final int RENEWS = 2;

    static final int KIND_BITS = 2;

    private final int valueBits;
    private final long dateMask;

    Edits(EdgeCode code) {
        valueBits = code.valueBits();
        dateMask = (1L << code.dateBits()) - 1;
    }

    static int kind(long first) {
        return (int) first & (1 << KIND_BITS) - 1;
    }

    /**
     * The edges that are left, ascending.
     *
     * @param runs in the order of time. Each ascends by edge, and has the edits of one edge in the order of time.
     */
    Pairs edgesAfter(List<Pairs> runs) {
        Pairs edits = new Joined(joined(runs), Pairs.none());
        return new Pairs() {
            @Override
            boolean next() {
                while (edits.next()) {
                    if (kind(edits.first) == ADDS) {
                        first = edits.first >>> KIND_BITS;
                        second = edits.second;
                        return true;
                    }
                }
                return false;
            }
        };
    }

    private Pairs joined(List<Pairs> runs) {
        int half = runs.size() / 2;
        return switch (runs.size()) {
            case 0 -> Pairs.none();
            case 1 -> runs.getFirst();
            default -> new Joined(joined(runs.subList(0, half)), joined(runs.subList(half, runs.size())));
        };
    }

    /** Has one edit for each edge, with the effect of all its edits in two runs. */
    private final class Joined extends Pairs {
        private final Pairs earlier;
        private final Pairs later;
        private boolean hasEarlier;
        private boolean hasLater;

        Joined(Pairs earlier, Pairs later) {
            this.earlier = earlier;
            this.later = later;
            hasEarlier = earlier.next();
            hasLater = later.next();
        }

        @Override
        boolean next() {
            if (!hasEarlier && !hasLater) {
                return false;
            }
            Pairs least = !hasLater || (hasEarlier && compareEdges(earlier, later) <= 0) ? earlier : later;
            first = least.first;
            second = least.second;
            for (; hasEarlier && compareEdges(this, earlier) == 0; hasEarlier = earlier.next()) {
                apply(earlier);
            }
            for (; hasLater && compareEdges(this, later) == 0; hasLater = later.next()) {
                apply(later);
            }
            return true;
        }

        private void apply(Pairs edit) {
            boolean renews = kind(edit.first) == RENEWS;
            first = renews ? first : edit.first;
            second = renews ? edit.second & ~dateMask | second & dateMask : edit.second;
        }

        private int compareEdges(Pairs one, Pairs other) {
            int order = Long.compare(one.first >>> KIND_BITS, other.first >>> KIND_BITS);
            return order != 0 ? order : Long.compare(one.second >>> valueBits, other.second >>> valueBits);
        }
    }
}
