package dev.tercet.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * Rows of credits that all count up, or all count down. They are collected in any order, and packed in the order of
 * their subscribers, with the rows of one subscriber summed.
 *
 * <pre>
 * row  = head | gap from the previous subscriber | triangles - 7, if the head says 7 | contacts - 3, if it says 3
 * head = bytes in the gap (bits 0-2) | triangles (bits 3-5) | contacts (bits 6-7)
 * </pre>
 *
 * All but the head and the gap are varints. Until it is packed a row is <i>loose</i>: one word, so that sorting moves as
 * little as possible. Large amounts take a word for each digit. Loose rows are packed whenever there are many.
 *
 * <pre>
 * word = subscriber (bits 14-63) | kind (10-13) | digit (0-9)
 * </pre>
 */
public final class CreditRows {
    private static final int MANY_TRIANGLES = 7;
    private static final int MANY_CONTACTS = 3;

    private static final int AMOUNT_BITS = 14;
    private static final int DIGIT_BITS = 10;
    private static final int DIGITS = 7;
    /** In a word of kind 0, the digit has both amounts, and the contacts take this many of its lowest bits. */
    private static final int FEW_CONTACT_BITS = 4;
    /** The kinds from here on are the digits of the triangles, lowest first. Those of the contacts follow. */
    private static final int TRIANGLE_DIGITS = 1;

    private static final int CONTACT_DIGITS = TRIANGLE_DIGITS + DIGITS;
    /** Packing goes through the packed rows again, so beyond the limit it waits for one loose row to this many bytes. */
    private static final int PACKED_BYTES_A_LOOSE_ROW = 16;

    public interface Visitor {
        void row(long subscriber, long triangles, long contacts);
    }

    private final int mostLoose;
    private PackedWriter packed = new PackedWriter(0);
    private long[] loose = {};
    private int size;

    /** @param mostLoose decides the heap and the speed, and never the bytes */
    public CreditRows(int mostLoose) {
        this.mostLoose = mostLoose;
    }

    /** Saves growing step by step. */
    public void expect(long rows) {
        if (Math.min(size + rows, mostLoose) > loose.length) {
            loose = Arrays.copyOf(loose, (int) Math.min(size + rows, mostLoose));
        }
    }

    /** A row that changes nothing is left out. */
    public void add(long subscriber, long triangles, long contacts) {
        if ((triangles >>> DIGIT_BITS - FEW_CONTACT_BITS | contacts >>> FEW_CONTACT_BITS) == 0) {
            addWord(subscriber, 0, triangles << FEW_CONTACT_BITS | contacts);
        } else {
            addDigits(subscriber, TRIANGLE_DIGITS, triangles);
            addDigits(subscriber, CONTACT_DIGITS, contacts);
        }
    }

    /** No more subscribers than this have a row. */
    public long rowsAtMost() {
        return size + packed.size() / 2L;
    }

    /** In no particular order. A subscriber may have several rows. */
    public void forEach(Visitor visitor) {
        unpack(packed.reader(), visitor);
        for (int i = 0; i < size; i++) {
            visitor.row(subscriberOf(loose[i]), trianglesOf(loose[i]), contactsOf(loose[i]));
        }
    }

    /** Returns all rows so far. */
    public PackedWriter pack() {
        Packer out = new Packer(16 + packed.size() + 3 * size);
        drain(out);
        packed = out.bytes;
        return packed;
    }

    /** Takes all rows out, and visits them in the order of their subscribers, with those of one subscriber summed. */
    public void drain(Visitor visitor) {
        long[] words = KeyOrder.sortAbove(loose, size, AMOUNT_BITS);
        Cursor older = new Cursor(packed.reader());
        older.advance();
        for (int i = 0; i < size || older.subscriber != Cursor.END; ) {
            long subscriber = i < size ? Math.min(subscriberOf(words[i]), older.subscriber) : older.subscriber;
            long triangles = 0;
            long contacts = 0;
            if (older.subscriber == subscriber) {
                triangles = older.triangles;
                contacts = older.contacts;
                older.advance();
            }
            for (; i < size && subscriberOf(words[i]) == subscriber; i++) {
                triangles += trianglesOf(words[i]);
                contacts += contactsOf(words[i]);
            }
            visitor.row(subscriber, triangles, contacts);
        }
        size = 0;
        packed = new PackedWriter(0);
    }

    /** How many words {@link #words} would give, or the largest int if some rows are packed. */
    int wordCount() {
        return packed.size() == 0 ? size : Integer.MAX_VALUE;
    }

    /** The loose rows as they are. */
    PackedWriter words() {
        return new PackedWriter(Long.BYTES * size).words(loose, size);
    }

    /** Adds what {@link #words} gave. */
    void addWords(PackedReader in) {
        while (in.hasMore()) {
            long word = in.peek();
            in.skip(Long.BYTES);
            if (!Numbers.isValid(subscriberOf(word))) {
                throw outOfRange();
            }
            addWord(word, 1);
        }
    }

    static TercetException outOfRange() {
        return new TercetException(ErrorCode.CORRUPT, "a credit is out of range");
    }

    public static void unpack(PackedReader in, Visitor visitor) {
        for (Cursor rows = new Cursor(in); rows.advance(); ) {
            visitor.row(rows.subscriber, rows.triangles, rows.contacts);
        }
    }

    /** Like {@link #drain}, for some lists of packed rows. They are in order already, so they are merged, two at a time. */
    static void sum(List<PackedReader> lists, Visitor visitor) {
        Cursor first = new Cursor(asOne(lists.subList(0, lists.size() / 2)));
        Cursor second = new Cursor(asOne(lists.subList(lists.size() / 2, lists.size())));
        first.advance();
        second.advance();
        for (long next; (next = Math.min(first.subscriber, second.subscriber)) != Cursor.END; ) {
            long triangles = 0;
            long contacts = 0;
            do {
                Cursor least = first.subscriber == next ? first : second;
                triangles += least.triangles;
                contacts += least.contacts;
                least.advance();
            } while (second.subscriber == next);
            visitor.row(next, triangles, contacts);
        }
    }

    private static PackedReader asOne(List<PackedReader> lists) {
        if (lists.size() <= 1) {
            return lists.isEmpty() ? new PackedReader(new byte[0]) : lists.getFirst();
        }
        Packer out =
                new Packer(16 + lists.stream().mapToInt(PackedReader::remaining).sum());
        sum(lists, out);
        return out.bytes.reader();
    }

    /** Adds each row to the list that the function names for its subscriber. */
    void deal(CreditRows[] lists, LongToIntFunction listOf) {
        unpack(
                packed.reader(),
                (subscriber, triangles, contacts) ->
                        lists[listOf.applyAsInt(subscriber)].add(subscriber, triangles, contacts));
        for (int i = 0; i < size; i++) {
            lists[listOf.applyAsInt(subscriberOf(loose[i]))].addWord(loose[i], 1);
        }
    }

    private void addDigits(long subscriber, int lowestKind, long amount) {
        if (amount < 0) {
            throw new IllegalArgumentException("a credit of subscriber " + subscriber + " has the wrong sign");
        }
        for (int place = 0; place < DIGITS && amount >>> DIGIT_BITS * place != 0; place++) {
            addWord(subscriber, lowestKind + place, amount >>> DIGIT_BITS * place & (1 << DIGIT_BITS) - 1);
        }
    }

    private void addWord(long subscriber, long kind, long digit) {
        addWord(subscriber << AMOUNT_BITS | kind << DIGIT_BITS | digit, (int) (-digit >>> 63));
    }

    private void addWord(long word, int oneIfKept) {
        if (size == loose.length) {
            makeRoom();
        }
        loose[size] = word;
        size += oneIfKept;
    }

    private void makeRoom() {
        int most = Math.max(16, Math.max(mostLoose, packed.size() / PACKED_BYTES_A_LOOSE_ROW));
        if (size >= most) {
            pack();
        } else {
            loose = Arrays.copyOf(loose, Math.clamp(2L * size, 16, most));
        }
    }

    private static long subscriberOf(long word) {
        return word >>> AMOUNT_BITS;
    }

    private static long trianglesOf(long word) {
        long amount = word & (1 << AMOUNT_BITS) - 1;
        return amount >>> DIGIT_BITS == 0 ? amount >>> FEW_CONTACT_BITS : valueOf(amount, TRIANGLE_DIGITS);
    }

    private static long contactsOf(long word) {
        long amount = word & (1 << AMOUNT_BITS) - 1;
        return amount >>> DIGIT_BITS == 0 ? amount & (1 << FEW_CONTACT_BITS) - 1 : valueOf(amount, CONTACT_DIGITS);
    }

    private static long valueOf(long amount, int lowestKind) {
        long place = (amount >>> DIGIT_BITS) - lowestKind;
        return place < 0 || place >= DIGITS ? 0 : (amount & (1 << DIGIT_BITS) - 1) << DIGIT_BITS * place;
    }

    /** Takes each subscriber once, in ascending order. */
    public interface Encoder extends Visitor {
        /** The last call. */
        PackedWriter finish();
    }

    static final class Packer implements Encoder {
        private final PackedWriter bytes;
        private long previous;

        Packer(int bytesGuessed) {
            bytes = new PackedWriter(bytesGuessed);
        }

        @Override
        public void row(long subscriber, long triangles, long contacts) {
            long gap = subscriber - previous;
            int gapBytes = PackedWriter.widthOf(gap);
            long head = gapBytes | Math.min(triangles, MANY_TRIANGLES) << 3 | Math.min(contacts, MANY_CONTACTS) << 6;
            bytes.fixed(head | gap << 8, 1 + gapBytes);
            if (triangles >= MANY_TRIANGLES) {
                bytes.varint(triangles - MANY_TRIANGLES);
            }
            if (contacts >= MANY_CONTACTS) {
                bytes.varint(contacts - MANY_CONTACTS);
            }
            previous = subscriber;
        }

        @Override
        public PackedWriter finish() {
            return bytes;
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
            long word = in.peek();
            long head = word & 0xff;
            int gapBytes = (int) head & 7;
            long gap = word >>> Byte.SIZE & (1L << Byte.SIZE * gapBytes) - 1;
            in.skip(1 + gapBytes);
            subscriber += gap;
            triangles = (head >>> 3) & MANY_TRIANGLES;
            contacts = head >>> 6;
            if (triangles == MANY_TRIANGLES || contacts == MANY_CONTACTS) {
                addLargeAmounts();
            }
            if (gap == 0 || !Numbers.isValid(subscriber) || triangles < 0 || contacts < 0) {
                throw outOfRange();
            }
            return true;
        }

        private void addLargeAmounts() {
            triangles += triangles == MANY_TRIANGLES ? in.varint() : 0;
            contacts += contacts == MANY_CONTACTS ? in.varint() : 0;
        }
    }
}
