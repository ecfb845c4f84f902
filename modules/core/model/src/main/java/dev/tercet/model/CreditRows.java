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
 * All but the head and the gap are varints. A packed row takes a tenth of the heap that a loose one does, so loose rows
 * are packed whenever there are many.
 */
public final class CreditRows {
    private static final int MANY_TRIANGLES = 7;
    private static final int MANY_CONTACTS = 3;

    /** Packing goes through the packed rows again, so beyond the limit it waits for one loose row to this many bytes. */
    private static final int PACKED_BYTES_A_LOOSE_ROW = 64;

    public interface Visitor {
        void row(long subscriber, long triangles, long contacts);
    }

    private final int mostLoose;
    private PackedWriter packed = new PackedWriter(0);
    private long[] subscribers = {};
    private long[] triangles = {};
    private long[] contacts = {};
    private int size;

    /** @param mostLoose decides the heap and the speed, and never the bytes */
    public CreditRows(int mostLoose) {
        this.mostLoose = mostLoose;
    }

    /** A row that changes nothing is left out. */
    public void add(long subscriber, long trianglesMore, long contactsMore) {
        if ((trianglesMore | contactsMore) < 0) {
            throw new IllegalArgumentException("a credit of subscriber " + subscriber + " has the wrong sign");
        }
        if ((trianglesMore | contactsMore) == 0) {
            return;
        }
        if (size == subscribers.length && size >= Math.max(mostLoose, packed.size() / PACKED_BYTES_A_LOOSE_ROW)) {
            pack();
        } else if (size == subscribers.length) {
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
        return size == 0 && packed.size() == 0;
    }

    /** Returns all rows so far. */
    public PackedWriter pack() {
        PackedWriter out = new PackedWriter(16 + packed.size() + 6 * size);
        int[] order = size == 0 ? new int[0] : KeyOrder.sort(subscribers, size);
        Cursor older = new Cursor(packed.reader());
        older.advance();
        long previous = 0;
        for (int i = 0; i < size || older.subscriber != Cursor.END; ) {
            long subscriber = i < size ? Math.min(subscribers[i], older.subscriber) : older.subscriber;
            long trianglesSum = 0;
            long contactsSum = 0;
            if (older.subscriber == subscriber) {
                trianglesSum = older.triangles;
                contactsSum = older.contacts;
                older.advance();
            }
            for (; i < size && subscribers[i] == subscriber; i++) {
                trianglesSum += triangles[order[i]];
                contactsSum += contacts[order[i]];
            }
            packRow(out, subscriber - previous, trianglesSum, contactsSum);
            previous = subscriber;
        }
        size = 0;
        packed = out;
        return out;
    }

    public static void unpack(PackedReader in, Visitor visitor) {
        for (Cursor rows = new Cursor(in); rows.advance(); ) {
            visitor.row(rows.subscriber, rows.triangles, rows.contacts);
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

    /** Stands at one packed row after another. */
    private static final class Cursor {
        static final long END = Long.MAX_VALUE;

        private final PackedReader in;
        long subscriber;
        long triangles;
        long contacts;

        Cursor(PackedReader in) {
            this.in = in;
        }

        boolean advance() {
            if (!in.hasMore()) {
                subscriber = END;
                return false;
            }
            long head = in.fixed(1);
            long gap = in.fixed((int) head & 7);
            subscriber += gap;
            triangles = (head >>> 3) & MANY_TRIANGLES;
            contacts = head >>> 6;
            triangles += triangles == MANY_TRIANGLES ? in.varint() : 0;
            contacts += contacts == MANY_CONTACTS ? in.varint() : 0;
            if (gap == 0 || !Numbers.isValid(subscriber) || triangles < 0 || contacts < 0) {
                throw new TercetException(ErrorCode.CORRUPT, "a credit is out of range");
            }
            return true;
        }
    }
}
