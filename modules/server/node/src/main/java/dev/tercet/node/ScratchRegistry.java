package dev.tercet.node;

import dev.tercet.platform.Registry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The {@link WarmUp}'s registry: a map. */
final class ScratchRegistry implements Registry {
    private static final Document NONE = new Document(ABSENT, new byte[0]);

    private final Map<String, Document> documents = new HashMap<>();

    @Override
    public synchronized CompletableFuture<Document> read(String key) {
        return CompletableFuture.completedFuture(documents.getOrDefault(key, NONE));
    }

    @Override
    public synchronized CompletableFuture<Boolean> write(String key, byte[] bytes, int expectedVersion) {
        boolean expected = documents.getOrDefault(key, NONE).version() == expectedVersion;
        if (expected) {
            documents.put(key, new Document(expectedVersion + 1, bytes));
        }
        return CompletableFuture.completedFuture(expected);
    }
}
