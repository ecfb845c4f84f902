package dev.tercet.kernel;

import dev.tercet.model.offheap.Memory;

/**
 * Rows too long to scan. Each is a block of its own: a hash table behind a small Bloom filter.
 *
 * <pre>
 * | size: 4 | slots: 4 | width: 4 | unused: 4 | filter: 1 byte a slot | entries: width bytes a slot | padding: 8 |
 * </pre>
 *
 * Most probes of an intersection miss. The filter answers those without a branch, from a sixth of the memory. Slots
 * come in groups of four, which fill from the front, overflow into the next, and are compared without a branch too.
 */
final class BigRows {
    /** From {@link #put}: the row must first be copied to a bigger block. */
    static final int NO_ROOM = -1;

    private static final int GROUP_SLOTS = 4;
    private static final int SIZE = 0;
    private static final int SLOTS = 4;
    private static final int WIDTH = 8;
    private static final int FILTER = 16;
    private static final int COPIED_AT_ONCE = 512;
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

    static long bytes(long block) {
        return bytes(slots(block), width(block));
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
        Raw.putInt(block + SIZE, size);
        long[] entries = new long[Math.min(count, COPIED_AT_ONCE)];
        byte[] taken = new byte[slots / GROUP_SLOTS];
        for (int from = 0; from < count; from += entries.length) {
            int found = 0;
            for (int cell = from; cell < Math.min(count, from + entries.length); cell++) {
                entries[found] = Raw.get(cells + (long) cell * cellWidth, cellWidth);
                found += Long.signum(entries[found]);
            }
            for (int i = 0; i < found; i++) {
                int group = homeGroup(entries[i], taken.length);
                while (taken[group] == GROUP_SLOTS) {
                    group = group + 1 == taken.length ? 0 : group + 1;
                }
                long slot = (long) group * GROUP_SLOTS + taken[group]++;
                Raw.put(block + FILTER + slots + slot * width, width, entries[i]);
                admit(block, slots, entries[i]);
            }
        }
        return block;
    }

    /** Replaces the block with one that has room for the entry. */
    long grow(long block, long entry) {
        long bigger = copyOf(entries(block), slots(block), width(block), size(block), entry);
        free(block);
        return bigger;
    }

    /**
     * Adds the entry, or lowers the state of the one with its number. Returns the state before, or {@link #NO_ROOM}.
     *
     * @param slot from {@link #seek}
     */
    int put(long block, long slot, long entry) {
        int width = width(block);
        if (Raw.get(slot, width) != 0) {
            return Entry.lower(slot, entry);
        }
        if (size(block) >= MAX_LOAD * slots(block) || Entry.width(entry) > width) {
            return NO_ROOM;
        }
        Raw.put(slot, width, entry);
        Raw.putInt(block + SIZE, size(block) + 1);
        admit(block, slots(block), entry);
        return Entry.ABSENT;
    }

    /**
     * Looks many entries up, a group at a time and with no branch to mispredict, so that their cache misses overlap.
     *
     * @param wanted is overwritten
     * @param outcomes is scratch
     * @param hits gets a pair for each that is found: the entry wanted, and the block's with the same number
     * @return how many longs of {@code hits} were written
     */
    int findAll(long block, long[] wanted, int count, long[] outcomes, long[] hits) {
        int width = width(block);
        long mask = Raw.mask(width);
        long first = entries(block);
        int groups = slots(block) / GROUP_SLOTS;
        int length = 0;
        for (int step = 0; count > 0; step++) {
            for (int i = 0; i < count; i++) {
                long entry = wanted[i];
                int group = homeGroup(entry, groups) + step;
                group -= groups & groups - 1 - group >> 31;
                long slot = first + (long) group * GROUP_SLOTS * width;
                long last = Raw.getLong(slot + 3L * width) & mask;
                long difference = Math.min(
                        Math.min(Raw.getLong(slot) & mask ^ entry, Raw.getLong(slot + width) & mask ^ entry),
                        Math.min(Raw.getLong(slot + 2L * width) & mask ^ entry, last ^ entry));
                outcomes[i] = 2 * difference + Long.signum(last);
            }
            // A loop of its own: a store whose address depends on a load can hold up the loads after it.
            int undecided = 0;
            for (int i = 0; i < count; i++) {
                long entry = wanted[i];
                long outcome = outcomes[i];
                long difference = outcome >>> 1;
                int missed = Long.signum(Entry.number(difference));
                hits[length] = entry;
                hits[length + 1] = entry ^ difference;
                length += 2 - 2 * missed;
                wanted[undecided] = entry;
                undecided += missed & (int) outcome;
            }
            count = undecided;
        }
        return length;
    }

    /** The block's entry with the same number, or 0. */
    long find(long block, long entry) {
        return Raw.get(seek(block, entry), width(block));
    }

    /** Where the search for the entry starts. Rows share one order, so two hubs are intersected front to back. */
    long home(long block, long entry) {
        return entries(block) + (long) homeGroup(entry, slots(block) / GROUP_SLOTS) * GROUP_SLOTS * width(block);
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
        memory.free(block, bytes(block));
    }

    /** The slot that has the entry's number, or else the empty one where it belongs. */
    long seek(long block, long entry) {
        int width = width(block);
        long first = entries(block);
        long end = first + (long) slots(block) * width;
        for (long group = home(block, entry); ; ) {
            long stop = Math.min(
                    Math.min(stop(group, 0, width, entry), stop(group, 1, width, entry)),
                    Math.min(stop(group, 2, width, entry), stop(group, 3, width, entry)));
            if (stop < GROUP_SLOTS) {
                return group + stop * width;
            }
            group += (long) GROUP_SLOTS * width;
            group = group == end ? first : group;
        }
    }

    /** The slot's place in its group if it is empty or has the entry's number, or else more than any place. */
    private static long stop(long group, int place, int width, long entry) {
        long found = Raw.get(group + (long) place * width, width);
        return Math.min(found, Entry.number(found ^ entry)) * GROUP_SLOTS + place;
    }

    private int homeGroup(long entry, int groups) {
        long hash = Entry.number(entry) * multiplier;
        hash = (hash ^ hash >>> 32) * 0x9e3779b97f4a7c15L;
        return (int) ((hash >>> 32) * groups >>> 32);
    }

    /** Lets the entry through the filter from now on. */
    private void admit(long block, int slots, long entry) {
        long hash = filterHash(entry);
        long word = filterWord(block, slots / Long.BYTES, hash);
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
