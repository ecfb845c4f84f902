package dev.tercet.graph;

import java.util.Arrays;

/**
 * Asks which of some ascending numbers are in a row. A row is stored as layers, each of which lists the neighbours in
 * which it differs from the layers below. So every layer flips the marks of the numbers that it lists, and those left
 * marked are in the row. Deduplicating and intersecting are both this one question.
 */
final class Probe {
    /** When one list is this many times as long as the other, searching it beats walking it. */
    static final int SEARCH_RATIO = 8;

    final LongList numbers = new LongList();
    /** Scratch space for the layers. */
    final LongList unpacked = new LongList();

    final RunReader runs = new RunReader();

    private byte[] marks = {};

    void clearMarks() {
        if (marks.length < numbers.size) {
            marks = new byte[numbers.values.length];
        }
        Arrays.fill(marks, 0, numbers.size, (byte) 0);
    }

    boolean isMarked(int index) {
        return marks[index] != 0;
    }

    void flip(int index) {
        marks[index] ^= 1;
    }

    void flipListed(long[] listed, int from, int to) {
        flipListed(0, numbers.size, listed, from, to);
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

    /** Drops the numbers that are not marked. */
    void keepMarked() {
        int kept = 0;
        for (int index = 0; index < numbers.size; index++) {
            numbers.values[kept] = numbers.values[index];
            kept += marks[index];
        }
        numbers.size = kept;
    }
}
