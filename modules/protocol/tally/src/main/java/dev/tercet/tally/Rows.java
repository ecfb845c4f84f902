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

    /** Some rows of a list, each under a new key. */
    static final class Selection {
        private final long[] keys;
        private final int[] rows;
        private int size;

        Selection(int capacity) {
            keys = new long[capacity];
            rows = new int[capacity];
        }

        void add(long key, int row) {
            keys[size] = key;
            rows[size++] = row;
        }

        /** Copies them in the order of their keys, and sums those that have the same key. May be called only once. */
        Rows sortedFrom(Rows list) {
            Rows sorted = new Rows(size);
            int[] order = size == 0 ? new int[0] : KeyOrder.sort(keys, size);
            int last = -1;
            for (int i = 0; i < size; i++) {
                int row = rows[order[i]];
                last += i > 0 && keys[i] == keys[i - 1] ? 0 : 1;
                sorted.keys[last] = keys[i];
                sorted.closed[last] += list.closed[row];
                sorted.opened[last] += list.opened[row];
                sorted.contacts[last] += list.contacts[row];
            }
            sorted.size = last + 1;
            return sorted;
        }
    }
}
