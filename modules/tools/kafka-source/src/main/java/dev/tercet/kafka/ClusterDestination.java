package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** @param client one that never stops retrying */
record ClusterDestination(TercetClient client, ErasedNumbers erased) implements Destination {
    private static final long POLL_MILLIS = 200;

    @Override
    public Offsets offsetsIn(String topicId) {
        try {
            Offsets offsets = client.withPatience(Duration.ZERO).homeOffsetsIn(topicId);
            if (offsets.asker() != null) {
                return offsets;
            }
        } catch (TercetException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
        // The release before could not read this source's offsets, so the upgrade could not be taken back.
        throw new TercetException(
                ErrorCode.BAD_REQUEST,
                "these nodes keep no owners of offsets; run the Kafka source of their own release until they have been"
                        + " upgraded, and format " + Offsets.OWNERS_FORMAT + " is finalized");
    }

    @Override
    public long save(Offsets.Head head, Edges records, LongSupplier latestStamp, Consumer<String> onRetry) {
        return client.save(head, records, latestStamp, onRetry).stamp();
    }

    /** A producer's token may read the status, but not ask a question. Ingest goes on while T is frozen. */
    @Override
    public void awaitCounted(long stamp) {
        for (Status status = client.status();
                status.watermark() < stamp && status.state() != Status.State.FROZEN;
                status = client.status()) {
            try {
                Thread.sleep(POLL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("the source is stopping");
            }
        }
    }

    @Override
    public ErasedNumbers.Found erasedAmong(long[] numbers, long since) {
        return erased.among(numbers, since);
    }

    @Override
    public long now() {
        return client.now();
    }
}
