package dev.tercet.kafka;

import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Saves batches in a cluster. One that is too costly goes in halves, each once T has passed the one before.
 *
 * <p>Batches are named, so that an attempt which arrives late keeps the first stamp, and cannot undo an erasure.
 */
final class ClusterDestination implements Destination {
    private static final long POLL_MILLIS = 200;

    private final TercetClient client;
    // A fresh name, because a replay is cut into other batches, which would conflict under an old name's sequences.
    private final String name = "kafka-" + UUID.randomUUID();
    private final AtomicLong sequence = new AtomicLong();

    ClusterDestination(TercetClient client) {
        this.client = client;
    }

    @Override
    public void save(Edges batch, Consumer<String> onRetry) {
        saveInPieces(batch, onRetry);
    }

    /** Returns the stamp of the last piece. */
    private long saveInPieces(Edges batch, Consumer<String> onRetry) {
        try {
            return client.save(name, sequence.getAndIncrement(), batch, onRetry).stamp();
        } catch (TercetException e) {
            if (e.code() != ErrorCode.TOO_LARGE || batch.size() == 1) {
                throw e;
            }
        }
        onRetry.accept("a batch is too costly, and is being sent in pieces");
        int half = batch.size() / 2;
        awaitCounted(saveInPieces(slice(batch, 0, half), onRetry));
        return saveInPieces(slice(batch, half, batch.size()), onRetry);
    }

    /** A producer's token may read the status, but not ask a question. Ingest goes on while T is frozen. */
    private void awaitCounted(long stamp) {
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

    private static Edges slice(Edges batch, int from, int to) {
        Edges slice = new Edges(to - from);
        for (int i = from; i < to; i++) {
            slice.add(batch.first(i), batch.second(i));
        }
        return slice;
    }
}
