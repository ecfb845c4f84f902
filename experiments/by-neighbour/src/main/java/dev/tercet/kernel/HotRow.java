package dev.tercet.kernel;

import java.util.Arrays;

/**
 * One thread's copy of a long row that many of an epoch's edges will probe. It spends about fifty bytes an entry, which
 * the graph cannot, so that a probe seldom needs a second comparison.
 */
final class HotRow {
    private static final int MAX_HEAD_BITS = 18;
    private static final int HEAD_BITS_OVER_SIZE = 4;
    /** Copying a cell costs about what this many probes save. */
    private static final int PROBES_PER_CELL = 2;

    private final long multiplier;
    /** Places in {@link #entries} count from 1. By hash, the last place with that hash, or 0. */
    private char[] heads = {};

    private long[] entries = {};
    /** By place: the one before it with the same hash, or 0. */
    private char[] earlier = {};

    private int shift;
    private long block;

    HotRow(long salt) {
        multiplier = salt | 1;
    }

    boolean holds(Row row) {
        return block == row.block;
    }

    /** Must be called when the graph changes. */
    void forget() {
        block = 0;
    }

    /** Copies the long row, if that pays for this many probes. */
    void consider(Row row, long probes, Prefetch prefetch) {
        int size = BigRows.size(row.block);
        if (holds(row) || size > Character.MAX_VALUE || probes < (long) PROBES_PER_CELL * row.cellCount) {
            return;
        }
        block = row.block;
        int bits = Math.min(MAX_HEAD_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(size) + HEAD_BITS_OVER_SIZE);
        shift = Long.SIZE - bits;
        if (entries.length < size + 2) {
            entries = new long[size + size / 4];
            earlier = new char[entries.length];
        }
        if (heads.length < 1 << bits) {
            heads = new char[1 << bits];
        }
        Arrays.fill(heads, 0, 1 << bits, (char) 0);
        prefetch.addRange(row.address(0), row.address(row.cellCount));
        prefetch.run();
        copy(row.cells, row.cellCount, row.width);
        link(size);
    }

    /** As {@link BigRows#findAll}, for some cells of another row. */
    int findAll(Row walked, int from, int cells, long[] hits) {
        int length = 0;
        for (int done = 0; done < cells; done += Long.SIZE) {
            long bits = deduplicator(walked.address(from + done), Math.min(Long.SIZE, cells - done), walked.width);
            for (; bits != 0; bits &= bits - 1) {
                long entry = walked.entry(from + done + Long.numberOfTrailingZeros(bits));
                hits[length++] = entry;
                hits[length++] = likeliest(entry);
            }
        }
        int kept = 0;
        for (int i = 0; i < length; i += 2) {
            long entry = hits[i];
            long own = hits[i + 1];
            hits[kept] = entry;
            hits[kept + 1] = own;
            kept += 2 - 2 * Long.signum(Entry.number(entry ^ own));
        }
        return kept;
    }

    /** A bit for each of up to 64 cells, set if its hash is some entry's. */
    private long deduplicator(long cells, int count, int width) {
        long mask = Raw.mask(width);
        long passed = 0;
        for (long cell = cells + (long) (count - 1) * width; cell >= cells; cell -= width) {
            passed = 2 * passed + (-heads[hash(Raw.getLong(cell) & mask)] >>> 31);
        }
        return passed;
    }

    /**
     * The entry with the same number, or else another with its hash. Most hashes have one, so the loop is rarely run.
     */
    private long likeliest(long entry) {
        int place = heads[hash(entry)];
        while (Math.min(Entry.number(entry ^ entries[place]), earlier[place]) != 0) {
            place = earlier[place];
        }
        return entries[place];
    }

    private void copy(long address, int cells, int width) {
        long mask = Raw.mask(width);
        int place = 1;
        for (int cell = 0; cell < cells; cell++, address += width) {
            long entry = Raw.getLong(address) & mask;
            entries[place] = entry;
            place += Long.signum(entry);
        }
    }

    private void link(int size) {
        for (int place = 1; place <= size; place++) {
            int hash = hash(entries[place]);
            earlier[place] = heads[hash];
            heads[hash] = (char) place;
        }
    }

    private int hash(long entry) {
        return (int) (Entry.number(entry) * multiplier >>> shift);
    }
}
