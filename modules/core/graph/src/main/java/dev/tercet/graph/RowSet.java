package dev.tercet.graph;

import java.util.Arrays;

/**
 * One row as a hash set, for other rows to be matched against. A merge would wait for each comparison before the next;
 * here all look-ups are independent. The table is kept sparse, so that they hardly ever branch.
 */
final class RowSet {
    /** Marks a number that has been flipped out. */
    private static final long GONE = 1L << Sharding.KEY_BITS;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
    private static final int SPARSE_CELLS = 1 << 13;
    private static final int MAX_BASE = 1 << 30;

    private final long multiplier;
    /** Place 0 is no number. */
    private final LongList numbers = new LongList();
    /** A number's place plus the base. Raising the base frees all cells at once. */
    private int[] cells = {};

    private int base;
    private int shift;
    private int mask;

    RowSet(long multiplier) {
        this.multiplier = multiplier;
    }

    /** @param moreFlips how many numbers may be flipped later */
    void setTo(LongList row, int moreFlips) {
        int most = row.size + moreFlips + 1;
        int length = Integer.highestOneBit(Math.max(8 * most, Math.min(SPARSE_CELLS, 128 * most)));
        base += numbers.size;
        if (length > cells.length) {
            cells = new int[length];
        } else if (base > MAX_BASE) {
            Arrays.fill(cells, 0);
            base = 0;
        }
        mask = length - 1;
        shift = Long.numberOfLeadingZeros(mask);
        numbers.size = 1;
        numbers.reserve(most);
        numbers.addAll(row.values, 0, row.size);
        for (int place = 1; place < numbers.size; place++) {
            int cell = firstCell(numbers.values[place]);
            while (cells[cell] > base) {
                cell = cell + 1 & mask;
            }
            cells[cell] = base + place;
        }
    }

    void flip(long number) {
        int cell = find(number);
        if (cells[cell] > base) {
            numbers.values[cells[cell] - base] ^= GONE;
        } else {
            cells[cell] = base + numbers.size;
            numbers.add(number);
        }
    }

    /** Drops those of the list's numbers that are not in the set. */
    void keepPresent(LongList list) {
        long[] asked = list.values;
        long[] held = numbers.values;
        int kept = 0;
        for (int i = 0; i < list.size; i++) {
            long number = asked[i];
            int place = place(firstCell(number));
            long difference = held[place] ^ number;
            if ((-difference & -(long) place) < 0) {
                difference = held[place(find(number))] ^ number;
            }
            asked[kept] = number;
            kept += (int) (difference - 1 >>> 63);
        }
        list.size = kept;
    }

    private int find(long number) {
        int cell = firstCell(number);
        while (cells[cell] > base && (numbers.values[cells[cell] - base] & ~GONE) != number) {
            cell = cell + 1 & mask;
        }
        return cell;
    }

    private int place(int cell) {
        int place = cells[cell] - base;
        return place & ~(place >> 31);
    }

    /** It mixes twice. After one product, a block of numbers lies in a few long runs if the multiplier is unlucky. */
    int firstCell(long number) {
        long product = number * multiplier;
        return (int) ((product ^ product >>> Integer.SIZE) * GOLDEN_RATIO >>> shift);
    }
}
