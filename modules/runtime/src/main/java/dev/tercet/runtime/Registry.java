package dev.tercet.runtime;

import java.util.concurrent.CompletableFuture;

/**
 * Small documents that a majority of sites agree on. Every future is done within a few seconds: with NO_QUORUM if there
 * was no answer, in which case a write may still take effect, even later.
 */
public interface Registry {
    /** The version of a document that does not exist. The first write makes version 0, and each adds one. */
    int ABSENT = -1;

    record Document(int version, byte[] bytes) {}

    /** Sees every write that was complete before the call. Costs a round of the quorum; many may be in flight. */
    CompletableFuture<Document> read(String key);

    /** Returns false, having changed nothing, if the document's version is not the expected one. */
    CompletableFuture<Boolean> write(String key, byte[] bytes, int expectedVersion);
}
