package dev.tercet.graph;

import java.util.Arrays;

/**
 * One row as a hash set, for other rows to be matched against. A merge would wait for each comparison before the next;
 * here all look-ups are independent. Numbers with the same cell are chained, so filling it never branches, and the table
 * is kept sparse, so that most numbers which it lacks meet a free cell.
 */
final class RowSet {
    /** Marks a number that has been flipped out. */
    private static final long GONE = 1L << Sharding.KEY_BITS;

    /** A number may have a tag in the bits from this one on, short of the sign. */
    static final int FREE_BITS_FROM = Sharding.KEY_BITS + 1;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
    private static final int SPARSE_CELLS = 1 << 13;
    private static final int MAX_BASE = 1 << 30;

    /** Under an unlucky one, a block of numbers crowds into a few cells. So each row gets another. */
    private long multiplier;

    /** Place 0 is no number. */
    private final LongList numbers = new LongList();
    /** A number's place plus the base. Raising the base frees all cells at once. */
    private int[] cells = {0};

    /** By place: what the number's cell held before. */
    private int[] earlier = {};

    private int base;
    private int shift;

    RowSet(long multiplier) {
        this.multiplier = multiplier;
    }

    /** Empties the set, and returns the list to which its next row is to be appended, in any order. */
    LongList begin() {
        base += numbers.size;
        numbers.size = 1;
        return numbers;
    }

    /**
     * Takes in what has been appended.
     *
     * @param moreFlips how many numbers may be flipped later
     */
    void fill(int moreFlips) {
        int most = numbers.size + moreFlips;
        int length = Integer.highestOneBit(Math.max(16 * most, Math.min(SPARSE_CELLS, 128 * most)));
        if (length > cells.length) {
            cells = new int[length];
        } else if (base > MAX_BASE) {
            Arrays.fill(cells, 0);
            base = 0;
        }
        if (most > earlier.length) {
            earlier = new int[2 * most];
        }
        shift = Long.numberOfLeadingZeros(length - 1);
        multiplier *= GOLDEN_RATIO;
        linkAll();
    }

    private void linkAll() {
        long[] all = numbers.values;
        int[] heads = cells;
        int[] links = earlier;
        for (int place = 1, end = numbers.size, first = base; place < end; place++) {
            int cell = firstCell(all[place]);
            links[place] = heads[cell];
            heads[cell] = first + place;
        }
    }

    void flip(long number) {
        int place = find(number);
        if (place > 0) {
            numbers.values[place] ^= GONE;
        } else {
            numbers.add(number);
            earlier[numbers.size - 1] = cells[firstCell(number)];
            cells[firstCell(number)] = base + numbers.size - 1;
        }
    }

    /** 1 for all numbers of the set, and for about a tenth of the others. Otherwise 0. */
    int oneIfLikely(long number) {
        return base - cells[firstCell(number)] >>> 31;
    }

    /** Drops the list's numbers from this one on that are not {@linkplain #oneIfLikely likely}. */
    void keepLikely(LongList list, int from) {
        long[] asked = list.values;
        int kept = from;
        for (int i = from, end = list.size; i < end; i++) {
            long number = asked[i];
            asked[kept] = number;
            kept += oneIfLikely(number);
        }
        list.size = kept;
    }

    /** Drops those of the list's numbers that are not in the set. They must all be likely. */
    void keepPresent(LongList likely) {
        long[] asked = likely.values;
        long[] held = numbers.values;
        int kept = 0;
        for (int i = 0, end = likely.size; i < end; i++) {
            long number = asked[i];
            int place = cells[firstCell(number)] - base;
            long difference = held[place] ^ number;
            // Negative only if it differs and the chain goes on: one rare branch instead of two common ones.
            if ((-difference & (long) base - earlier[place]) < 0) {
                difference = held[find(number)] ^ number;
            }
            asked[kept] = number;
            kept += (int) (difference - 1 >>> 63);
        }
        likely.size = kept;
    }

    /** The number's place, or 0. */
    private int find(long number) {
        int place = cells[firstCell(number)] - base;
        while (place > 0 && (numbers.values[place] & ~GONE) != number) {
            place = earlier[place] - base;
        }
        return Math.max(place, 0);
    }

    /** The mask changes nothing, but spares a check of the index. */
    int firstCell(long number) {
        return (int) (number * multiplier >>> shift) & cells.length - 1;
    }
}
