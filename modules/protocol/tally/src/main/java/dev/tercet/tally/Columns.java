package dev.tercet.tally;

import dev.tercet.model.KeyOrder;

/**
 * Rows of a {@link Block}, unpacked: one for each subscriber, in the order of their ids. It is filled again and again,
 * so that its arrays stay in the processor's cache.
 */
final class Columns {
    final long[] ids;
    final long[] closed;
    final long[] opened;
    final long[] contacts;
    final long[] backs;
    int size;

    Columns(int mostRows) {
        ids = new long[mostRows];
        closed = new long[mostRows];
        opened = new long[mostRows];
        contacts = new long[mostRows];
        backs = new long[mostRows];
    }

    /** Sums the credits of each id. Their ids must be in {@link #ids}, in the credits' order. The backs are left to do. */
    void sum(Rows credits) {
        for (int i = 0; i < credits.size; i++) {
            ids[i] = ids[i] << Integer.SIZE | Integer.toUnsignedLong(credits.amounts[i]);
        }
        long[] words = KeyOrder.sortAbove(ids, credits.size, Integer.SIZE, backs);
        int row = -1;
        long previous = -1;
        long closedSum = 0;
        long openedSum = 0;
        long contactsSum = 0;
        // The ids may take the places of the sorted words, which they never overtake.
        for (int i = 0; i < credits.size; i++) {
            long word = words[i];
            long id = word >>> Integer.SIZE;
            long another = previous - id >> 63;
            row -= (int) another;
            previous = id;
            ids[row] = id;
            closed[row] = closedSum = (closedSum & ~another) + credits.closed((int) word);
            opened[row] = openedSum = (openedSum & ~another) + credits.opened((int) word);
            contacts[row] = contactsSum = (contactsSum & ~another) + credits.contacts((int) word);
        }
        size = row + 1;
    }
}
