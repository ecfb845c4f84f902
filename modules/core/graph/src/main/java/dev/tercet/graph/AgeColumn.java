package dev.tercet.graph;

import java.nio.ByteBuffer;

/** The ages of the {@link Page} that is being written. A row's start with its first entry that has one. */
final class AgeColumn {
    private final byte[] ages = new byte[Page.BYTES];
    private final LongList ends = new LongList();
    private int size;
    private boolean rowHasAges;
    /** Of the values that have been begun: the first that needs an age, and whether they start a row. */
    private int first;

    private boolean isNewRow;

    boolean isEmpty() {
        return size == 0;
    }

    /** Prepares to add a range of values, or the start of it, to the last row or as a new one. */
    void begin(long[] more, int from, int to, boolean startsRow) {
        isNewRow = startsRow;
        first = rowHasAges && !isNewRow ? from : firstAge(more, from, to);
    }

    /** The column's bytes if that range were added up to this place. */
    int bytesThrough(int to) {
        int total = size + Math.max(0, to - first);
        return total == 0 ? 0 : total + Character.BYTES * (ends.size + (isNewRow ? 1 : 0));
    }

    void add(long[] more, int to) {
        if (isNewRow) {
            ends.add(size);
            rowHasAges = false;
        }
        for (int i = first; i < to; i++) {
            ages[size++] = (byte) Value.age(more[i]);
        }
        rowHasAges |= first < to;
        ends.values[ends.size - 1] = size;
    }

    void writeTo(ByteBuffer page) {
        for (int row = 0; row < ends.size && size > 0; row++) {
            page.putChar((char) ends.values[row]);
        }
        page.put(ages, 0, size);
    }

    void clear() {
        ends.size = 0;
        size = 0;
    }

    private static int firstAge(long[] values, int from, int to) {
        int first = from;
        while (first < to && Value.age(values[first]) == Ages.NONE) {
            first++;
        }
        return first;
    }
}
