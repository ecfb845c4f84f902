package dev.tercet.node;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.api.SavedBatches;
import dev.tercet.platform.tuning.IngestTuning;
import dev.tercet.platform.tuning.Tuning;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** {@link Ingest} for HTTP threads. A batch's wait for its task counts towards its time, and ends with it. */
record BridgedIngest(Bridge bridge) implements Ingest {
    private static final IngestTuning TUNING = Tuning.SHIPPED.ingest();

    @Override
    public Receipt save(Batch batch) {
        long startNanos = System.nanoTime();
        return save(batch, () -> (System.nanoTime() - startNanos) / 1_000_000);
    }

    @Override
    public Receipt save(Batch batch, LongSupplier spentMillis) {
        return bridge.callWithin(
                TUNING.lastReplyMillis - spentMillis.getAsLong(),
                backend -> backend.ingest().save(batch, spentMillis));
    }

    @Override
    public void checkRoom(@Nullable String producer, long sequence) {
        checkRoom(producer, sequence, 0);
    }

    @Override
    public void checkRoom(@Nullable String producer, long sequence, long likelyRecords) {
        bridge.callWithin(TUNING.lastReplyMillis, backend -> {
            backend.ingest().checkRoom(producer, sequence, likelyRecords);
            return true;
        });
    }

    @Override
    public OptionalLong unlistedThrough() {
        return bridge.call(backend -> backend.ingest().unlistedThrough());
    }

    @Override
    public SavedBatches savedThrough(long stamp, int page) {
        return bridge.call(backend -> backend.ingest().savedThrough(stamp, page));
    }

    @Override
    public Offsets offsetsIn(String topic, String asker) {
        return bridge.callWithin(
                TUNING.lastReplyMillis, backend -> backend.ingest().offsetsIn(topic, asker));
    }

    @Override
    public boolean isResend(Batch batch, long spentMillis) {
        long startNanos = System.nanoTime();
        return bridge.callWithin(
                TUNING.lastReplyMillis - spentMillis,
                backend ->
                        backend.ingest().isResend(batch, spentMillis + (System.nanoTime() - startNanos) / 1_000_000));
    }

    @Override
    public boolean mayHaveSavedAfter(long stamp) {
        return bridge.call(backend -> backend.ingest().mayHaveSavedAfter(stamp));
    }

    @Override
    public Finding find(String site, String producer, long sequence) {
        return bridge.callWithin(
                TUNING.lastReplyMillis, backend -> backend.ingest().find(site, producer, sequence));
    }

    @Override
    public Fate lookUp(String site, String producer, long sequence, long spentMillis) {
        long startNanos = System.nanoTime();
        return bridge.callWithin(
                TUNING.lastReplyMillis - spentMillis,
                backend -> backend.ingest()
                        .lookUp(site, producer, sequence, spentMillis + (System.nanoTime() - startNanos) / 1_000_000));
    }
}
