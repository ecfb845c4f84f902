package dev.tercet.feed;

import com.fasterxml.jackson.annotation.JsonFormat;

/** Names the records of a lane that one part of a duty deduplicates: those of its classes that fall into its shards. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Share(long classes, int part) {
    /** Cuts a share out of a lane's chunk, on the node that serves the reader. It may wait. */
    public interface Dealer {
        Chunk deal(FeedId lane, Chunk chunk, Share share);

        /** Drops whatever it remembers of earlier chunks. */
        default void forget() {}
    }
}
