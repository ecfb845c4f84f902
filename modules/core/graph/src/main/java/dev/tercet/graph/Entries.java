package dev.tercet.graph;

import java.util.Arrays;

/** A list of entries: a subscriber's key, and a neighbour's number. Rows can be found in it once it is sorted. */
final class Entries {
    final LongList keys;
    final LongList neighbours;

    Entries() {
        this(0);
    }

    Entries(int capacity) {
        keys = new LongList(capacity);
        neighbours = new LongList(capacity);
    }

    /** One entry for each of the keys, sorted. */
    static Entries oneFor(LongList keys) {
        Entries entries = new Entries(keys.size);
        for (int i = 0; i < keys.size; i++) {
            entries.add(keys.values[i], 1);
        }
        entries.sort();
        return entries;
    }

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

    void addAll(Entries source, int from, int to) {
        keys.addAll(source.keys.values, from, to);
        neighbours.addAll(source.neighbours.values, from, to);
    }

    void reserve(int more) {
        keys.reserve(more);
        neighbours.reserve(more);
    }

    /** Without a branch. There must be room for the entry either way. */
    void addIf(int oneOrZero, long key, long neighbour) {
        keys.values[keys.size] = key;
        neighbours.values[keys.size] = neighbour;
        neighbours.size = keys.size += oneOrZero;
    }

    Entries copy(int from, int to) {
        Entries copy = new Entries(to - from);
        copy.addAll(this, from, to);
        return copy;
    }

    /** Those at some places. */
    Entries select(LongList places) {
        Entries selected = new Entries(places.size);
        for (int i = 0; i < places.size; i++) {
            selected.addIf(1, key((int) places.values[i]), neighbour((int) places.values[i]));
        }
        return selected;
    }

    /** Sorts by key and then by neighbour, and drops repeats. */
    void sort() {
        new EntrySort(this).run();
        int size = size();
        neighbours.size = keys.size = Math.min(1, size);
        for (int i = 1; i < size; i++) {
            long difference = key(i) ^ key(size() - 1) | neighbour(i) ^ neighbour(size() - 1);
            addIf((int) (-difference >>> 63), key(i), neighbour(i));
        }
    }

    /** Whether the entries are sorted, distinct, and of 50 bits. */
    boolean isWellFormed() {
        long bits = 0;
        long descents = 0;
        for (int i = 0; i < size(); i++) {
            bits |= key(i) | neighbour(i) | neighbour(i) - 1;
            descents |= i == 0 ? 0 : 2 * (key(i) - key(i - 1)) + (neighbour(i) - neighbour(i - 1) - 1 >> 63);
        }
        return bits >>> Sharding.KEY_BITS == 0 && descents >= 0;
    }

    /** Of two sorted lists that have no entry in common. */
    static Entries merge(Entries first, Entries second) {
        if (second.size() == 0) {
            return first;
        }
        Entries all = new Entries(first.size() + second.size());
        int a = 0;
        int b = 0;
        while (a < first.size() && b < second.size()) {
            long byKey = first.key(a) - second.key(b);
            long byNeighbour = first.neighbour(a) - second.neighbour(b);
            long takeFirst = 2 * byKey + (byNeighbour >> 63) >> 63;
            all.addIf(1, second.key(b) + (byKey & takeFirst), second.neighbour(b) + (byNeighbour & takeFirst));
            a -= (int) takeFirst;
            b += 1 + (int) takeFirst;
        }
        all.addAll(first, a, first.size());
        all.addAll(second, b, second.size());
        return all;
    }

    /** Where the key's row starts, given a place that is not past it, and usually not far before. */
    int rowStart(int from, long key) {
        int before = from;
        int step = 1;
        while (before + step <= size() && key(before + step - 1) < key) {
            before += step;
            step *= 2;
        }
        return LongList.lowerBound(keys.values, before, Math.min(size(), before + step - 1), key);
    }

    /** Where the row that has this entry ends. */
    int rowEnd(int index) {
        return index + 1 == size() || key(index + 1) != key(index) ? index + 1 : rowStart(index + 2, key(index) + 1);
    }

    boolean contains(long key, long neighbour) {
        int from = LongList.lowerBound(keys.values, 0, size(), key);
        return Arrays.binarySearch(neighbours.values, from, rowStart(from, key + 1), neighbour) >= 0;
    }

    /** The key's neighbours. */
    long[] row(long key) {
        int from = LongList.lowerBound(keys.values, 0, size(), key);
        return Arrays.copyOfRange(neighbours.values, from, rowStart(from, key + 1));
    }
}
