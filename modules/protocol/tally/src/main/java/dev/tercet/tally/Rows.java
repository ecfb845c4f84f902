package dev.tercet.tally;

import dev.tercet.model.KeyOrder;
import java.util.Arrays;

/** A growable list of credits. The key is a subscriber's number or its id, depending on the caller. */
final class Rows {
    long[] keys;
    long[] closed;
    long[] opened;
    long[] contacts;
    int size;

    Rows(int capacity) {
        keys = new long[capacity];
        closed = new long[capacity];
        opened = new long[capacity];
        contacts = new long[capacity];
    }

    void add(long key, long closedMore, long openedMore, long contactsMore) {
        if (size == keys.length) {
            int capacity = Math.max(8, 2 * size);
            keys = Arrays.copyOf(keys, capacity);
            closed = Arrays.copyOf(closed, capacity);
            opened = Arrays.copyOf(opened, capacity);
            contacts = Arrays.copyOf(contacts, capacity);
        }
        keys[size] = key;
        closed[size] = closedMore;
        opened[size] = openedMore;
        contacts[size] = contactsMore;
        size++;
    }

    /** Adds a row of another list, under a new key. */
    void add(long key, Rows from, int row) {
        add(key, from.closed[row], from.opened[row], from.contacts[row]);
    }

    /** A new list in the order of the keys, in which rows that have the same key are summed. Spoils this list. */
    Rows sorted() {
        Rows sorted = new Rows(size);
        int[] order = size == 0 ? new int[0] : KeyOrder.sort(keys, size);
        for (int i = 0; i < size; i++) {
            if (i > 0 && keys[i] == keys[i - 1]) {
                sorted.closed[sorted.size - 1] += closed[order[i]];
                sorted.opened[sorted.size - 1] += opened[order[i]];
                sorted.contacts[sorted.size - 1] += contacts[order[i]];
            } else {
                sorted.add(keys[i], this, order[i]);
            }
        }
        return sorted;
    }
}
