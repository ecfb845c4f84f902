package dev.tercet.tally;

import dev.tercet.model.KeyOrder;

/** A {@link Block} in the making: one row for each subscriber, in the order of their ids. */
final class Columns {
    final long[] ids;
    final long[] closed;
    final long[] opened;
    final long[] contacts;
    final long[] backs;
    final int size;

    /** Sums the credits of each id, and leaves the backs at zero. */
    Columns(Rows credits, int[] idsOfCredits) {
        long[] words = new long[credits.size];
        for (int i = 0; i < words.length; i++) {
            words[i] = (long) idsOfCredits[i] << Integer.SIZE | Integer.toUnsignedLong(credits.amounts[i]);
        }
        ids = KeyOrder.sortAbove(words, words.length, Integer.SIZE);
        closed = new long[ids.length];
        opened = new long[ids.length];
        contacts = new long[ids.length];
        backs = new long[ids.length];
        size = sum(credits);
    }

    /** The ids take the places of the sorted words, which they never overtake. */
    private int sum(Rows credits) {
        int row = -1;
        long previous = -1;
        for (long word : ids) {
            long id = word >>> Integer.SIZE;
            row += (int) (previous - id >>> 63);
            previous = id;
            ids[row] = id;
            closed[row] += credits.closed((int) word);
            opened[row] += credits.opened((int) word);
            contacts[row] += credits.contacts((int) word);
        }
        return row + 1;
    }
}
