package dev.tercet.platform;

/** What one replica keeps on the heap during an epoch. None of these may grow with the graph, or with an outage. */
public enum Holding {
    /** The messages that a leader keeps for its team, together with those that it keeps for comparing. */
    ROUNDS,

    /** The credits that wait for the tallies, and are not in a file yet. */
    CREDITS,

    /** The edges that one step of a transfer brings to one part. */
    TRANSFER,

    /** The changes that a rewind undoes at a time. */
    REWIND
}
