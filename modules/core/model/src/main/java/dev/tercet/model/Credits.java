package dev.tercet.model;

/**
 * What one part adds to the counts in half an epoch. For arrivals no amount is negative, and for departures none is
 * positive.
 *
 * <p>Each subscriber has at most one row, and rows are in no particular order. Only the first {@code size} cells of the
 * arrays are rows.
 *
 * @param triangles added to the global count
 * @param edges added to the global number of distinct edges
 */
public record Credits(long triangles, long edges, int size, long[] subscribers, long[] closed, int[] contacts) {
    public static final Credits NONE = new Credits(0, 0, 0, new long[0], new long[0], new int[0]);
}
