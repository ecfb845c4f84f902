package dev.tercet.client;

import dev.tercet.api.Ingest;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds on to acknowledged batches for some seconds, and looks each up before it lets go. One that its site has lost is
 * sent again and reported. A site whose disks have all been put back from copies cannot know what it has lost, but its
 * producers can. An idle producer sees no outage, which is why every batch is looked up. Thread-safe.
 */
public final class HeldBatches {
    private static final Duration HOLD = Duration.ofSeconds(10);
    private static final long MOST_BYTES =
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 16);
    private static final int OVERHEAD_BYTES = 1_024;
    private static final int LOOK_UPS_AT_ONCE = 8;
    private static final long RETRY_MILLIS = 500;

    /** Where the batches went. */
    interface Site {
        /** Asks once. */
        Ingest.Fate lookUp(String producer, long sequence, long firstSent);
    }

    private record Name(String producer, long sequence, long stamp) {}

    private static final class Held {
        final Name name;
        final Ingest.Receipt receipt;
        final LongSupplier sendAgain;
        final long sinceNanos = System.nanoTime();
        final CompletableFuture<Void> released = new CompletableFuture<>();
        boolean isBusy;
        volatile boolean isLost;

        Held(Name name, Ingest.Receipt receipt, LongSupplier sendAgain) {
            this.name = name;
            this.receipt = receipt;
            this.sendAgain = sendAgain;
        }

        long bytes() {
            return OVERHEAD_BYTES + 2L * Long.BYTES * receipt.records();
        }

        String loss() {
            return "the site had lost " + receipt.records() + " records that it acknowledged with the stamp "
                    + receipt.stamp();
        }
    }

    private final Site site;
    private final LongSupplier clusterMillis;
    private final Duration patience;
    private final Duration hold;
    private final long mostBytes;
    private final Consumer<String> report;
    private final SequencedMap<Name, Held> held = new LinkedHashMap<>();
    private long bytes;
    private int workers;
    private int confirming;
    private long resentRecords;
    private volatile @Nullable TercetException failure;

    /** @param report is told, on any thread, of each batch that was lost, and of those that could not be looked up */
    public HeldBatches(TercetClient client, Consumer<String> report) {
        this(client.homeLookUps(), client::now, client.patience(), HOLD, MOST_BYTES, report);
    }

    HeldBatches(
            Site site,
            LongSupplier clusterMillis,
            Duration patience,
            Duration hold,
            long mostBytes,
            Consumer<String> report) {
        this.site = site;
        this.clusterMillis = clusterMillis;
        this.patience = patience;
        this.hold = hold;
        this.mostBytes = mostBytes;
        this.report = report;
    }

    /**
     * Never waits.
     *
     * @param sendAgain saves the batch under the same name, or in pieces, and returns the last stamp. It runs on another
     *     thread. It should hold what it saves, and must not wait for room.
     * @return done once the batch has been let go, and failed if it was lost and could not be sent again
     */
    public synchronized CompletionStage<Void> hold(
            String producer, long sequence, Ingest.Receipt receipt, LongSupplier sendAgain) {
        Held batch = new Held(new Name(producer, sequence, receipt.stamp()), receipt, sendAgain);
        Held same = held.putIfAbsent(batch.name, batch);
        if (same != null) {
            return same.released;
        }
        bytes += batch.bytes();
        if (workers < LOOK_UPS_AT_ONCE) {
            Thread.ofVirtual().name("held-batches").start(this::work);
            workers++;
        }
        if (bytes > mostBytes) {
            notifyAll();
        }
        return batch.released;
    }

    /** To be called after each batch, so that the held ones fit their memory. Fails if a lost one could not be sent again. */
    public synchronized void awaitRoom() {
        shrinkTo(mostBytes, patience);
    }

    /** Looks up all that is held, without waiting for it to age. Fails if a lost batch could not be sent again. */
    public void confirmAll() {
        confirmAll(patience);
    }

    synchronized void confirmAll(Duration timeout) {
        confirming++;
        notifyAll();
        try {
            shrinkTo(0, timeout);
        } finally {
            confirming--;
        }
    }

    /** How many acknowledged records were lost, and have been saved again. */
    public synchronized long resentRecords() {
        return resentRecords;
    }

    /** Why a lost batch could not be sent again. */
    @Nullable
    TercetException failure() {
        return failure;
    }

    /** A site that is merely out of reach has lost nothing, so that is reported, but is no failure. */
    private void shrinkTo(long wantedBytes, Duration timeout) {
        long startNanos = System.nanoTime();
        while (bytes > wantedBytes && System.nanoTime() - startNanos < timeout.toNanos()) {
            await(timeout.toNanos() - (System.nanoTime() - startNanos));
        }
        long unconfirmed = 0;
        while (bytes > wantedBytes) {
            Held oldest = held.firstEntry().getValue();
            unconfirmed += oldest.isLost ? 0 : oldest.receipt.records();
            giveUp(oldest, new TercetException(ErrorCode.IN_DOUBT, "it was not acknowledged in time"));
        }
        if (unconfirmed > 0) {
            report.accept("the site did not say in time whether it still has " + unconfirmed + " acknowledged records");
        }
        if (failure != null) {
            throw new TercetException(failure.code(), failure.getMessage());
        }
    }

    private void work() {
        for (Held batch = awaitDue(); batch != null; batch = awaitDue()) {
            try {
                confirm(batch);
            } catch (TercetException e) {
                if (TercetClient.isTemporary(e)) {
                    retryLater(batch);
                } else {
                    giveUp(batch, e);
                }
            } catch (RuntimeException | OutOfMemoryError e) {
                giveUp(batch, new TercetException(ErrorCode.IN_DOUBT, e.toString()));
            }
        }
    }

    /** Null once nothing is left to do. */
    private synchronized @Nullable Held awaitDue() {
        while (true) {
            Held next = held.values().stream()
                    .filter(batch -> !batch.isBusy)
                    .findFirst()
                    .orElse(null);
            if (next == null) {
                workers--;
                return null;
            }
            long leftNanos = hold.toNanos() - (System.nanoTime() - next.sinceNanos);
            if (leftNanos <= 0 || bytes > mostBytes || confirming > 0) {
                next.isBusy = true;
                return next;
            }
            await(leftNanos);
        }
    }

    /** A batch that the site has only forgotten fails here with HISTORY_GONE. To send it again could undo an erasure. */
    private void confirm(Held batch) {
        try {
            Ingest.Fate fate = site.lookUp(batch.name.producer, batch.name.sequence, batch.receipt.stamp());
            batch.isLost = !fate.equals(new Ingest.Saved(batch.receipt.stamp()));
            if (!batch.isLost) {
                release(batch);
                return;
            }
        } catch (TercetException e) {
            // A lane that has lost receipts cannot deny a batch, but it still knows the resend of a recent one.
            boolean isRecent = clusterMillis.getAsLong() - batch.receipt.stamp() <= TercetClient.REMEMBERED.toMillis();
            if (e.code() != ErrorCode.NOT_READY || !isRecent) {
                throw e;
            }
        }
        sentAgain(batch, batch.sendAgain.getAsLong());
    }

    private synchronized void sentAgain(Held batch, long stamp) {
        if (stamp != batch.receipt.stamp()) {
            resentRecords += batch.receipt.records();
            report.accept(batch.loss() + "; they are saved again, with the stamp " + stamp);
        }
        release(batch);
    }

    private void retryLater(Held batch) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
        synchronized (this) {
            batch.isBusy = false;
            // It goes to the back, so that a lane that is stuck does not hold up the batches of the others.
            if (held.remove(batch.name, batch)) {
                held.put(batch.name, batch);
            }
        }
    }

    private synchronized void giveUp(Held batch, TercetException why) {
        if (batch.isLost) {
            failure = new TercetException(
                    why.code(), batch.loss() + ", and sending them again failed: " + why.getMessage());
            batch.released.completeExceptionally(failure);
        }
        release(batch);
    }

    private synchronized void release(Held batch) {
        if (held.remove(batch.name, batch)) {
            bytes -= batch.bytes();
            batch.released.complete(null);
            notifyAll();
        }
    }

    private void await(long nanos) {
        try {
            TimeUnit.NANOSECONDS.timedWait(this, nanos);
        } catch (InterruptedException e) {
            throw Backoff.interrupted();
        }
    }
}
