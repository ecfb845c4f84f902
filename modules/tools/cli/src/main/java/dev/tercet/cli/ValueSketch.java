package dev.tercet.cli;

import dev.tercet.model.Numbers;

/** A MinHash of a column's distinct values. It covers the whole file, since the first rows of a sorted one are unlike the rest. */
final class ValueSketch {
    /** The least hash that has fallen into each bin. They are made negative, so that 0 means none. */
    private final long[] bins = new long[1 << 12];

    void add(int value) {
        long hash = Numbers.hash(value, 1) | Long.MIN_VALUE;
        int bin = (int) hash & (bins.length - 1);
        bins[bin] = Math.min(bins[bin], hash);
    }

    /** Of the values that either column has, about which share both have. */
    double likeness(ValueSketch other) {
        int either = 0;
        int both = 0;
        for (int bin = 0; bin < bins.length; bin++) {
            either += bins[bin] != 0 || other.bins[bin] != 0 ? 1 : 0;
            both += bins[bin] != 0 && bins[bin] == other.bins[bin] ? 1 : 0;
        }
        return (double) both / Math.max(1, either);
    }
}
