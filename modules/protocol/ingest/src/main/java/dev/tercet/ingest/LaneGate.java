package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.ingest.AdmissionController.State;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * The queue in which one lane's batches wait for a stamp. A stamped batch holds T back until it is saved and counted;
 * one that waits here can still be refused. A pause and an overload begin alike, so batches are held before any is
 * refused. They leave in order, when all of these hold:
 *
 * <ul>
 *   <li>counting has room: the lane is under its {@link BacklogLimit}, and has its {@link Turns turn} if the batch is
 *       large; or the batch is within the {@link Advance}; or the controller's allowance has tokens;
 *   <li>the log has room: less is in flight than it can confirm promptly. This is the in-flight window;
 *   <li>an epoch has room for the batch, under the {@link EpochLimit}.
 * </ul>
 *
 * <p>While counting has no room for the first batch, a small one may overtake it, within the lane's {@link Reserve}.
 */
final class LaneGate {
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final long newUntilMillis;
    private final long safeBytes;
    private final ClusterHealth health;
    private final AdmissionController controller;
    private final Throughput throughput;
    private final Advance advance;
    private final LaneId id;
    private final long configuredPerS;
    private final double trustedPerS;
    private final Settings settings;
    private final Stamper stamper;
    private final Laggards laggards;
    private final EpochLimit epochLimit;
    private final BacklogLimit backlog;
    private final Turns turns;
    private final TokenBucket allowance;
    private final Reserve reserve;

    private record Waiting(Signal turn, int records) {}

    private final Deque<Waiting> queue = new ArrayDeque<>();
    /** These are in the queue too. */
    private final Deque<Waiting> smallOnes = new ArrayDeque<>();

    private long queuedBytes;
    private long queuedRecords;
    private long windowBytes;
    /** The log's quickest confirmation of late. */
    private long promptMillis;

    private long promptUntilMillis = Long.MIN_VALUE;
    private long epochWithRoom;
    private long stampedMillis;
    private boolean isOvertaking;
    private String lastWait = "for its turn";
    private State observedState = State.NORMAL;

    /** Whether the lane was overloaded when T last moved as usual. */
    private boolean wasOverloaded;

    /** Whether T has stood still for longer than a failover takes. */
    private boolean isStuck;

    private boolean closed;

    /** @param configuredPerS the lane's share of its site's rate, or 0 if that is not known */
    LaneGate(
            Platform platform,
            ClusterHealth health,
            LaneId id,
            long configuredPerS,
            Settings settings,
            Stamper stamper,
            Laggards laggards,
            EpochLimit epochLimit) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.health = health;
        this.controller = health.controller;
        this.throughput = health.throughput;
        this.advance = health.advance;
        this.id = id;
        this.configuredPerS = configuredPerS;
        this.trustedPerS = tuning.trustedPerS(platform.threads());
        this.settings = settings;
        this.stamper = stamper;
        this.laggards = laggards;
        this.epochLimit = epochLimit;
        backlog = new BacklogLimit(
                tuning, throughput.roomWithin(id, tuning.busiestBacklogMillis), scheduler.monotonicMillis());
        turns = new Turns(tuning, throughput, id, scheduler.monotonicMillis());
        reserve = new Reserve(tuning);
        stampedMillis = scheduler.monotonicMillis();
        long lateMillis = platform.tuning().deadlines().lateMillis;
        newUntilMillis = scheduler.monotonicMillis() + lateMillis;
        allowance = new TokenBucket(lateMillis, tuning.periodMillis);

        safeBytes = platform.tuning().ingest().safeUplinkBytes / settings.lanesPerSite();
        windowBytes = tuning.minWindowBytes;
    }

    /** Returns the batch's epoch, or anything if the gate is closed. The caller must stamp it without waiting again. */
    long awaitTurn(int records, int bytes, Supplier<Deadline> deadline) {
        reserve.note(scheduler.monotonicMillis(), records);
        if (refusesAtOnce(records)) {
            throw controller.refusal();
        }
        if (queue.size() >= tuning.maxQueuedBatches || queuedBytes + bytes > tuning.maxQueuedBytes) {
            throw refusal(records);
        }
        Waiting batch = new Waiting(new Signal(scheduler), records);
        queue.add(batch);
        if (reserve.isSmall(records)) {
            smallOnes.add(batch);
        }
        queuedBytes += bytes;
        queuedRecords += records;
        try {
            while (!batch.turn.await(
                    () -> closed || mayLeave(batch), deadline.get().remainingMillis())) {
                if (deadline.get().remainingMillis() > 0) {
                    continue;
                }
                // At a new leader, the batch has spent its time on the failover, which is no sign of overload.
                throw scheduler.monotonicMillis() < newUntilMillis
                        ? new TercetException(ErrorCode.NOT_READY, "the lane's leader was not ready in time")
                        : refusal(records);
            }
            return epochWithRoom;
        } finally {
            queuedBytes -= bytes;
            queuedRecords -= records;
            queue.remove(batch);
            smallOnes.remove(batch);
            wakeFirst();
        }
    }

    /** @param likelyRecords a guess if the batch has not been read yet, and 0 if nothing is known of its size */
    boolean refusesAtOnce(long likelyRecords) {
        return controller.isRefusing()
                && !closed
                && !reserve.hasRoom(likelyRecords, backlog.backlog())
                && !hasTokens()
                && (awaitsTurn(likelyRecords) || !backlog.hasRoomSoon(scheduler.monotonicMillis(), queuedRecords));
    }

    void stamped(long epoch, int records) {
        stampedMillis = scheduler.monotonicMillis();
        epochLimit.add(epoch, records);
        if (isOvertaking) {
            reserve.take(settings.stampOf(epoch), records);
            backlog.addSmall(settings.stampOf(epoch), records);
            return;
        }
        backlog.add(scheduler.monotonicMillis(), settings.stampOf(epoch), records);

        double usualPerS = throughput.perS(id);
        if (controller.hasAllowance()) {
            double perS = Math.min(
                    controller.allowancePerS(usualPerS, (double) configuredPerS, wasOverloaded),
                    controller.unseenPerS(usualPerS, throughput.meanPerS(), trustedPerS));
            allowance.take(scheduler.monotonicMillis(), records, perS);
        }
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

    /** To be called several times a second, with T as a stamp, and how long it has stood still. */
    void observe(long watermark, long stillMillis) {
        long nowMillis = scheduler.monotonicMillis();
        // In an overload, T moves in large steps anyway.
        boolean isFull = controller.isRefusing() || backlog.isPaced(nowMillis);
        long overdueMillis = isFull ? 0 : Math.max(0, stillMillis - tuning.usualStillMillis);
        boolean isWanted = controller.isRefusing() || !queue.isEmpty();
        backlog.setHemmedIn(health.isHemmedIn());
        backlog.observe(nowMillis, watermark, throughput.shareOfBusiest(id), overdueMillis, isWanted);
        if (!controller.hasAllowance() && stillMillis < tuning.stalledMillis) {
            wasOverloaded = backlog.isOverloaded(nowMillis);
        }
        // What a quiet lane owes at a failover's low rate would keep its held batches out until they are refused.
        if (observedState == State.FAILOVER && controller.state() == State.OUTAGE) {
            allowance.forgiveDebt(nowMillis);
        }
        observedState = controller.state();
        isStuck = stillMillis >= tuning.failoverMillis;
        turns.observe(nowMillis);
        reserve.observe(watermark);
        wakeFirst();
    }

    void close() {
        closed = true;
        wakeFirst();
    }

    /** What the first batch in the queue last had to wait for, in words. */
    String lastWait() {
        return lastWait;
    }

    private boolean mayLeave(Waiting batch) {
        if (isNext(batch) && logHasRoom() && findsEpoch(batch.records)) {
            return true;
        }
        if (isOvertaking) {
            lastWait = "for counting to catch up";
        } else if (batch.equals(queue.getFirst())) {
            lastWait = logHasRoom() ? "for room in an epoch" : "for room in the log";
        }
        return false;
    }

    private boolean isNext(Waiting batch) {
        isOvertaking = !countingHasRoom(queue.getFirst().records);
        return isOvertaking
                ? batch.equals(smallOnes.peekFirst()) && reserve.hasRoom(batch.records, backlog.backlog())
                : batch.equals(queue.getFirst());
    }

    private boolean countingHasRoom(int records) {
        return (backlog.hasRoom(scheduler.monotonicMillis()) && !awaitsTurn(records))
                || backlog.backlog() + records < advance.records()
                || hasTokens();
    }

    private boolean awaitsTurn(long records) {
        return controller.isRefusing() && turns.keepOut(records);
    }

    /**
     * While an outage is in doubt, or T stands still for an unknown reason, a lane that was not overloaded still takes a
     * batch now and then.
     */
    private boolean hasTokens() {
        long nowMillis = scheduler.monotonicMillis();
        return controller.hasAllowance()
                ? allowance.hasTokens(nowMillis)
                : (controller.doubtsAnOutage() || isStuck)
                        && !wasOverloaded
                        && nowMillis - stampedMillis >= tuning.periodMillis;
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
        if (!countingHasRoom(records)) {
            return controller.refusal();
        }
        return new TercetException(
                ErrorCode.BUFFERS_FULL,
                logHasRoom() && !findsEpoch(records)
                        ? "this lane's share of an epoch is " + epochLimit.records(epochWithRoom)
                                + " records just now; it grows with the smallest heap of any node"
                        : "batches arrive faster than " + laggards.names() + " can store their copies");
    }

    private void wakeFirst() {
        if (!queue.isEmpty()) {
            queue.getFirst().turn.fire();
        }
        if (!smallOnes.isEmpty()) {
            smallOnes.getFirst().turn.fire();
        }
    }
}
