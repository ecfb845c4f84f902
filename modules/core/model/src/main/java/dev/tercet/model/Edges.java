package dev.tercet.model;

import java.util.Arrays;

/** A growable list of number pairs. After ingest, the first of a pair is always the smaller. Not thread-safe. */
public final class Edges {
    private long[] ends;
    private int size;

    public Edges(int capacity) {
        ends = new long[2 * Math.max(capacity, 4)];
    }

    /** Takes over an array of first, second, first, second and so on. */
    public static Edges wrap(long... ends) {
        return wrap(ends, ends.length / 2);
    }

    /** The same for the array's first pairs. */
    public static Edges wrap(long[] ends, int size) {
        Edges edges = new Edges(0);
        edges.ends = ends;
        edges.size = size;
        return edges;
    }

    public void add(long first, long second) {
        if (2 * size + 2 > ends.length) {
            reserve(1);
        }
        ends[2 * size] = first;
        ends[2 * size + 1] = second;
        size++;
    }

    public void addAll(Edges more) {
        reserve(more.size);
        System.arraycopy(more.ends, 0, ends, 2 * size, 2 * more.size);
        size += more.size;
    }

    public void reserve(int more) {
        if (2 * (size + more) > ends.length) {
            ends = Arrays.copyOf(ends, Math.max(2 * (size + more), 2 * ends.length));
        }
    }

    public int size() {
        return size;
    }

    public long first(int index) {
        return ends[2 * index];
    }

    public long second(int index) {
        return ends[2 * index + 1];
    }
}
