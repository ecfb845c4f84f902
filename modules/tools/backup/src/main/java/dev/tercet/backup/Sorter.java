package dev.tercet.backup;

import dev.tercet.model.PairSort;
import java.nio.file.Path;
import java.util.Arrays;

/** Sorts any number of pairs in bounded memory. Two equal pairs cancel each other. */
final class Sorter implements PairSink, AutoCloseable {
    /** 32 MB, and as much again while they are sorted. */
    static final int RUN_PAIRS = 1 << 21;

    private final Spool spool;
    private long[] pairs = new long[2];
    private int count;

    Sorter(Path scratch) {
        spool = new Spool(scratch);
    }

    @Override
    public void add(long first, long second) {
        if (count == RUN_PAIRS) {
            spill();
        } else if (2 * count == pairs.length) {
            pairs = Arrays.copyOf(pairs, 2 * pairs.length);
        }
        pairs[2 * count] = first;
        pairs[2 * count++ + 1] = second;
    }

    /** May be called more than once. Pairs that are added afterwards are only in the next result. */
    Pairs sorted() {
        spill();
        return Difference.of(spool.runs());
    }

    @Override
    public void close() {
        spool.close();
    }

    private void spill() {
        PairSort.sort(pairs, count);
        for (int i = 0; i < count; i++) {
            if (i + 1 < count && Arrays.equals(pairs, 2 * i, 2 * i + 2, pairs, 2 * i + 2, 2 * i + 4)) {
                i++;
            } else {
                spool.add(pairs[2 * i], pairs[2 * i + 1]);
            }
        }
        spool.endRun();
        count = 0;
    }
}
