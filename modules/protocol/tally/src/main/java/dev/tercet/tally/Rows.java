package dev.tercet.tally;

import dev.tercet.model.KeyOrder;
import java.util.Arrays;

/** A growable list of credits. The key is a subscriber's number or its id, depending on the caller. */
final class Rows {
    long[] keys;
    long[] closed;
    long[] contacts;
    int size;

    Rows(int capacity) {
        keys = new long[capacity];
        closed = new long[capacity];
        contacts = new long[capacity];
    }

    void add(long key, long closedMore, long contactsMore) {
        if (size == keys.length) {
            int capacity = Math.max(8, 2 * size);
            keys = Arrays.copyOf(keys, capacity);
            closed = Arrays.copyOf(closed, capacity);
            contacts = Arrays.copyOf(contacts, capacity);
        }
        keys[size] = key;
        closed[size] = closedMore;
        contacts[size] = contactsMore;
        size++;
    }

    /** Empties this list into another, in the order of the keys, summing rows that have the same key. */
    void drainSorted(Rows into) {
        int[] order = KeyOrder.sort(keys, size);
        for (int i = 0; i < size; i++) {
            if (i > 0 && keys[i] == keys[i - 1]) {
                into.closed[into.size - 1] += closed[order[i]];
                into.contacts[into.size - 1] += contacts[order[i]];
            } else {
                into.add(keys[i], closed[order[i]], contacts[order[i]]);
            }
        }
        size = 0;
    }
}
