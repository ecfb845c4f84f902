package dev.tercet.graph;

import java.nio.ByteBuffer;

/** The ages of the {@link Page} that is being written. A row's start with its first entry that has one. */
final class AgeColumn {
    private final byte[] ages = new byte[Page.BYTES];
    private final LongList ends = new LongList();
    private int size;
    private boolean rowHasAges;

    boolean isEmpty() {
        return size == 0;
    }

    /** The column's bytes if the ages in a range of values were added to the last row, or as a new one. */
    int bytesWith(long[] more, int from, int to, boolean isNewRow) {
        int total = size + to - (rowHasAges && !isNewRow ? from : firstAge(more, from, to));
        return total == 0 ? 0 : total + Character.BYTES * (ends.size + (isNewRow ? 1 : 0));
    }

    void add(long[] more, int from, int to, boolean isNewRow) {
        if (isNewRow) {
            ends.add(size);
            rowHasAges = false;
        }
        int first = rowHasAges ? from : firstAge(more, from, to);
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
