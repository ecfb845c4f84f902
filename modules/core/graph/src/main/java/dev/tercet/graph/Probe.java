package dev.tercet.graph;

import java.util.Arrays;

/**
 * Asks which of some numbers are in their rows. A row is stored as layers, each of which lists the neighbours in which
 * it differs from the layers below. So every layer flips the marks of the numbers that it lists, and those left marked
 * are in the row. The numbers that are asked of one row must ascend.
 */
final class Probe {
    /** When one list is this many times as long as the other, searching it beats walking it. */
    private static final int SEARCH_RATIO = 8;

    private static final int SHORT_STEPS = 5;

    /** Such a list is searched at once, so it should have been fetched. */
    static final int SHORT_LIST = 1 << SHORT_STEPS;

    private static final int PIECE = 1024;

    final LongList numbers = new LongList();
    /** Scratch space for the layers. */
    final LongList unpacked = new LongList();

    final LongList values = new LongList(0);
    final RunReader runs = new RunReader();
    final DateColumn.Reader dates = new DateColumn.Reader();

    private final Bisections searches = new Bisections();
    private byte[] marks = {};

    void clearMarks() {
        if (marks.length < numbers.size) {
            marks = new byte[numbers.values.length];
        }
        Arrays.fill(marks, 0, numbers.size, (byte) 0);
    }

    /** 1 if the number is marked, or else 0. */
    int mark(int index) {
        return marks[index];
    }

    void flip(int index) {
        marks[index] ^= 1;
    }

    /** Flips the numbers whose states (see {@link Value}), from this one on, say that they are there. */
    void flipPresent(long[] states, int from) {
        for (int index = 0; index < numbers.size; index++) {
            marks[index] ^= (byte) (states[from + index] >>> Ages.BITS & 1);
        }
    }

    /** Flips, by the next {@link #finishSearches}, those in a range of the numbers that some cells of a {@link Delta} flip. */
    void search(long address, int cellBytes, int length, int from, int to) {
        if (length > SHORT_LIST) {
            searchLater(address, cellBytes, length, from, to);
            return;
        }
        for (int index = from; index < to && length > 0; index++) {
            searchShort(address, cellBytes, length, index);
        }
    }

    private void searchShort(long cells, int cellBytes, int length, int index) {
        long asked = numbers.values[index];
        long cell = cells;
        for (int step = 0, left = length; step < SHORT_STEPS; step++, left -= left >>> 1) {
            cell = Bisections.advance(cell, (long) cellBytes * (left >>> 1), asked);
        }
        marks[index] ^= Bisections.oneIfFlips(cell, asked);
    }

    private void searchLater(long address, int cellBytes, int length, int from, int to) {
        if (to - from > Bisections.MOST && walkIfDense(address, cellBytes, length, from, to)) {
            return;
        }
        if (cellBytes != searches.cellBytes) {
            finishSearches();
            searches.cellBytes = cellBytes;
        }
        for (int index = from; index < to; index++) {
            searches.add(address, length, index);
            if (searches.isFull()) {
                finishSearches();
            }
        }
    }

    void finishSearches() {
        searches.finish(numbers.values, marks);
    }

    /** Flips those in a range of the numbers that are also in a range of an ascending list. */
    void flipListed(int first, int end, long[] listed, int from, int to) {
        long[] asked = numbers.values;
        if ((long) SEARCH_RATIO * (to - from) < end - first) {
            for (int i = from; i < to; i++) {
                int index = LongList.lowerBound(asked, first, end, listed[i]);
                if (index < end && asked[index] == listed[i]) {
                    flip(index);
                }
            }
        } else if ((long) SEARCH_RATIO * (end - first) < to - from) {
            for (int index = first; index < end; index++) {
                int i = LongList.lowerBound(listed, from, to, asked[index]);
                if (i < to && listed[i] == asked[index]) {
                    flip(index);
                }
            }
        } else {
            for (int index = first, i = from; index < end && i < to; ) {
                long difference = asked[index] - listed[i];
                int below = (int) (difference >>> 63);
                int above = (int) (-difference >>> 63);
                marks[index] ^= (byte) (1 - below - above);
                index += 1 - above;
                i += 1 - below;
            }
        }
    }

    /** A piece of one hub's slice meets only a stretch of another's. Returns false if bisecting costs less. */
    private boolean walkIfDense(long address, int cellBytes, int length, int from, int to) {
        int start = Delta.lowerBound(address, cellBytes, length, numbers.values[from]);
        int end = Delta.lowerBound(address, cellBytes, length, numbers.values[to - 1] + 1);
        boolean isDense = (long) SEARCH_RATIO * (to - from) > end - start;
        if (isDense) {
            walk(address + (long) cellBytes * start, cellBytes, end - start, from, to);
        }
        return isDense;
    }

    /** Copies the list a piece at a time, so that the heap never holds a hub's slice. */
    private void walk(long address, int cellBytes, int length, int from, int to) {
        for (int start = 0, first = from, end; start < length; start += PIECE, first = end) {
            int count = Math.min(PIECE, length - start);
            long cells = address + (long) cellBytes * start;
            unpacked.size = 0;
            Delta.appendFlipped(cells, cellBytes, count, unpacked);
            long last = Delta.neighbourAt(cells + cellBytes * (count - 1L));
            end = LongList.lowerBound(numbers.values, first, to, last + 1);
            flipListed(first, end, unpacked.values, 0, unpacked.size);
        }
    }

    /** Drops the numbers that are not marked. */
    void keepMarked() {
        copyMarked(0, numbers.size, numbers);
    }

    /** Sets the list to those in a range of the numbers that are marked. */
    void copyMarked(int from, int to, LongList marked) {
        marked.size = 0;
        marked.reserve(to - from);
        for (int index = from; index < to; index++) {
            marked.values[marked.size] = numbers.values[index];
            marked.size += marks[index];
        }
    }
}
