package dev.tercet.model;

/**
 * What one slice adds to the counts in one epoch.
 *
 * <p>Each subscriber has at most one row, and rows are in no particular order. Only the first {@code size} cells of the
 * arrays are rows.
 *
 * @param triangles added to the global count
 * @param edges added to the global number of distinct edges
 */
public record Credits(long triangles, long edges, int size, long[] subscribers, long[] closed, int[] contacts) {}
