/**
 * The counting itself, called by a slice: adjacency off the heap, and the intersections that close wedges. It knows
 * nothing of nodes or time. Read {@code SliceGraph} first.
 */
package dev.tercet.kernel;
