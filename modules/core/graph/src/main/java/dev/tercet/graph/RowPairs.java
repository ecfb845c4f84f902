package dev.tercet.graph;

import java.util.Arrays;

/**
 * Intersects many pairs of short rows at once. A loop over a few numbers spends most of its time on starting and ending,
 * so all first rows lie in one list and all second ones in another, and each number is tagged with its pair.
 */
final class RowPairs {
    static final int MOST_PAIRS = 128;

    /** The set of so many numbers stays in the processor's first cache. */
    private static final int ENOUGH_NUMBERS = 256;

    private static final long NUMBER_MASK = (1L << RowSet.FREE_BITS_FROM) - 1;

    interface Visitor {
        /** @param numbers at least one, in any order. The list may be changed. */
        void share(int pair, LongList numbers);
    }

    /** The next pair's first row is appended here, in any order. */
    final LongList firsts = new LongList();

    /** Its second row has the numbers that are appended here an odd number of times. */
    final LongList seconds = new LongList();

    private final boolean[] hasRepeats = new boolean[MOST_PAIRS];
    private final LongList shared = new LongList();
    private final RowSet set;
    private int size;
    private int firstStart;
    private int secondStart;

    RowPairs(RowSet set) {
        this.set = set;
    }

    /** Also the number that the next pair gets. */
    int size() {
        return size;
    }

    boolean isFull() {
        return size == MOST_PAIRS || firsts.size >= ENOUGH_NUMBERS;
    }

    /** Follows the appending of two rows. A pair with an empty row is dropped. */
    void endPair(boolean secondHasRepeats) {
        if (firsts.size > firstStart && seconds.size > secondStart) {
            firsts.values[firstStart] |= (long) size << RowSet.FREE_BITS_FROM;
            seconds.values[secondStart] |= (long) size << RowSet.FREE_BITS_FROM;
            hasRepeats[size++] = secondHasRepeats;
            firstStart = firsts.size;
            secondStart = seconds.size;
        }
        firsts.size = firstStart;
        seconds.size = secondStart;
    }

    /** Visits the pairs whose rows share any number, and then forgets all pairs. */
    void intersect(Visitor visitor) {
        spreadTags(firsts);
        spreadTags(seconds);
        set.begin().addAll(firsts.values, 0, firsts.size);
        set.fill(0);
        set.keepLikely(seconds, 0);
        set.keepPresent(seconds);
        for (int i = 0; i < seconds.size; ) {
            int pair = pairOf(seconds.values[i]);
            for (shared.size = 0; i < seconds.size && pairOf(seconds.values[i]) == pair; i++) {
                shared.add(seconds.values[i] & NUMBER_MASK);
            }
            if (hasRepeats[pair]) {
                cancelRepeats(shared);
            }
            if (shared.size > 0) {
                visitor.share(pair, shared);
            }
        }
        size = firstStart = secondStart = firsts.size = seconds.size = 0;
    }

    /** From each row's first number to its others. */
    private static void spreadTags(LongList list) {
        long[] numbers = list.values;
        long tag = 0;
        for (int i = 0, end = list.size; i < end; i++) {
            tag = Math.max(tag, numbers[i] & ~NUMBER_MASK);
            numbers[i] |= tag;
        }
    }

    private static void cancelRepeats(LongList list) {
        Arrays.sort(list.values, 0, list.size);
        int kept = 0;
        for (int i = 0; i < list.size; i++) {
            if (kept > 0 && list.values[kept - 1] == list.values[i]) {
                kept--;
            } else {
                list.values[kept++] = list.values[i];
            }
        }
        list.size = kept;
    }

    private static int pairOf(long tagged) {
        return (int) (tagged >>> RowSet.FREE_BITS_FROM);
    }
}
