package dev.tercet.graph;

import dev.tercet.model.Credits;
import dev.tercet.model.Numbers;

/** Adds up a half-epoch's credits by subscriber, in a hash table. Its size follows subscribers, never triangles. */
final class CreditSums {
    private static final int SUBSCRIBER = 0;
    private static final int CLOSED = 1;
    private static final int CONTACTS = 2;
    private static final int STRIDE = 3;

    private final long seed;
    private long[] table;
    private int slots;
    private int size;
    private long triangles;
    private long edges;

    CreditSums(long seed, int expectedSubscribers) {
        this.seed = seed;
        slots = 16 + 5 * expectedSubscribers / 2;
        table = new long[slots * STRIDE];
    }

    void addEdge() {
        edges++;
    }

    void addTriangles(int count) {
        triangles += count;
    }

    void addContact(long subscriber) {
        int row = rowOf(subscriber);
        table[row + CONTACTS]++;
    }

    void addClosed(long subscriber, int count) {
        int row = rowOf(subscriber);
        table[row + CLOSED] += count;
    }

    Credits toCredits(int sign) {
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

    private int rowOf(long subscriber) {
        if (2 * size >= slots) {
            grow();
        }
        int row = find(subscriber);
        size += (int) (table[row + SUBSCRIBER] - 1 >>> 63);
        table[row + SUBSCRIBER] = subscriber;
        return row;
    }

    private int find(long subscriber) {
        int row = STRIDE * (int) Math.unsignedMultiplyHigh(Numbers.hash(subscriber, seed), slots);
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
