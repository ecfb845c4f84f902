package dev.tercet.feed;

/** The site that holds a lane's second copy already has its edges. So the lane sends that site only their places in the ledger. */
public interface References {
    /**
     * Replaces references with the sections, of the given tags, that they point to. Sees every lane chunk that crossed
     * the WAN. If it throws a TercetException, the edges are asked for in full for a while.
     */
    Chunk resolve(Chunk chunk, long tags);
}
