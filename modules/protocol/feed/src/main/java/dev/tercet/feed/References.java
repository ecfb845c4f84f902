package dev.tercet.feed;

/** Lets a lane send, to the site that has its second copy, only where to find the edges. */
public interface References {
    /**
     * Replaces references with the sections, of the given tags, that they point to. Sees every lane chunk that crossed
     * the WAN. If it throws a TercetException, the edges are asked for in full for a while.
     */
    Chunk resolve(Chunk chunk, long tags);
}
