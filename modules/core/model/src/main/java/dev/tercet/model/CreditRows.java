package dev.tercet.model;

import java.util.Arrays;

/**
 * Rows of credits that all count up, or all count down. They are collected in any order, and packed in the order of
 * their subscribers, with the rows of one subscriber summed.
 *
 * <pre>
 * row  = head | gap from the previous subscriber | triangles - 7, if the head says 7 | contacts - 3, if it says 3
 * head = bytes in the gap (bits 0-2) | triangles (bits 3-5) | contacts (bits 6-7)
 * </pre>
 *
 * All but the head and the gap are varints.
 */
final class CreditRows {
    private static final int MANY_TRIANGLES = 7;
    private static final int MANY_CONTACTS = 3;

    interface Visitor {
        void row(long subscriber, long triangles, long contacts);
    }

    private long[] subscribers = {};
    private long[] triangles = {};
    private long[] contacts = {};
    private int size;

    /** A row that changes nothing is left out. */
    void add(long subscriber, long trianglesMore, long contactsMore) {
        if ((trianglesMore | contactsMore) < 0) {
            throw new IllegalArgumentException("a credit of subscriber " + subscriber + " has the wrong sign");
        }
        if ((trianglesMore | contactsMore) == 0) {
            return;
        }
        if (size == subscribers.length) {
            int capacity = Math.max(16, 2 * size);
            subscribers = Arrays.copyOf(subscribers, capacity);
            triangles = Arrays.copyOf(triangles, capacity);
            contacts = Arrays.copyOf(contacts, capacity);
        }
        subscribers[size] = subscriber;
        triangles[size] = trianglesMore;
        contacts[size] = contactsMore;
        size++;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** May be called only once. */
    PackedWriter pack() {
        PackedWriter out = new PackedWriter(16 + 6 * size);
        int[] order = isEmpty() ? new int[0] : KeyOrder.sort(subscribers, size);
        long previous = 0;
        for (int i = 0; i < size; ) {
            long subscriber = subscribers[i];
            long trianglesSum = 0;
            long contactsSum = 0;
            for (; i < size && subscribers[i] == subscriber; i++) {
                trianglesSum += triangles[order[i]];
                contactsSum += contacts[order[i]];
            }
            packRow(out, subscriber - previous, trianglesSum, contactsSum);
            previous = subscriber;
        }
        return out;
    }

    static void unpack(PackedReader in, Visitor visitor) {
        long subscriber = 0;
        while (in.hasMore()) {
            long head = in.fixed(1);
            long gap = in.fixed((int) head & 7);
            subscriber += gap;
            long triangles = (head >>> 3) & MANY_TRIANGLES;
            long contacts = head >>> 6;
            triangles += triangles == MANY_TRIANGLES ? in.varint() : 0;
            contacts += contacts == MANY_CONTACTS ? in.varint() : 0;
            if (gap == 0 || !Numbers.isValid(subscriber) || triangles < 0 || contacts < 0) {
                throw new TercetException(ErrorCode.CORRUPT, "a credit is out of range");
            }
            visitor.row(subscriber, triangles, contacts);
        }
    }

    private static void packRow(PackedWriter out, long gap, long triangles, long contacts) {
        int gapBytes = (Long.SIZE - Long.numberOfLeadingZeros(gap) + 7) / 8;
        long head = gapBytes | Math.min(triangles, MANY_TRIANGLES) << 3 | Math.min(contacts, MANY_CONTACTS) << 6;
        out.fixed(head | gap << 8, 1 + gapBytes);
        if (triangles >= MANY_TRIANGLES) {
            out.varint(triangles - MANY_TRIANGLES);
        }
        if (contacts >= MANY_CONTACTS) {
            out.varint(contacts - MANY_CONTACTS);
        }
    }
}
