package dev.tercet.kafka;

import dev.tercet.api.Ingest.Receipt;
import dev.tercet.api.Status;
import dev.tercet.client.HeldBatches;
import dev.tercet.client.TercetClient;
import dev.tercet.client.TercetClient.Splitting;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Saves batches in a cluster. One that is too costly, or too large for the links, goes in halves, each once T has passed the one before.
 *
 * <p>Batches and their halves are named after their {@link Slice}, so that a late attempt or a replay keeps the first
 * stamp. An empty batch is saved under the name of one that goes in halves, so that it can never be saved whole as well.
 */
final class ClusterDestination implements Destination {
    private static final long POLL_MILLIS = 200;

    /** A site recognises a resend for at least this long. */
    private static final long REMEMBERED_MILLIS = 3_600_000;

    /** @param first how many of the slice's records come before it */
    private record Piece(String producer, Slice slice, long first, Edges records) {
        static Piece of(Slice slice, long first, Edges records) {
            return new Piece(slice.producer() + "-" + first + "-" + records.size(), slice, first, records);
        }

        Piece part(int from, int to) {
            Edges part = new Edges(to - from);
            for (int i = from; i < to; i++) {
                part.add(records.first(i), records.second(i));
            }
            return of(slice, first + from, part);
        }
    }

    private final TercetClient client;
    private final Consumer<String> report;
    private final HeldBatches held;

    /** @param report is told, on any thread, of acknowledged records that the site had lost */
    ClusterDestination(TercetClient client, Consumer<String> report) {
        this.client = client;
        this.report = report;
        this.held = new HeldBatches(client, report);
    }

    @Override
    public Saved save(Slice slice, long first, Edges batch, Consumer<String> onRetry) {
        Piece whole = first == 0 ? new Piece(slice.producer(), slice, 0, batch) : Piece.of(slice, first, batch);
        if (System.currentTimeMillis() - slice.cutMillis() > REMEMBERED_MILLIS && isForgotten(whole)) {
            if (slice.wasAcknowledged()) {
                return Saved.nothing();
            }
            throw inDoubt(slice);
        }
        Saved saved = saveInPieces(whole, onRetry);
        if (slice.wasAcknowledged() && saved.stamp() > slice.savedBy()) {
            report.accept("the site lacked a batch of " + batch.size() + " records whose messages were acknowledged by "
                    + slice.savedBy() + "; they are saved again, with the stamp " + saved.stamp());
        }
        held.awaitRoom();
        return saved;
    }

    @Override
    public void confirmNow() {
        // Each batch's own future tells of a failure.
        Thread.startVirtualThread(new FutureTask<>(held::confirmAll, null));
    }

    private Saved saveInPieces(Piece piece, Consumer<String> onRetry) {
        int size = piece.records.size();
        try {
            return hold(piece, send(piece, piece.records, onRetry, Splitting.ALWAYS));
        } catch (TercetException e) {
            if (e.code() == ErrorCode.TOO_LARGE && size > 1) {
                Optional<Receipt> whole = ruleOutWhole(piece, onRetry);
                if (whole.isPresent()) {
                    return hold(piece, whole.get());
                }
            } else if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            } else if (size == 1) {
                // The messages were read differently before, as they are after a compaction or with other options.
                return saveInPieces(
                        new Piece("kafka-" + UUID.randomUUID(), piece.slice, piece.first, piece.records), onRetry);
            }
        }
        onRetry.accept("a batch is being sent in pieces");
        Saved firstHalf = saveInPieces(piece.part(0, size / 2), onRetry);
        awaitCounted(firstHalf.stamp());
        return firstHalf.and(saveInPieces(piece.part(size / 2, size), onRetry));
    }

    /** A piece that has to be sent again is confirmed only once that copy is. */
    private Saved hold(Piece piece, Receipt receipt) {
        AtomicReference<Saved> again = new AtomicReference<>(Saved.nothing());
        CompletionStage<Void> released = held.hold(piece.producer, piece.slice.sequence(), receipt, () -> {
            Saved copy = saveInPieces(piece, _ -> {});
            again.set(copy);
            return copy.stamp();
        });
        return new Saved(
                receipt.stamp(),
                released.thenCompose(_ -> Objects.requireNonNull(again.get()).confirmed())
                        .toCompletableFuture());
    }

    /** Returns a receipt if that comes too late, because the partition's last consumer has just saved the piece whole. */
    private Optional<Receipt> ruleOutWhole(Piece piece, Consumer<String> onRetry) {
        return sendUnlessTaken(piece, new Edges(0), onRetry).isPresent()
                ? Optional.empty()
                : sendUnlessTaken(piece, piece.records, onRetry);
    }

    private Optional<Receipt> sendUnlessTaken(Piece piece, Edges records, Consumer<String> onRetry) {
        try {
            return Optional.of(send(piece, records, onRetry, Splitting.NEVER));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Receipt send(Piece piece, Edges records, Consumer<String> onRetry, Splitting splitting) {
        return client.save(piece.producer, piece.slice.sequence(), records, onRetry, splitting);
    }

    private boolean isForgotten(Piece piece) {
        try {
            client.stampOf(client.homeSite(), piece.producer, piece.slice.sequence());
            return false;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.HISTORY_GONE) {
                throw e;
            }
            return true;
        }
    }

    private static TercetException inDoubt(Slice slice) {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                "some messages were in flight at " + slice.cutMillis() + ", and the cluster no longer knows"
                        + " whether it saved them. Saving them again could bring back numbers that were erased"
                        + " since. To go on, stop the group's sources, run kafka-consumer-groups.sh --reset-offsets"
                        + " --to-current --execute for the group and the topic, start them, and then apply those"
                        + " erasures again");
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
}
