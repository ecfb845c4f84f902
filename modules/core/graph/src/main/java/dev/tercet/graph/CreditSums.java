package dev.tercet.graph;

import dev.tercet.model.CreditRows;
import dev.tercet.model.Credits;
import java.util.Arrays;

/**
 * Adds up a half-epoch's credits by subscriber, in a hash table. A table that is full is emptied into packed rows, which
 * take a few bytes for each subscriber.
 *
 * <pre>
 * cell = subscriber, or 0 if free | contacts (bits 0-27), triangles (28-63)
 * </pre>
 */
final class CreditSums {
    /** A pass with more changing entries would not fit on the heap. */
    private static final int CONTACT_BITS = 28;

    /** A sparse table is faster, but beyond this the heap matters more. */
    private static final int SPARSE_SUBSCRIBERS = 1 << 18;

    /** No cell has more triangles than the table has taken. Half of its range leaves room for those of one more edge. */
    private static final long MOST_TRIANGLES = 1L << (Long.SIZE - CONTACT_BITS - 1);

    private static final int BATCH = 128;

    private final long multiplier;
    private final int mostSubscribers;
    private final CreditRows emptied;
    /** Pairs of subscriber and amount, like the cells. */
    private final long[] deferred = new long[2 * BATCH];

    private int deferredWords;
    /** Only written to, so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    private long[] table = new long[2];
    private int size;
    private long triangles;
    private long emptiedTriangles;
    private long edges;

    /** @param mostSubscribers in the table, give or take a batch */
    CreditSums(long multiplier, int mostSubscribers) {
        this.multiplier = multiplier;
        this.mostSubscribers = mostSubscribers;
        this.emptied = new CreditRows(mostSubscribers);
    }

    void addEdges(int count) {
        edges += count;
    }

    void addTriangles(int count) {
        triangles += count;
        if (triangles - emptiedTriangles >= MOST_TRIANGLES) {
            addDeferred();
            emptyTable();
            emptiedTriangles = triangles;
        }
    }

    void addContacts(long subscriber, int count) {
        defer(subscriber, count);
    }

    void addClosed(long subscriber, int count) {
        defer(subscriber, (long) count << CONTACT_BITS);
    }

    void reserve(int subscribers) {
        boolean isLarge = subscribers > SPARSE_SUBSCRIBERS;
        if (subscribers < table.length / 2.0 * (isLarge ? 0.8 : 0.5)) {
            return;
        }
        long[] old = table;
        table = new long[Math.toIntExact(isLarge ? 4L * subscribers : Math.max(2L * old.length, 6L * subscribers + 2))];
        for (int cell = 0; cell < old.length; cell += 2) {
            if (old[cell] != 0) {
                add(old[cell], old[cell + 1], firstCell(old[cell]));
            }
        }
    }

    /** The last call. It lets the table go, since the pass may be kept for a while. */
    Credits toCredits(int sign) {
        addDeferred();
        long[] subscribers = new long[size];
        long[] closed = new long[size];
        int[] contacts = new int[size];
        // A free cell is copied too, and then overwritten: that is cheaper than a mispredicted branch.
        for (int cell = 0, next = 0; next < size; cell += 2) {
            subscribers[next] = table[cell];
            closed[next] = sign * (table[cell + 1] >>> CONTACT_BITS);
            contacts[next] = sign * ((int) table[cell + 1] & (1 << CONTACT_BITS) - 1);
            next += (int) (-table[cell] >>> 63);
        }
        table = new long[2];
        return new Credits(
                sign * triangles,
                sign * edges,
                size,
                subscribers,
                closed,
                contacts,
                emptied.pack().toArray());
    }

    private void defer(long subscriber, long amount) {
        deferred[deferredWords] = subscriber;
        deferred[deferredWords + 1] = amount;
        deferredWords += 2;
        if (deferredWords == deferred.length) {
            addDeferred();
        }
    }

    /** The first loop only loads, so that its cache misses overlap. */
    private void addDeferred() {
        if (size >= mostSubscribers) {
            emptyTable();
        }
        reserve(size + deferredWords / 2);
        long sum = 0;
        for (int i = 0; i < deferredWords; i += 2) {
            sum += table[firstCell(deferred[i])];
        }
        loaded = sum;
        for (int i = 0; i < deferredWords; i += 2) {
            size += add(deferred[i], deferred[i + 1], firstCell(deferred[i]));
        }
        deferredWords = 0;
    }

    private void emptyTable() {
        for (int cell = 0; cell < table.length; cell += 2) {
            emptied.add(table[cell], table[cell + 1] >>> CONTACT_BITS, table[cell + 1] & (1 << CONTACT_BITS) - 1);
        }
        Arrays.fill(table, 0);
        size = 0;
    }

    /** Returns 1 if the subscriber is new, or else 0. */
    private int add(long subscriber, long amount, int firstCell) {
        int cell = firstCell;
        // Negative only if the cell is taken and has another subscriber: one branch to mispredict instead of two.
        while ((-(table[cell] ^ subscriber) & -table[cell]) < 0) {
            cell = cell + 2 == table.length ? 0 : cell + 2;
        }
        int added = (int) (table[cell] - 1 >>> 63);
        table[cell] = subscriber;
        table[cell + 1] += amount;
        return added;
    }

    private int firstCell(long subscriber) {
        long product = subscriber * multiplier;
        return 2
                * (int) (((product ^ product >>> Integer.SIZE) * multiplier >>> Integer.SIZE) * (table.length / 2)
                        >>> Integer.SIZE);
    }
}
