package dev.tercet.client;

import dev.tercet.api.Ingest;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Gathers records into batches and keeps a few in flight. When the cluster refuses, {@link #add} blocks. Thread-safe.
 *
 * <p>If a batch is given up on, every later call throws its failure: nothing is dropped silently.
 */
public final class Producer implements AutoCloseable {
    /** @param linger how long a record may wait for its batch to fill */
    public record Options(int batchRecords, int batchesInFlight, Duration linger) {
        public static final Options DEFAULT = new Options(20_000, 8, Duration.ofMillis(50));
    }

    /**
     * @param records acknowledged so far
     * @param stamp the highest acknowledged: an answer at this watermark includes them all
     * @param retries attempts that were refused or went unanswered
     * @param lastSetback why the latest of those failed, or null
     */
    public record Progress(
            long records,
            long batches,
            long stamp,
            long retries,
            @Nullable String lastSetback) {}

    private final TercetClient client;
    private final Options options;
    // A fresh name, because batches are cut by timing and would differ under an old name's sequences.
    private final String name = "producer-" + UUID.randomUUID();
    private final Semaphore slots;
    private final AtomicReference<Progress> progress = new AtomicReference<>(new Progress(0, 0, 0, 0, null));
    private volatile @Nullable TercetException failure;
    private Edges pending = new Edges(0);
    private long sequence;

    public Producer(TercetClient client, Options options) {
        if (options.batchRecords < 1 || options.batchRecords > Ingest.MAX_RECORDS || options.batchesInFlight < 1) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "a batch holds 1 to " + Ingest.MAX_RECORDS + " records, and at least one must be in flight");
        }
        this.client = client;
        this.options = options;
        this.slots = new Semaphore(options.batchesInFlight);
    }

    public synchronized void add(long first, long second) {
        throwIfFailed();
        if (!Numbers.isValid(first) || !Numbers.isValid(second)) {
            throw new TercetException(
                    ErrorCode.BAD_RECORD, first + "," + second + " is not two numbers from 1 to " + Numbers.MAX);
        }
        pending.add(first, second);
        if (pending.size() == options.batchRecords) {
            dispatch();
        } else if (pending.size() == 1) {
            long lingering = sequence;
            CompletableFuture.delayedExecutor(
                            options.linger.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
                    .execute(() -> dispatchIfStill(lingering));
        }
    }

    /** Waits until everything added so far is acknowledged. */
    public synchronized Progress flush() {
        dispatchIfStill(sequence);
        slots.acquireUninterruptibly(options.batchesInFlight);
        slots.release(options.batchesInFlight);
        throwIfFailed();
        return progress();
    }

    public Progress progress() {
        return Objects.requireNonNull(progress.get());
    }

    @Override
    public void close() {
        flush();
    }

    private synchronized void dispatchIfStill(long lingering) {
        if (sequence == lingering && pending.size() > 0 && failure == null) {
            dispatch();
        }
    }

    private void dispatch() {
        slots.acquireUninterruptibly();
        Edges batch = pending;
        long batchSequence = sequence++;
        pending = new Edges(batch.size());
        Thread.startVirtualThread(() -> deliver(batchSequence, batch));
    }

    private void deliver(long batchSequence, Edges batch) {
        try {
            long stamp =
                    client.save(name, batchSequence, batch, this::countRetry).stamp();
            progress.updateAndGet(p -> new Progress(
                    p.records + batch.size(), p.batches + 1, Math.max(p.stamp, stamp), p.retries, p.lastSetback));
        } catch (TercetException e) {
            failure = e;
        } catch (RuntimeException e) {
            failure = new TercetException(ErrorCode.IN_DOUBT, "the batch may have been saved: " + e);
        } finally {
            slots.release();
        }
    }

    private void countRetry(String reason) {
        progress.updateAndGet(p -> new Progress(p.records, p.batches, p.stamp, p.retries + 1, reason));
    }

    private void throwIfFailed() {
        if (failure != null) {
            // A copy, because try-with-resources cannot add an exception to itself as suppressed.
            throw new TercetException(failure.code(), failure.getMessage());
        }
    }
}
