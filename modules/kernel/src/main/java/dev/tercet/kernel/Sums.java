package dev.tercet.kernel;

import dev.tercet.model.Credits;
import java.util.Arrays;

/** Adds up one shard's credits by subscriber, in a scratch table that stays in cache. */
final class Sums {
    private static final int KEY = 0;
    private static final int CLOSED = 1;
    private static final int CONTACTS = 2;
    private static final int STRIDE = 3;
    private static final int ALWAYS_KEPT_LONGS = 1 << 16;

    /** Keys are stored plus one, so that zero is an empty slot. All zero between uses. */
    private long[] table = {};

    private int places;
    private int lastSlot;

    /** Starts a sum of at most this many pairs. */
    void open(int pairs) {
        places = 2 * pairs;
        lastSlot = places * STRIDE;
        // Probes run on past the last place and never wrap round, which leaves the table nearly sorted.
        int longs = (places + pairs + 1) * STRIDE;
        if (table.length < longs || table.length > Math.max(ALWAYS_KEPT_LONGS, 16L * longs)) {
            table = new long[longs + longs / 4];
        }
    }

    /** Adds a bin of pairs (twice the key, plus one for a contact; triangles closed), and empties it. */
    void take(Bins bins, int shard) {
        long[] pairs = bins.pairs(shard);
        for (int i = 0; i < bins.length(shard); i += 2) {
            long key = pairs[i] >>> 1;
            int slot = Keys.place(key, places) * STRIDE;
            while (table[slot + KEY] != 0 && table[slot + KEY] != key + 1) {
                slot += STRIDE;
            }
            table[slot + KEY] = key + 1;
            table[slot + CLOSED] += pairs[i + 1];
            table[slot + CONTACTS] += pairs[i] & 1;
            lastSlot = Math.max(lastSlot, slot);
        }
        bins.clear(shard);
    }

    /** The sums in key order, which does not depend on how threads shared the work. The totals are left at zero. */
    Credits close(Keys keys) {
        int size = pack();
        long[] subscribers = new long[size];
        long[] closed = new long[size];
        int[] contacts = new int[size];
        for (int row = 0; row < size; row++) {
            long key = table[row * STRIDE + KEY] - 1;
            int at = row;
            for (; at > 0 && subscribers[at - 1] > key; at--) {
                subscribers[at] = subscribers[at - 1];
                closed[at] = closed[at - 1];
                contacts[at] = contacts[at - 1];
            }
            subscribers[at] = key;
            closed[at] = table[row * STRIDE + CLOSED];
            contacts[at] = (int) table[row * STRIDE + CONTACTS];
        }
        Arrays.fill(table, 0, lastSlot + STRIDE, 0);
        for (int row = 0; row < size; row++) {
            subscribers[row] = keys.number(subscribers[row]);
        }
        return new Credits(0, 0, size, subscribers, closed, contacts);
    }

    /** Moves the used slots to the front, without a branch to mispredict. */
    private int pack() {
        int to = 0;
        for (int slot = 0; slot <= lastSlot; slot += STRIDE) {
            long key = table[slot + KEY];
            table[to + KEY] = key;
            table[to + CLOSED] = table[slot + CLOSED];
            table[to + CONTACTS] = table[slot + CONTACTS];
            to += (int) (-key >> 63) & STRIDE;
        }
        return to / STRIDE;
    }
}
