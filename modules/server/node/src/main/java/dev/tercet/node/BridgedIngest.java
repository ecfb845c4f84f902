package dev.tercet.node;

import dev.tercet.api.Ingest;
import org.jspecify.annotations.Nullable;

/** {@link Ingest} for HTTP threads. */
record BridgedIngest(Bridge bridge) implements Ingest {
    @Override
    public Receipt save(Batch batch) {
        return save(batch, 0);
    }

    @Override
    public Receipt save(Batch batch, long spentMillis) {
        long startNanos = System.nanoTime();
        return bridge.call(backend ->
                backend.ingest().save(batch, spentMillis + (System.nanoTime() - startNanos) / 1_000_000));
    }

    @Override
    public void checkRoom(@Nullable String producer, long sequence) {
        checkRoom(producer, sequence, 0);
    }

    @Override
    public void checkRoom(@Nullable String producer, long sequence, long likelyRecords) {
        bridge.run(backend -> backend.ingest().checkRoom(producer, sequence, likelyRecords));
    }

    @Override
    public long stampOf(String site, String producer, long sequence) {
        return stampOf(site, producer, sequence, 0);
    }

    @Override
    public long stampOf(String site, String producer, long sequence, long spentMillis) {
        return bridge.call(backend -> backend.ingest().stampOf(site, producer, sequence, spentMillis));
    }
}
