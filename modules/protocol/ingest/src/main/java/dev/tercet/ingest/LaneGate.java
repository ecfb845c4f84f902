package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The queue in which one lane's batches wait for a stamp. A stamped batch holds T back until it is saved and counted;
 * one that waits here can still be refused. A pause and an overload begin alike, so batches are held before any is
 * refused. The queue is fair to producers, and the first batch leaves when all of these hold:
 *
 * <ul>
 *   <li>the lane's part of what {@link Admission} allows has paid for it, or it has one of the {@link Tickets};
 *   <li>the log has room: less is in flight than it can confirm promptly. This is the in-flight window;
 *   <li>an epoch has room for the batch, under the {@link EpochLimit}.
 * </ul>
 */
final class LaneGate {
    /**
     * @param place how much work each producer will have had once this batch has left
     * @param work 0 if it has a ticket
     */
    private record Waiting(long place, long number, long producer, long work, Signal turn) {}

    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final long newUntilMillis;
    private final long safeBytes;
    private final Admission admission;
    private final LaneId id;
    private final Stamper stamper;
    private final Laggards laggards;
    private final EpochLimit epochLimit;
    private final TokenBucket bucket;
    private final TreeSet<Waiting> queue =
            new TreeSet<>(Comparator.comparingLong(Waiting::place).thenComparingLong(Waiting::number));

    /** All the work that this leader has stamped, up to each epoch from the last sealed one on. */
    private final TreeMap<Long, Long> workByEpoch = new TreeMap<>();

    private long arrivals;
    private long lastWork;
    private long servedPlace;
    private long servedMillis;
    private long queuedBytes;
    private double perS;
    private long windowBytes;
    /** The log's quickest confirmation of late. */
    private long promptMillis;

    private long promptUntilMillis = Long.MIN_VALUE;
    private long epochWithRoom;
    private boolean closed;

    LaneGate(
            Platform platform,
            Admission admission,
            LaneId id,
            Stamper stamper,
            Laggards laggards,
            EpochLimit epochLimit) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.admission = admission;
        this.id = id;
        this.stamper = stamper;
        this.laggards = laggards;
        this.epochLimit = epochLimit;
        bucket = new TokenBucket(scheduler.monotonicMillis(), admission.largeWork());
        newUntilMillis = scheduler.monotonicMillis() + platform.tuning().deadlines().lateMillis;
        safeBytes = platform.tuning().ingest().safeUplinkBytes;
        windowBytes = tuning.minWindowBytes;
        servedMillis = scheduler.monotonicMillis();
        workByEpoch.put(Long.MIN_VALUE, 0L);
    }

    /**
     * Returns the batch's epoch, or anything if the gate is closed. The caller must stamp it without waiting again.
     *
     * @param work 0 if the batch has a ticket
     */
    long awaitTurn(StoredBatch batch, long work, Deadline deadline) {
        int records = batch.records();
        int bytes = batch.bytes().length;
        lastWork = work;
        if (work > 0 && refusesAtOnce(batch.id(), work)) {
            throw admission.refusal();
        }
        if (queue.size() >= tuning.maxQueuedBatches || queuedBytes + bytes > tuning.maxQueuedBytes) {
            throw refusal(records);
        }
        long producer = producerOf(batch.id());
        Waiting own = new Waiting(placeOf(producer, work), ++arrivals, producer, work, new Signal(scheduler));
        queue.add(own);
        queuedBytes += bytes;
        try {
            if (!own.turn.await(
                    () -> closed
                            || (own.equals(queue.first())
                                    && (bucket.tokens() >= tokensFor(work) || isStarved(work))
                                    && logHasRoom()
                                    && findsEpoch(records)),
                    deadline.remainingMillis())) {
                // At a new leader, the batch has spent its time on the failover, which is no sign of overload.
                throw scheduler.monotonicMillis() < newUntilMillis
                        ? new TercetException(ErrorCode.NOT_READY, "the lane's leader was not ready in time")
                        : refusal(records);
            }
            bucket.take(isStarved(work) ? 0 : work);
            servedMillis = scheduler.monotonicMillis();
            servedPlace = Math.max(servedPlace, own.place);
            return epochWithRoom;
        } finally {
            queuedBytes -= bytes;
            queue.remove(own);
            wakeFirst();
        }
    }

    /** @param likelyWork 0 if nothing is known of the batch's size */
    boolean refusesAtOnce(@Nullable BatchId batch, long likelyWork) {
        long work = likelyWork == 0 ? lastWork : likelyWork;
        if (!admission.isRefusing() || closed) {
            return false;
        }
        long place = placeOf(producerOf(batch), work);
        long ahead = queue.stream()
                .takeWhile(other -> other.place <= place)
                .mapToLong(Waiting::work)
                .sum();
        return ahead > 0 && ahead + work > bucket.tokens() + perS * tuning.queueMillis / 1_000;
    }

    void stamped(long epoch, int records, long work) {
        epochLimit.add(epoch, records);
        workByEpoch.put(epoch, workThrough(Long.MAX_VALUE) + work);
    }

    /** @param epoch no earlier than the last sealed one */
    long workThrough(long epoch) {
        return workByEpoch.floorEntry(epoch).getValue();
    }

    /** @param bytes all that was in flight once the record was appended, and so was confirmed while it waited */
    void confirmed(long bytes, long waitedMillis) {
        long promptBytes = Math.clamp(
                bytes * tuning.windowMillis / Math.max(1, waitedMillis), tuning.minWindowBytes, tuning.maxWindowBytes);
        windowBytes = waitedMillis > tuning.windowMillis ? promptBytes : Math.max(windowBytes, promptBytes);
        long nowMillis = scheduler.monotonicMillis();
        if (waitedMillis <= promptMillis || nowMillis >= promptUntilMillis) {
            promptMillis = waitedMillis;
            promptUntilMillis = nowMillis + tuning.periodMillis;
        }
        wakeFirst();
    }

    /** To be called several times a second, with the lane's last sealed epoch. */
    void observe(long sealed) {
        perS = admission.perS(id);
        double depth = Math.max(
                perS * tuning.burstMillis / 1_000,
                tokensFor(Math.max(tuning.leastBurst, queue.isEmpty() ? 0 : queue.first().work)));
        bucket.fill(scheduler.monotonicMillis(), perS, depth);
        workByEpoch.headMap(workByEpoch.floorKey(sealed)).clear();
        wakeFirst();
    }

    void close() {
        closed = true;
        wakeFirst();
    }

    /** A batch goes behind its producer's others. One without a producer stands alone, so a small one overtakes large ones. */
    private long placeOf(long producer, long work) {
        return work
                + queue.descendingSet().stream()
                        .filter(other -> other.producer == producer && producer != 0 && work > 0)
                        .mapToLong(Waiting::place)
                        .findFirst()
                        .orElse(servedPlace);
    }

    private static long producerOf(@Nullable BatchId batch) {
        return batch == null ? 0 : batch.producer();
    }

    /** However long one epoch takes, a lane must go on acknowledging. So one batch that is not large is free in each period. */
    private boolean isStarved(long work) {
        return work <= admission.largeWork() && scheduler.monotonicMillis() - servedMillis >= tuning.periodMillis;
    }

    /** A large batch that comes without a ticket overdraws the bucket. */
    private double tokensFor(long work) {
        return work == 0 ? Double.NEGATIVE_INFINITY : Math.min((double) work, admission.largeWork());
    }

    /** Coarse stamps leave epochs unused, which a lane whose share is small cannot afford. */
    private boolean findsEpoch(int records) {
        long open = stamper.openEpoch();
        boolean staysOpen = epochLimit.hasRoom(open, records) || epochLimit.records(open) >= Ingest.MAX_RECORDS;
        epochWithRoom = staysOpen ? open : stamper.presentEpoch();
        return epochLimit.hasRoom(epochWithRoom, records);
    }

    private boolean logHasRoom() {
        boolean mayHaveNarrowed = stamper.unconfirmedBytes() > safeBytes
                && stamper.stalledMillis() > 2 * promptMillis + tuning.logHiccupMillis;
        return !mayHaveNarrowed
                && stamper.stalledMillis() < tuning.logStalledMillis
                && stamper.unconfirmedBytes() < windowBytes;
    }

    private TercetException refusal(int records) {
        if (logHasRoom() && findsEpoch(records)) {
            return admission.refusal();
        }
        return new TercetException(
                ErrorCode.BUFFERS_FULL,
                logHasRoom()
                        ? "this lane's share of an epoch is " + epochLimit.records(epochWithRoom)
                                + " records just now; it grows with the smallest heap of any node"
                        : "batches arrive faster than " + laggards.names() + " can store their copies");
    }

    private void wakeFirst() {
        if (!queue.isEmpty()) {
            queue.first().turn.fire();
        }
    }
}
