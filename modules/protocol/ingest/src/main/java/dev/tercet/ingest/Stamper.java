package dev.tercet.ingest;

import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.log.LogRecord;
import dev.tercet.log.Loss;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes a lane's log: stamps batches, seals epochs, and passes on what is confirmed, all in one order. */
final class Stamper {

    /**
     * @param batch null for a seal
     * @param inFlightBytes unconfirmed when it was appended, its own included
     */
    record Append(
            @Nullable StoredBatch batch,
            long epoch,
            long atMillis,
            long inFlightBytes,
            CompletableFuture<LogRecord> written,
            CompletableFuture<Void> done) {

        /** Once it is done: whether the log has put a seal in the batch's place, because its link was too slow. */
        boolean wasWithdrawn() {
            return batch != null && StoredBatch.isSeal(written.resultNow());
        }
    }

    private final Scheduler scheduler;
    private final long lateMillis;
    private final AgreedClock clock;
    private final Settings settings;
    private final Coarseness coarseness;
    private final ReplicatedLog log;
    private final Deque<Append> unconfirmed = new ArrayDeque<>();
    private final Signal appended;
    private CompletableFuture<Void> nextDone = new CompletableFuture<>();
    private long mark;
    private boolean isStopped;

    Stamper(Platform platform, AgreedClock clock, ClusterRecord record, Coarseness coarseness, ReplicatedLog log) {
        this.coarseness = coarseness;
        this.scheduler = platform.scheduler();
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.clock = clock;
        this.settings = record.settings();
        this.log = log;
        this.appended = new Signal(scheduler);
        mark = log.losses().stream()
                .mapToLong(Loss::through)
                .reduce(Math.max(log.mark(), record.firstEpoch()), Math::max);
    }

    /** The epoch of this moment, or else the first that is not sealed. */
    long openEpoch() {
        return Math.max(mark, coarseness.sealable(settings.epochAt(clock.nowMillis()))) + 1;
    }

    /** The same as the open epoch, unless stamps are coarse. */
    long presentEpoch() {
        return Math.max(mark, settings.epochAt(clock.nowMillis())) + 1;
    }

    /** The batch's epoch, given one that has been the open or the present one since the last wait. */
    long choose(StoredBatch batch, long epoch) {
        clock.checkFitToStamp(settings.stampOf(mark + 1));
        // An erasure must not get an earlier stamp than a record that another lane has just acknowledged.
        return batch.erasures().isEmpty() ? Math.max(mark + 1, epoch) : presentEpoch();
    }

    /** Puts the batch into the epoch that was {@linkplain #choose chosen} for it since the last wait. Never waits. */
    Append stamp(StoredBatch batch, long epoch, boolean isBulky) {
        mark = epoch - 1;
        return append(batch, batch.bytes(), isBulky);
    }

    /** Done once something that is appended after this call has been confirmed, and with it everything before. */
    CompletableFuture<Void> barrier() {
        return log.isClosed() ? CompletableFuture.failedFuture(fenced()) : nextDone;
    }

    /** How long the oldest unconfirmed record has waited. */
    long stalledMillis() {
        return unconfirmed.isEmpty() ? 0 : scheduler.monotonicMillis() - unconfirmed.getFirst().atMillis;
    }

    long unconfirmedBytes() {
        return log.unconfirmedBytes();
    }

    /**
     * Stops just after the next seal, which leaves a successor the most time for the one after it. Returns when all is
     * confirmed. Each of the two waits is bounded by the given time.
     */
    void stop(long timeoutMillis) {
        long before = mark;
        appended.await(() -> mark > before, timeoutMillis);
        isStopped = true;
        if (!unconfirmed.isEmpty()) {
            scheduler.awaitWaking(unconfirmed.getLast().done.handle((_, _) -> true), timeoutMillis);
        }
    }

    /** If so, nothing more may be stamped. */
    boolean isStopped() {
        return isStopped;
    }

    /** Seals each epoch as it ends. While the log is stalled it skips them, since one seal covers all earlier epochs. */
    void sealOnTime() {
        while (true) {
            long ended = settings.epochAt(clock.nowMillis());
            long sealable = coarseness.worthSealing(ended);
            if (!isStopped && clock.isKnown() && sealable > mark && stalledMillis() < lateMillis) {
                mark = sealable;
                append(null, StoredBatch.SEAL, false);
            }
            scheduler.sleepExactly(Math.max(1, settings.stampOf(ended + 1) - clock.nowMillis()));
        }
    }

    /** Tells the listener of each confirmed record before waking those who wait for it. Fails when the log closes. */
    Void confirmInOrder(BiConsumer<Append, LogRecord> listener) {
        try {
            while (true) {
                appended.await(() -> !unconfirmed.isEmpty());
                LogRecord record = scheduler.await(unconfirmed.getFirst().written);
                Append append = unconfirmed.removeFirst();
                listener.accept(append, record);
                append.done.complete(null);
            }
        } finally {
            TercetException fenced = fenced();
            unconfirmed.forEach(append -> append.done.completeExceptionally(fenced));
            nextDone.completeExceptionally(fenced);
        }
    }

    private static TercetException fenced() {
        return new TercetException(ErrorCode.FENCED, "the lane has failed over to another node");
    }

    private Append append(@Nullable StoredBatch batch, byte[] record, boolean isBulky) {
        CompletableFuture<LogRecord> written = log.append(mark, record, isBulky);
        Append append =
                new Append(batch, mark + 1, scheduler.monotonicMillis(), log.unconfirmedBytes(), written, nextDone);
        nextDone = new CompletableFuture<>();
        unconfirmed.add(append);
        appended.fire();
        return append;
    }
}
