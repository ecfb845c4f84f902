package dev.tercet.graph;

import dev.tercet.model.Credits;
import dev.tercet.model.Numbers;

/** Adds up a half-epoch's credits by subscriber, in a hash table. Its size follows subscribers, never triangles. */
final class CreditSums {
    private static final int SUBSCRIBER = 0;
    private static final int CLOSED = 1;
    private static final int CONTACTS = 2;
    private static final int STRIDE = 3;
    private static final int BATCH = 256;

    private final long seed;
    private final long[] deferredSubscribers = new long[BATCH];
    private final int[] deferredColumns = new int[BATCH];
    private final int[] deferredAmounts = new int[BATCH];
    private int deferred;
    /** Only written to, so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long touched;

    private long[] table;
    private int slots;
    private int size;
    private long triangles;
    private long edges;

    CreditSums(long seed, int expectedSubscribers) {
        this.seed = seed;
        slots = 4 * BATCH + 5 * expectedSubscribers / 2;
        table = new long[slots * STRIDE];
    }

    void addEdge() {
        edges++;
    }

    void addTriangles(int count) {
        triangles += count;
    }

    void addContact(long subscriber) {
        defer(subscriber, CONTACTS, 1);
    }

    void addClosed(long subscriber, int count) {
        defer(subscriber, CLOSED, count);
    }

    Credits toCredits(int sign) {
        addDeferred();
        long[] subscribers = new long[size];
        long[] closed = new long[size];
        int[] contacts = new int[size];
        // A free slot is copied too, and then overwritten: that is cheaper than a mispredicted branch.
        for (int row = 0, next = 0; next < size; row += STRIDE) {
            subscribers[next] = table[row + SUBSCRIBER];
            closed[next] = sign * table[row + CLOSED];
            contacts[next] = sign * (int) table[row + CONTACTS];
            next += (int) (-table[row + SUBSCRIBER] >>> 63);
        }
        return new Credits(sign * triangles, sign * edges, size, subscribers, closed, contacts);
    }

    private void defer(long subscriber, int column, int amount) {
        deferredSubscribers[deferred] = subscriber;
        deferredColumns[deferred] = column;
        deferredAmounts[deferred] = amount;
        if (++deferred == BATCH) {
            addDeferred();
        }
    }

    /** The first loop only loads, so that its cache misses overlap. */
    private void addDeferred() {
        while (2 * (size + deferred) >= slots) {
            grow();
        }
        for (int i = 0; i < deferred; i++) {
            touched += table[firstRow(deferredSubscribers[i])];
        }
        for (int i = 0; i < deferred; i++) {
            int row = find(deferredSubscribers[i]);
            size += (int) (table[row + SUBSCRIBER] - 1 >>> 63);
            table[row + SUBSCRIBER] = deferredSubscribers[i];
            table[row + deferredColumns[i]] += deferredAmounts[i];
        }
        deferred = 0;
    }

    private int firstRow(long subscriber) {
        return STRIDE * (int) Math.unsignedMultiplyHigh(Numbers.hash(subscriber, seed), slots);
    }

    private int find(long subscriber) {
        int row = firstRow(subscriber);
        while (table[row + SUBSCRIBER] != subscriber && table[row + SUBSCRIBER] != 0) {
            row = row + STRIDE == table.length ? 0 : row + STRIDE;
        }
        return row;
    }

    private void grow() {
        long[] old = table;
        slots *= 2;
        table = new long[Math.multiplyExact(slots, STRIDE)];
        for (int row = 0; row < old.length; row += STRIDE) {
            if (old[row + SUBSCRIBER] != 0) {
                System.arraycopy(old, row, table, find(old[row + SUBSCRIBER]), STRIDE);
            }
        }
    }
}
