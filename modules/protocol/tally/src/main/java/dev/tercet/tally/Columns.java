package dev.tercet.tally;

/** A {@link Block} in the making: one row for each subscriber, in the order of their ids. */
final class Columns {
    final long[] ids;
    final long[] closed;
    final long[] opened;
    final long[] contacts;
    final long[] backs;
    int size;

    Columns(int capacity) {
        ids = new long[capacity];
        closed = new long[capacity];
        opened = new long[capacity];
        contacts = new long[capacity];
        backs = new long[capacity];
    }

    /** Adds a credit to the last row if that has this id, or else as a new row. */
    void add(int id, Rows credits, int credit) {
        size += size == 0 ? 1 : Long.signum(id - ids[size - 1]);
        ids[size - 1] = id;
        closed[size - 1] += credits.closed(credit);
        opened[size - 1] += credits.opened(credit);
        contacts[size - 1] += credits.contacts(credit);
    }
}
