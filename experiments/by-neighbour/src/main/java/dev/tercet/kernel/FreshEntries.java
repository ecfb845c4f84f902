package dev.tercet.kernel;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Notes where one shard's fresh entries were put, so that most can be settled without another look-up. A long row's
 * entries stay where they are until it grows; a short row may move with any put.
 */
final class FreshEntries {
    private static final int GROWN_PLACES = 1 << 12;

    private final Pairs toPut = new Pairs();
    /** Two pairs, (key, entry) and (cell, 0), for each entry of a long row. */
    private final Pairs placed = new Pairs();

    private final BitSet mayHaveGrown = new BitSet(GROWN_PLACES);

    /** @param pairs (key, settled entry) for those that must be put again */
    record Unsettled(long[] cells, long[] pairs) {}

    void putAgain(long key, long entry) {
        toPut.add(key, Entry.of(Entry.number(entry), Entry.SETTLED));
    }

    void placed(long key, long entry, long cell) {
        placed.add(key, entry);
        placed.add(cell, 0);
    }

    void grown(long key) {
        mayHaveGrown.set(Keys.place(key, GROWN_PLACES));
    }

    void clear() {
        toPut.clear();
        placed.clear();
        mayHaveGrown.clear();
    }

    /** To be called once the shard has had all of the epoch's puts. */
    Unsettled unsettled() {
        long[] cells = new long[placed.length / 4];
        int count = 0;
        for (int i = 0; i < placed.length; i += 4) {
            if (mayHaveGrown.get(Keys.place(placed.longs[i], GROWN_PLACES))) {
                putAgain(placed.longs[i], placed.longs[i + 1]);
            } else {
                cells[count++] = placed.longs[i + 2];
            }
        }
        return new Unsettled(Arrays.copyOf(cells, count), toPut.toArray());
    }
}
