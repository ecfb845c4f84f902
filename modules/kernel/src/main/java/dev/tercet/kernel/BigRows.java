package dev.tercet.kernel;

/**
 * Rows too long to scan. Each is a block of its own: a linear-probing table behind a small Bloom filter.
 *
 * <pre>
 * | size: 4 | slots: 4 | width: 4 | unused: 4 | filter: 1 byte a slot | entries: width bytes a slot | padding: 8 |
 * </pre>
 *
 * Most probes of an intersection miss. The filter answers those without a branch, from a sixth of the memory.
 */
final class BigRows {
    private static final int SIZE = 0;
    private static final int SLOTS = 4;
    private static final int WIDTH = 8;
    private static final int FILTER = 16;
    private static final double LOAD_WHEN_NEW = 0.6;
    private static final double MAX_LOAD = 0.8;

    private final Memory memory;
    private final long multiplier;

    BigRows(Memory memory, long salt) {
        this.memory = memory;
        this.multiplier = salt | 1;
    }

    static int size(long block) {
        return Raw.getInt(block + SIZE);
    }

    static int slots(long block) {
        return Raw.getInt(block + SLOTS);
    }

    static int width(long block) {
        return Raw.getInt(block + WIDTH);
    }

    static long entries(long block) {
        return block + FILTER + slots(block);
    }

    /** Makes a block of the {@code size} entries found among {@code count} cells, with room for {@code next} too. */
    long copyOf(long cells, int count, int cellWidth, int size, long next) {
        int slots = Math.toIntExact((long) (size / LOAD_WHEN_NEW) + Long.BYTES & -Long.BYTES);
        int width = Math.max(cellWidth, Entry.width(next));
        long block = memory.allocate(bytes(slots, width));
        Raw.putInt(block + SLOTS, slots);
        Raw.putInt(block + WIDTH, width);
        for (long cell = cells, end = cells + (long) count * cellWidth; cell < end; cell += cellWidth) {
            long entry = Raw.get(cell, cellWidth);
            if (entry != 0) {
                fill(block, seek(block, entry), entry);
            }
        }
        return block;
    }

    /** As {@link Shard#putLong}, for the block whose address is stored at {@code pointer}. The block may move. */
    int put(long pointer, long entry) {
        long block = Raw.getLong(pointer);
        long slot = seek(block, entry);
        if (Raw.get(slot, width(block)) != 0) {
            return Entry.lower(slot, entry);
        }
        if (size(block) >= MAX_LOAD * slots(block) || Entry.width(entry) > width(block)) {
            long old = block;
            block = copyOf(entries(old), slots(old), width(old), size(old), entry);
            Raw.putLong(pointer, block);
            free(old);
            slot = seek(block, entry);
        }
        fill(block, slot, entry);
        return Entry.ABSENT;
    }

    /** The block's entry with the same number, or 0. */
    long find(long block, long entry) {
        return Raw.get(seek(block, entry), width(block));
    }

    /** Where the search for the entry starts. Rows share one order, so two hubs are intersected front to back. */
    long home(long block, long entry) {
        long hash = Entry.number(entry) * multiplier;
        hash = (hash ^ hash >>> 32) * 0x9e3779b97f4a7c15L;
        return entries(block) + ((hash >>> 32) * slots(block) >>> 32) * width(block);
    }

    /** The one word of the filter that speaks of the entry. */
    long filterWord(long block, long entry) {
        return filterWord(block, slots(block) / Long.BYTES, filterHash(entry));
    }

    /** A bit for each of up to 64 cells, set if its entry may be in the block. */
    long filter(long block, long cells, int count, int cellWidth) {
        long words = slots(block) / Long.BYTES;
        long mask = Raw.mask(cellWidth);
        long passed = 0;
        for (long cell = cells + (long) (count - 1) * cellWidth; cell >= cells; cell -= cellWidth) {
            long hash = filterHash(Raw.getLong(cell) & mask);
            long word = Raw.getLong(filterWord(block, words, hash));
            passed = 2 * passed + (word >>> hash & word >>> (hash >>> 6) & 1);
        }
        return passed;
    }

    void free(long block) {
        memory.free(block, bytes(slots(block), width(block)));
    }

    /** The slot that has the entry's number, or else the empty one where it belongs. */
    private long seek(long block, long entry) {
        int width = width(block);
        long first = entries(block);
        long end = first + (long) slots(block) * width;
        long slot = home(block, entry);
        for (long found; (found = Raw.get(slot, width)) != 0 && !Entry.sameNumber(found, entry); ) {
            slot = slot + width == end ? first : slot + width;
        }
        return slot;
    }

    private void fill(long block, long slot, long entry) {
        Raw.put(slot, width(block), entry);
        Raw.putInt(block + SIZE, size(block) + 1);
        long hash = filterHash(entry);
        long word = filterWord(block, entry);
        Raw.putLong(word, Raw.getLong(word) | 1L << hash | 1L << (hash >>> 6));
    }

    private long filterHash(long entry) {
        return Entry.number(entry) * multiplier >>> 32;
    }

    private static long filterWord(long block, long words, long hash) {
        return block + FILTER + (hash * words >>> 32) * Long.BYTES;
    }

    private static long bytes(int slots, int width) {
        return FILTER + (long) slots * (1 + width) + Long.BYTES;
    }
}
