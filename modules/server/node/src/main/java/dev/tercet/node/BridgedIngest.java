package dev.tercet.node;

import dev.tercet.api.Ingest;
import dev.tercet.platform.tuning.IngestTuning;
import dev.tercet.platform.tuning.Tuning;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** {@link Ingest} for HTTP threads. A batch's wait for its task counts towards its time, and ends with it. */
record BridgedIngest(Bridge bridge) implements Ingest {
    private static final IngestTuning TUNING = Tuning.SHIPPED.ingest();

    @Override
    public Receipt save(Batch batch) {
        return save(batch, 0);
    }

    @Override
    public Receipt save(Batch batch, long spentMillis) {
        return inTime(spentMillis, (ingest, spent) -> ingest.save(batch, spent));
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
    public long stampOf(String site, String producer, long sequence) {
        return bridge.call(backend -> backend.ingest().stampOf(site, producer, sequence));
    }

    @Override
    public long stampOf(String site, String producer, long sequence, long spentMillis) {
        return inTime(spentMillis, (ingest, spent) -> ingest.stampOf(site, producer, sequence, spent));
    }

    private <T> T inTime(long spentMillis, BiFunction<Ingest, Long, T> call) {
        long startNanos = System.nanoTime();
        return bridge.callWithin(
                TUNING.lastReplyMillis - spentMillis,
                backend -> call.apply(backend.ingest(), spentMillis + (System.nanoTime() - startNanos) / 1_000_000));
    }
}
