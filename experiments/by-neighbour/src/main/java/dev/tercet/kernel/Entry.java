package dev.tercet.kernel;

/**
 * One neighbour in a row: its number, above two bits of state. Zero is no entry.
 *
 * <p>A state only ever falls: absent, sifted, fresh, settled. Any of the steps may be skipped.
 */
final class Entry {
    /** Part of the graph since an earlier epoch. */
    static final int SETTLED = 0;
    /** Part of the epoch that is being applied. */
    static final int FRESH = 1;
    /** Seen by the deduplicator, which runs ahead. Not yet part of the graph. */
    static final int SIFTED = 2;

    static final int ABSENT = 3;
    static final long STATE_MASK = 3;

    private Entry() {}

    static long of(long number, int state) {
        return number << 2 | state;
    }

    static long number(long entry) {
        return entry >>> 2;
    }

    static int state(long entry) {
        return (int) (entry & STATE_MASK);
    }

    static boolean sameNumber(long entry, long other) {
        return (entry ^ other) >>> 2 == 0;
    }

    /** How many bytes the entry needs: five for a number of eleven digits, and seven at most. */
    static int width(long entry) {
        return (Long.SIZE + 7 - Long.numberOfLeadingZeros(entry)) >>> 3;
    }

    /** Lowers the state of the entry stored at the address to that of {@code entry}, and returns what it was. */
    static int lower(long address, long entry) {
        int before = state(Raw.getByte(address));
        if (state(entry) < before) {
            Raw.putByte(address, (byte) entry);
        }
        return before;
    }

    static void settle(long address) {
        Raw.putByte(address, (byte) (Raw.getByte(address) & ~STATE_MASK));
    }

    /**
     * Whether the edge from a row's subscriber to this entry comes before the fresh edge from the same subscriber to
     * {@code otherEnd}. Among edges that share an end, the order (smaller, larger) is the order of their other ends.
     */
    static boolean precedes(long entry, long otherEnd) {
        return state(entry) == SETTLED || state(entry) == FRESH && number(entry) < otherEnd;
    }
}
