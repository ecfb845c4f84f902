package dev.tercet.feed;

import java.util.List;
import java.util.Optional;

/** Tells bin/cost's agent which feed a stream carries, and joins its pieces. It is in this package to see those. */
public final class FeedReader {
    private final FeedId.Kind kind;
    private final Pieces pieces = new Pieces();

    private FeedReader(FeedId.Kind kind) {
        this.kind = kind;
    }

    /** Empty if the request is for no feed. */
    public static Optional<FeedReader> of(Object request) {
        return request instanceof Pull pull
                ? Optional.of(new FeedReader(pull.feed().kind()))
                : Optional.empty();
    }

    public FeedId.Kind kind() {
        return kind;
    }

    /** The payloads of the epochs that this piece completes. */
    public List<byte[]> payloads(Chunk piece) {
        return pieces.join(piece).items().stream().map(Chunk.Item::payload).toList();
    }
}
