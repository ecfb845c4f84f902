package dev.tercet.feed;

import dev.tercet.platform.Rpc;
import org.jspecify.annotations.Nullable;

/** Asks a node to stream a feed. {@link Want} explains {@code share} and {@code fromSite}.
 *
 * @param burstBytes the stream ends with the epoch that takes it to this size
 */
record Pull(
        FeedId feed,
        long tags,
        @Nullable Share share,
        long after,
        Role role,
        int fromSite,
        int referencesFor,
        int pieceBytes,
        long burstBytes) {
    static final Rpc<Pull, Chunk> RPC = new Rpc<>("pull", Pull.class, Chunk.class);

    static final Rpc<Pull, Lulls.Piece> WITH_LULLS = new Rpc<>("pull-lane", Pull.class, Lulls.Piece.class);
    static final int FORMAT_WITH_LULLS = 10;

    /** What the asked node is to the feed. */
    enum Role {
        /** It makes the feed. */
        SOURCE,
        /** It fetches the feed once for all readers at its site, by whichever path works. */
        GATEWAY,
        /** It fetches the feed for another site, and only straight from the source, so that paths cannot loop. */
        RELAY
    }
}
