package dev.tercet.platform;

import java.util.concurrent.CompletableFuture;

/**
 * Small documents that a majority of sites agree on. Every future is done within a few seconds: with NO_QUORUM if there
 * was no answer, in which case a write may still take effect, even later.
 */
public interface Registry {
    /** The version of a document that does not exist. The first write makes version 0, and each adds one. */
    int ABSENT = -1;

    /** After 2^32 - 1 writes, versions have gone through the negative numbers to this one, which 0 follows. */
    int LAST = -2;

    /** The key of a random number that storage draws when a registry is first used. Simulated registries have none. */
    String CLUSTER_ID = "cluster-id";

    /** The key of the cluster's record. It is JSON, and the voters read its list of sites that are "retired". */
    String CLUSTER_RECORD = "cluster";

    record Document(int version, byte[] bytes) {}

    /** The version that a document has after this many writes. */
    static int versionAfter(long writes) {
        return (int) ((writes - 1) % Integer.toUnsignedLong(ABSENT));
    }

    /** Sees every write that was complete before the call. Costs a round of the quorum; many may be in flight. */
    CompletableFuture<Document> read(String key);

    /** Returns false, having changed nothing, if the document's version is not the expected one. */
    CompletableFuture<Boolean> write(String key, byte[] bytes, int expectedVersion);

    /** Says that a node seems dead. If it is a voter, no request waits for it, and writes that were sent to it fail. */
    default void avoid(String node) {}
}
