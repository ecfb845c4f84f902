package dev.tercet.graph;

/**
 * Work for a later epoch that changes only caches, so it may be left undone. It may run between any two steps of a pass,
 * and goes in pieces of a millisecond or two.
 */
public interface Errand {
    /** Does the next piece, and returns whether there are more. */
    boolean advance(ShardGroup group);
}
