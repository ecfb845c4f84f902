package dev.tercet.kernel;

import java.util.Arrays;

/** Adds up one shard's credits by subscriber, in a scratch table that stays in cache. */
final class Sums {
    /** What fits above a key. */
    static final int MAX_CONTACTS = (1 << (Long.SIZE - Keys.BITS)) - 1;

    static final Credits NONE = new Credits(0, 0, 0, new long[0], new long[0], new int[0]);

    private static final int KEY = 0;
    private static final int CLOSED = 1;
    private static final int CONTACTS = 2;
    private static final int STRIDE = 3;
    private static final int ALWAYS_KEPT_LONGS = 1 << 18;

    /** Keys are stored plus one, so that zero is an empty slot. All zero between uses. */
    private long[] table = {};

    /**
     * Sums pairs of (contacts above a key, triangles closed). The rows come in key order, which does not depend on how
     * threads shared the work. The global totals are left at zero.
     */
    Credits of(Pairs pairs, Keys keys) {
        if (pairs.length == 0) {
            return NONE;
        }
        int end = add(pairs) + STRIDE;
        Credits credits = sorted(pack(end));
        Arrays.fill(table, 0, end, 0);
        for (int row = 0; row < credits.size(); row++) {
            credits.subscribers()[row] = keys.number(credits.subscribers()[row]);
        }
        return credits;
    }

    /**
     * Returns the last slot used. Probes run on past the last place, never round, which leaves the table nearly sorted.
     */
    private int add(Pairs pairs) {
        int places = pairs.length;
        int longs = (places + pairs.length / 2 + 1) * STRIDE;
        if (table.length < longs || table.length > Math.max(ALWAYS_KEPT_LONGS, 16L * longs)) {
            table = new long[longs + longs / 4];
        }
        int lastSlot = 0;
        for (int i = 0; i < pairs.length; i += 2) {
            long key = pairs.longs[i] & Keys.MASK;
            int slot = Keys.place(key, places) * STRIDE;
            while (table[slot + KEY] != 0 && table[slot + KEY] != key + 1) {
                slot += STRIDE;
            }
            table[slot + KEY] = key + 1;
            table[slot + CLOSED] += pairs.longs[i + 1];
            table[slot + CONTACTS] += pairs.longs[i] >>> Keys.BITS;
            lastSlot = Math.max(lastSlot, slot);
        }
        return lastSlot;
    }

    /** Moves the used slots to the front, without a branch to mispredict. Returns how many there are. */
    private int pack(int end) {
        int to = 0;
        for (int slot = 0; slot < end; slot += STRIDE) {
            long key = table[slot + KEY];
            table[to + KEY] = key;
            table[to + CLOSED] = table[slot + CLOSED];
            table[to + CONTACTS] = table[slot + CONTACTS];
            to += (int) (-key >> 63) & STRIDE;
        }
        return to / STRIDE;
    }

    private Credits sorted(int size) {
        long[] keys = new long[size];
        long[] closed = new long[size];
        int[] contacts = new int[size];
        for (int row = 0; row < size; row++) {
            long key = table[row * STRIDE + KEY] - 1;
            int at = row;
            for (; at > 0 && keys[at - 1] > key; at--) {
                keys[at] = keys[at - 1];
                closed[at] = closed[at - 1];
                contacts[at] = contacts[at - 1];
            }
            keys[at] = key;
            closed[at] = table[row * STRIDE + CLOSED];
            contacts[at] = (int) table[row * STRIDE + CONTACTS];
        }
        return new Credits(0, 0, size, keys, closed, contacts);
    }
}
