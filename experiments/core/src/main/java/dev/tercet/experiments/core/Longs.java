package dev.tercet.experiments.core;

import dev.tercet.model.Numbers;
import java.io.Serializable;

/** A map from positive longs to longs in one flat array. Both contenders keep their totals in it. */
public final class Longs implements Serializable {
    private static final double MAX_LOAD = 0.75;

    /** Where {@link #touch} leaves its loads, so that the compiler keeps them. */
    long touched;

    private long[] cells = new long[1024];
    private int size;

    /** Makes room for this many more keys. Slots stay valid until the next call. */
    public void reserve(int more) {
        while (size + more > MAX_LOAD * cells.length / 2) {
            long[] old = cells;
            cells = new long[2 * old.length];
            size = 0;
            for (int at = 0; at < old.length; at += 2) {
                if (old[at] != 0) {
                    set(slot(old[at]), old[at + 1]);
                }
            }
        }
    }

    /** Starts the cache misses for every {@code step}th key of a range. */
    public void touch(long[] keys, int from, int to, int step) {
        long sum = 0;
        for (int i = from; i < to; i += step) {
            sum += cells[home(keys[i])];
        }
        touched = sum;
    }

    /** Finds the key, or adds it with a value of zero. */
    public int slot(long key) {
        int at = home(key);
        while (cells[at] != key) {
            if (cells[at] == 0) {
                cells[at] = key;
                size++;
                break;
            }
            at = (at + 2) & (cells.length - 1);
        }
        return at + 1;
    }

    public long get(int slot) {
        return cells[slot];
    }

    public void set(int slot, long value) {
        cells[slot] = value;
    }

    /** Adds to the values, given pairs of key and amount. */
    public void addAll(long[] pairs, int from, int to) {
        for (; from < to; from += 256) {
            int end = Math.min(to, from + 256);
            reserve(128);
            touch(pairs, from, end, 2);
            for (int i = from; i < end; i += 2) {
                int slot = slot(pairs[i]);
                cells[slot] += pairs[i + 1];
            }
        }
    }

    /** The fingerprints of maps that share out the keys add up to that of the whole. */
    public long fingerprint() {
        long sum = 0;
        for (int at = 0; at < cells.length; at += 2) {
            sum += Numbers.hash(cells[at], 2) * cells[at + 1];
        }
        return sum;
    }

    public Longs copy() {
        Longs copy = new Longs();
        copy.cells = cells.clone();
        copy.size = size;
        return copy;
    }

    private int home(long key) {
        return (int) Numbers.hash(key, 3) & (cells.length - 2);
    }
}
