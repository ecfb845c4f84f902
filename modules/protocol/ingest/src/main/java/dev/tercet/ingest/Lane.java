package dev.tercet.ingest;

import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.feed.FeedSource;
import dev.tercet.log.LogRecord;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A lane at the node that has taken it over, until its scope closes.
 *
 * <p>It seals and serves at once. Batches with a producer wait until the retry table is loaded. Its methods run in the
 * callers' tasks, which outlive it.
 */
final class Lane {
    private static final long UPKEEP_MILLIS = 250;
    private static final long OBSERVE_MILLIS = 100;

    private final Scheduler scheduler;
    private final Membership membership;
    private final Settings settings;
    private final IngestTuning tuning;
    private final ClusterHealth health;
    private final LaneId id;
    private final Scope scope;
    private final ReplicatedLog log;
    private final CompletableFuture<Void> permitted;
    private final Stamper stamper;
    private final LaneFeed feed;
    private final LaneGate gate;
    private final Mix mix;
    private final Signal loaded;
    private final Map<BatchId, Stamper.Append> inFlight = new HashMap<>();
    private Receipts receipts;
    private long records;
    private long lastConfirmMillis;

    /** @param permitted done once this node is known not to have been retired before it took the log over */
    Lane(
            Platform platform,
            Membership membership,
            ClusterHealth health,
            LaneId id,
            Scope scope,
            ReplicatedLog log,
            CompletableFuture<Void> permitted) {
        this.permitted = permitted;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.settings = membership.record().settings();
        this.tuning = platform.tuning().ingest();
        this.health = health;
        this.id = id;
        this.scope = scope;
        this.log = log;
        stamper = new Stamper(scheduler, membership, log);
        feed = new LaneFeed(scheduler, membership, log);
        long configuredPerS =
                membership.record().topology().sites().get(id.site()).recordsPerS() / settings.lanesPerSite();
        gate = new LaneGate(platform, health.controller, health.throughput, id, configuredPerS, stamper);
        mix = new Mix(scheduler, membership.record().sites());
        loaded = new Signal(scheduler);
    }

    /** Runs the lane until another node takes it over, and then fails with FENCED. */
    void run(CompletableFuture<Receipts> loading) {
        try {
            scope.spawn("seal " + id, stamper::sealOnTime);
            CompletableFuture<Void> confirming = scope.async(() -> {
                stamper.confirmInOrder(this::confirmed);
                return null;
            });
            CompletableFuture<Void> keeping = scope.async(() -> keepReceipts(scheduler.await(loading)));
            while (!log.isClosed() && !isSuperseded()) {
                gate.observe(health.watermark());
                Stream.of(permitted, confirming, keeping)
                        .filter(CompletableFuture::isDone)
                        .forEach(scheduler::await);
                scheduler.sleep(OBSERVE_MILLIS);
            }
            throw new TercetException(ErrorCode.FENCED, "another node has taken it over");
        } finally {
            log.close();
            gate.close();
            loaded.fire();
        }
    }

    FeedSource feed() {
        return feed;
    }

    Mix mix() {
        return mix;
    }

    LaneReport report() {
        boolean redundant = log.isRedundant() && receipts != null && receipts.isRedundant();
        return new LaneReport(
                id.site(), id.index(), log.term(), feed.sealed(), log.storedBytes(), records, log.partner(), redundant);
    }

    /** Returns the stamp. Any failure but IN_DOUBT means that this call stored nothing. */
    long save(StoredBatch batch, Deadline deadline) {
        // A batch that is stamped too late to be confirmed would end in doubt, where it could have been refused.
        Deadline stampBy = deadline.minus(Math.clamp(2 * lastConfirmMillis, tuning.hopMillis, tuning.confirmMillis));
        if (batch.id() != null) {
            awaitReceipts(stampBy);
        }
        if (!isKnown(batch.id())) {
            checkRoom();
            gate.awaitTurn(batch.bytes().length, stampBy);
        }
        return settings.stampOf(
                isKnown(batch.id()) ? originalEpoch(batch, deadline) : awaitSaved(append(batch), deadline));
    }

    /** @param batch null for one without a producer */
    boolean refuses(BatchId batch) {
        return receipts != null && !isKnown(batch) && gate.refusesAtOnce();
    }

    /** Null if the batch is not saved, and this lane was still the writer after the question came. */
    Long stampOf(BatchId batch, Deadline deadline) {
        awaitReceipts(deadline);
        if (receipts.find(batch) == null) {
            scheduler.await(stamper.barrier(), deadline.remainingMillis());
        }
        RetryTable.Receipt receipt = receipts.find(batch);
        if (receipt == null && !receipts.isComplete()) {
            throw new TercetException(ErrorCode.NOT_READY, "both copies of some receipts of its lane are lost");
        }
        return receipt == null ? null : settings.stampOf(receipt.epoch());
    }

    private boolean isKnown(BatchId batch) {
        return batch != null && (inFlight.containsKey(batch) || receipts.find(batch) != null);
    }

    private long originalEpoch(StoredBatch batch, Deadline deadline) {
        Stamper.Append first = inFlight.get(batch.id());
        RetryTable.Receipt receipt = receipts.find(batch.id());
        if (batch.contentHash() != (first != null ? first.batch().contentHash() : receipt.contentHash())) {
            throw new TercetException(ErrorCode.CONFLICT, "this producer has used this sequence for other records");
        }
        return first != null ? awaitSaved(first, deadline) : receipt.epoch();
    }

    private void checkRoom() {
        health.checkRoom();
        if (stamper.stalledMillis() > tuning.logStuckMillis) {
            throw new TercetException(
                    ErrorCode.NO_SECOND_SITE,
                    log.partner() + " is not taking the second copy, and no other site has taken its place");
        }
        if (log.storedBytes() >= settings.backlogMb() << 20) {
            throw new TercetException(
                    ErrorCode.BUFFERS_FULL, "lane " + id + " holds its limit of " + settings.backlogMb() + " MB");
        }
    }

    private Stamper.Append append(StoredBatch batch) {
        boolean isHome = id.site() == membership.site() && !membership.record().isRetired(id.site());
        if (log.isClosed() || !isHome || !permitted.isDone() || permitted.isCompletedExceptionally()) {
            throw new TercetException(ErrorCode.NOT_READY, membership.self() + " takes no batches for lane " + id);
        }
        if (batch.id() != null) {
            receipts.checkRoomFor(batch.id());
        }
        Stamper.Append append = stamper.stamp(batch);
        gate.stamped(settings.stampOf(append.epoch()), batch.records());
        if (batch.id() != null) {
            inFlight.put(batch.id(), append);
        }
        return append;
    }

    private long awaitSaved(Stamper.Append append, Deadline deadline) {
        try {
            scheduler.await(append.done(), deadline.remainingMillis());
            return append.epoch();
        } catch (TercetException unconfirmed) {
            throw new TercetException(
                    ErrorCode.IN_DOUBT,
                    "not confirmed by " + membership.self() + " and " + log.partner() + ": "
                            + unconfirmed.getMessage());
        }
    }

    private void awaitReceipts(Deadline deadline) {
        loaded.await(
                () -> receipts != null
                        || log.isClosed()
                        || membership.laneWait(id.site(), id.index()).isPresent(),
                deadline.remainingMillis());
        if (receipts == null) {
            throw new TercetException(
                    ErrorCode.NOT_READY, membership.self() + " is reading the receipts of lane " + id);
        }
    }

    private void confirmed(Stamper.Append append, LogRecord record) {
        StoredBatch batch = append.batch();
        byte[] edges = batch == null ? StoredBatch.SEAL : batch.edges();
        feed.confirmed(record, edges);
        lastConfirmMillis = scheduler.monotonicMillis() - append.atMillis();
        gate.confirmed(append.inFlightBytes(), lastConfirmMillis);
        if (batch != null) {
            records += batch.records();
            mix.add(edges);
            if (batch.id() != null) {
                inFlight.remove(batch.id());
                receipts.add(batch, append.epoch());
            }
        }
    }

    private Void keepReceipts(Receipts fromTheirLog) {
        fromTheirLog.catchUpWith(log);
        receipts = fromTheirLog;
        loaded.fire();
        while (true) {
            receipts.saveIfDue(feed.sealed());
            Progress progress = membership.progress();
            log.trimBelow(Math.min(progress.archived(), receipts.savedThrough()));
            if (!membership.record().isRetired(id.site())) {
                receipts.forgetBelow(progress.watermark() - membership.record().epochs(tuning.keepReceiptsMillis));
            }
            scheduler.sleep(UPKEEP_MILLIS);
        }
    }

    private boolean isSuperseded() {
        return membership
                .lane(id.site(), id.index())
                .filter(claim -> claim.report().term() > log.term())
                .isPresent();
    }
}
