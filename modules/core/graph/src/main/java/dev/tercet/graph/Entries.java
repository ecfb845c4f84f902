package dev.tercet.graph;

import dev.tercet.model.KeyOrder;
import java.util.Arrays;

/** A list of entries: a subscriber's key, and a neighbour's number. Rows can be found in it once it is sorted. */
final class Entries {
    final LongList keys = new LongList();
    final LongList neighbours = new LongList();

    int size() {
        return keys.size;
    }

    long key(int index) {
        return keys.values[index];
    }

    long neighbour(int index) {
        return neighbours.values[index];
    }

    void add(long key, long neighbour) {
        keys.add(key);
        neighbours.add(neighbour);
    }

    Entries copy(int from, int to) {
        Entries copy = new Entries();
        copy.keys.values = Arrays.copyOfRange(keys.values, from, to);
        copy.neighbours.values = Arrays.copyOfRange(neighbours.values, from, to);
        copy.keys.size = to - from;
        copy.neighbours.size = to - from;
        return copy;
    }

    /** Sorts by key and then by neighbour, and drops repeats. */
    void sort() {
        int[] order = KeyOrder.sort(keys.values, size());
        long[] sorted = new long[size()];
        Arrays.setAll(sorted, index -> neighbour(order[index]));
        int kept = 0;
        for (int from = 0, to; from < size(); from = to) {
            to = rowEnd(from);
            if (to - from > 1) {
                Arrays.sort(sorted, from, to);
            }
            for (int i = from; i < to; i++) {
                if (i == from || sorted[i] != sorted[i - 1]) {
                    keys.values[kept] = key(i);
                    neighbours.values[kept++] = sorted[i];
                }
            }
        }
        keys.size = kept;
        neighbours.size = kept;
    }

    /** Where the row that has this entry ends. */
    int rowEnd(int index) {
        return rowEnd(index, key(index));
    }

    /** Where the key's row ends, given where it starts. The row may be empty, and is usually short. */
    int rowEnd(int start, long key) {
        int inRow = start;
        int step = 1;
        while (inRow + step <= size() && key(inRow + step - 1) == key) {
            inRow += step;
            step *= 2;
        }
        return LongList.lowerBound(keys.values, inRow, Math.min(size(), inRow + step - 1), key + 1);
    }
}
