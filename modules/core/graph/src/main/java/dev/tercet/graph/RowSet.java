package dev.tercet.graph;

/**
 * One row as a hash set, for other rows to be matched against. A merge would wait for each comparison before the next;
 * here all look-ups are independent. Nearly all take one load and no branch, because a cell says whether any number has
 * had to go past it.
 */
final class RowSet {
    /** Marks a number that has been flipped out. */
    private static final long GONE = 1L << Sharding.KEY_BITS;

    /** Marks the first cell of some number that lies further on. */
    private static final long PASSED = Long.MIN_VALUE;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    /** A table is very sparse as long as it fits in the processor's first cache. */
    private static final int SPARSE_CELLS = 1 << 11;

    private final long multiplier;

    /** A number with its marks, or 0. */
    private long[] cells = {};

    private int[] usedCells = {};
    private int used;
    private int shift;
    private int mask;

    RowSet(long multiplier) {
        this.multiplier = multiplier;
    }

    /** @param moreFlips how many numbers may be flipped later */
    void setTo(LongList row, int moreFlips) {
        for (int i = 0; i < used; i++) {
            cells[usedCells[i]] = 0;
        }
        int most = row.size + moreFlips + 1;
        int length = Integer.highestOneBit(Math.max(8 * most, Math.min(SPARSE_CELLS, 64 * most)));
        cells = length > cells.length ? new long[length] : cells;
        usedCells = most > usedCells.length ? new int[length / 2] : usedCells;
        mask = length - 1;
        shift = Long.numberOfLeadingZeros(mask);
        for (int i = 0; i < row.size; i++) {
            usedCells[i] = put(row.values[i]);
        }
        used = row.size;
    }

    void flip(long number) {
        int cell = find(number, firstCell(number));
        if (cells[cell] == 0) {
            usedCells[used++] = put(number);
        } else {
            cells[cell] ^= GONE;
        }
    }

    /** Drops those of the list's numbers that are not in the set. */
    void keepPresent(LongList list) {
        long[] asked = list.values;
        int kept = 0;
        for (int i = 0; i < list.size; i++) {
            long number = asked[i];
            long held = cells[firstCell(number)];
            // If the cell was passed, the number stays for now, and takes that mark.
            asked[kept] = number | held & PASSED;
            kept += (int) (((held ^ number) - 1 | held) >>> 63);
        }
        list.size = settle(asked, kept);
    }

    /** Looks further for the numbers that are marked. It is apart from the main loop, which a loop within would slow. */
    private int settle(long[] numbers, int size) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            long number = numbers[i] & ~PASSED;
            long held = numbers[i] < 0 ? cells[find(number, firstCell(number))] & ~PASSED : number;
            numbers[kept] = number;
            kept += (int) ((held ^ number) - 1 >>> 63);
        }
        return kept;
    }

    private int put(long number) {
        int cell = firstCell(number);
        if (cells[cell] != 0) {
            cells[cell] |= PASSED;
            cell = find(number, cell);
        }
        cells[cell] = number;
        return cell;
    }

    /** The number's cell, or the free one that it would get. */
    private int find(long number, int firstCell) {
        int cell = firstCell;
        while (cells[cell] != 0 && (cells[cell] & Sharding.KEY_MASK) != number) {
            cell = cell + 1 & mask;
        }
        return cell;
    }

    /** It mixes twice. After one product, a block of numbers lies in a few long runs if the multiplier is unlucky. */
    int firstCell(long number) {
        long product = number * multiplier;
        return (int) ((product ^ product >>> Integer.SIZE) * GOLDEN_RATIO >>> shift);
    }
}
