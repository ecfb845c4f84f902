package dev.tercet.backup;

import dev.tercet.model.PairSort;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Takes edits of edges in the order of time, and gives the edges that are left, ascending, in bounded memory. */
final class EditSorter implements AutoCloseable {
    static final int ADDS = 0;
    static final int REMOVES = 1;

    /** The edge gets another age, and keeps its date. */
    static final int RENEWS = 2;

    /** An edit is a pair of the {@link EdgeCode}, with its kind below the first number. */
    private static final int KIND_BITS = 2;

    private static final int INDEX_BITS = Integer.numberOfTrailingZeros(Sorter.RUN_PAIRS);

    private final Spool spool;
    private final int valueBits;
    private final long dateMask;

    /** In place of its age and date, each pair has its index here, so that the edits of one edge stay in order. */
    private long[] pairs = new long[2];

    private int[] values = new int[1];
    private int count;

    EditSorter(EdgeCode code, Path scratch) {
        spool = new Spool(scratch);
        valueBits = code.valueBits();
        dateMask = (1L << code.dateBits()) - 1;
    }

    void add(long first, long second, int kind) {
        if (count == Sorter.RUN_PAIRS) {
            spill();
        } else if (count == values.length) {
            pairs = Arrays.copyOf(pairs, 4 * count);
            values = Arrays.copyOf(values, 2 * count);
        }
        pairs[2 * count] = first;
        pairs[2 * count + 1] = second >>> valueBits << INDEX_BITS | count;
        values[count++] = (int) (second & (1L << valueBits) - 1) << KIND_BITS | kind;
    }

    /** May be called more than once. */
    Pairs sorted() {
        spill();
        Pairs edits = joined(spool.runs());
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

    @Override
    public void close() {
        spool.close();
    }

    private void spill() {
        PairSort.sort(pairs, count);
        Pairs inOrder = new Pairs() {
            private int at;

            @Override
            boolean next() {
                if (at == count) {
                    return false;
                }
                int value = values[(int) pairs[2 * at + 1] & Sorter.RUN_PAIRS - 1];
                first = pairs[2 * at] << KIND_BITS | kind(value);
                second = pairs[2 * at++ + 1] >>> INDEX_BITS << valueBits | value >>> KIND_BITS;
                return true;
            }
        };
        new Joined(inOrder, PairCodec.read(List.<byte[]>of().iterator(), 0)).forEach(spool);
        spool.endRun();
        count = 0;
    }

    private Pairs joined(List<Pairs> runs) {
        int half = runs.size() / 2;
        return half == 0
                ? runs.getFirst()
                : new Joined(joined(runs.subList(0, half)), joined(runs.subList(half, runs.size())));
    }

    private static int kind(long first) {
        return (int) first & (1 << KIND_BITS) - 1;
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
