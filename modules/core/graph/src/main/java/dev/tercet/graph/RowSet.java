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

    private final long multiplier;
    /** Place 0 is no number. */
    private final LongList numbers = new LongList();
    /** A number's place plus the base. Raising the base frees all cells at once. */
    private int[] cells = {};

    /** By place: what the number's cell held before. */
    private int[] earlier = {};

    /** The first cell of each number of a list, and then the indexes of those whose cells are taken. */
    private int[] scratch = {};

    private int base;
    private int shift;

    RowSet(long multiplier) {
        this.multiplier = multiplier;
    }

    /** @param moreFlips how many numbers may be flipped later */
    void setTo(LongList row, int moreFlips) {
        int most = row.size + moreFlips + 1;
        int length = Integer.highestOneBit(Math.max(16 * most, Math.min(SPARSE_CELLS, 128 * most)));
        base += numbers.size;
        if (length > cells.length) {
            cells = new int[length];
        } else if (base > MAX_BASE) {
            Arrays.fill(cells, 0);
            base = 0;
        }
        shift = Long.numberOfLeadingZeros(length - 1);
        numbers.size = 1;
        numbers.reserve(most);
        numbers.addAll(row.values, 0, row.size);
        if (most > earlier.length) {
            earlier = new int[2 * most];
        }
        int[] firstCells = firstCells(numbers);
        for (int place = 1, end = numbers.size; place < end; place++) {
            link(place, firstCells[place]);
        }
    }

    void flip(long number) {
        int place = find(number);
        if (place > 0) {
            numbers.values[place] ^= GONE;
        } else {
            numbers.add(number);
            link(numbers.size - 1, firstCell(number));
        }
    }

    /** Drops those of the list's numbers that are not in the set. */
    void keepPresent(LongList list) {
        long[] asked = list.values;
        long[] held = numbers.values;
        int kept = 0;
        for (int i = 0, size = keepTaken(firstCells(list), list.size); i < size; i++) {
            long number = asked[scratch[i]];
            int place = cells[firstCell(number)] - base;
            long difference = held[place] ^ number;
            // Negative only if it differs and the chain goes on: one rare branch instead of two common ones.
            if ((-difference & (long) base - earlier[place]) < 0) {
                difference = held[find(number)] ^ number;
            }
            asked[kept] = number;
            kept += (int) (difference - 1 >>> 63);
        }
        list.size = kept;
    }

    /** In a loop of its own, so that the compiler hashes several numbers at once. */
    private int[] firstCells(LongList list) {
        if (list.size > scratch.length) {
            scratch = new int[list.values.length];
        }
        long[] all = list.values;
        int[] firstCells = scratch;
        for (int i = 0, size = list.size; i < size; i++) {
            firstCells[i] = firstCell(all[i]);
        }
        return firstCells;
    }

    /** Replaces some cells by the indexes of those that are taken, and says how many they are. */
    private int keepTaken(int[] some, int size) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            int held = cells[some[i]];
            some[kept] = i;
            kept += base - held >>> 31;
        }
        return kept;
    }

    private void link(int place, int cell) {
        earlier[place] = cells[cell];
        cells[cell] = base + place;
    }

    /** The number's place, or 0. */
    private int find(long number) {
        int place = cells[firstCell(number)] - base;
        while (place > 0 && (numbers.values[place] & ~GONE) != number) {
            place = earlier[place] - base;
        }
        return Math.max(place, 0);
    }

    /** It mixes twice. After one product, a block of numbers lies in a few long runs if the multiplier is unlucky. */
    int firstCell(long number) {
        long product = number * multiplier;
        return (int) ((product ^ product >>> Integer.SIZE) * GOLDEN_RATIO >>> shift);
    }
}
