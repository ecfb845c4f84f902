package dev.tercet.kernel;

/**
 * The layout of one subscriber's neighbours, and a reusable view for reading them.
 *
 * <pre>
 * | header, 7 bytes: rest of the key (42 bits), count (8), width (4) | count cells of width bytes |
 * </pre>
 *
 * A short row's cells are its entries, in order of arrival and as wide as the widest. A long row has one cell of eight
 * bytes, which points to a block of {@link BigRows}.
 */
final class Row {
    static final int HEADER_BYTES = 7;
    static final int MAX_SHORT = 64;
    static final int POINTER_WIDTH = 8;

    private static final int WIDTH_SHIFT = Keys.REST_BITS + 8;

    /** The block of a long row, or else 0. */
    long block;

    long cells;
    int cellCount;
    int width;

    static long header(long key, int count, int width) {
        return key & Keys.REST_MASK | (long) count << Keys.REST_BITS | (long) width << WIDTH_SHIFT;
    }

    static long rest(long header) {
        return header & Keys.REST_MASK;
    }

    static int count(long header) {
        return (int) (header >>> Keys.REST_BITS) & 0xff;
    }

    static int width(long header) {
        return (int) (header >>> WIDTH_SHIFT) & 0xf;
    }

    static int bytes(long header) {
        return HEADER_BYTES + count(header) * width(header);
    }

    /** The block of the row at this address, or 0 if it is short. */
    static long block(long row) {
        return width(Raw.getLong(row)) == POINTER_WIDTH ? Raw.getLong(row + HEADER_BYTES) : 0;
    }

    static int cellCount(long row) {
        return block(row) == 0 ? count(Raw.getLong(row)) : BigRows.slots(block(row));
    }

    /** The address of the cell that has the entry's number, or 0. */
    static long scan(long cells, int count, int width, long entry) {
        long mask = Raw.mask(width);
        for (int i = 0; i < count; i++, cells += width) {
            if (Entry.sameNumber(Raw.getLong(cells) & mask, entry)) {
                return cells;
            }
        }
        return 0;
    }

    /** Looks at the row at this address, until its shard next changes. */
    Row view(long row) {
        block = block(row);
        if (block == 0) {
            long header = Raw.getLong(row);
            cells = row + HEADER_BYTES;
            cellCount = count(header);
            width = width(header);
        } else {
            cells = BigRows.entries(block);
            cellCount = BigRows.slots(block);
            width = BigRows.width(block);
        }
        return this;
    }

    long address(int cell) {
        return cells + (long) cell * width;
    }

    /** Zero for an empty cell of a long row. */
    long entry(int cell) {
        return Raw.get(address(cell), width);
    }

    /** This row's entry with the same number, or 0. */
    long find(BigRows bigRows, long entry) {
        if (block != 0) {
            return bigRows.find(block, entry);
        }
        long cell = scan(cells, cellCount, width, entry);
        return cell == 0 ? 0 : Raw.get(cell, width);
    }
}
