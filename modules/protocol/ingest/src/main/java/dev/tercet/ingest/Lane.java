package dev.tercet.ingest;

import dev.tercet.api.Offsets;
import dev.tercet.api.SavedBatches;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.Frontier;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.LaneWait;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.Usage;
import dev.tercet.feed.FeedSource;
import dev.tercet.log.LogRecord;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Milestone;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lane at its leader, until it is fenced. It seals epochs and serves its feed at once. Batches with a producer wait
 * until the receipts are loaded, since resends could not be deduplicated before. Its methods run in the callers' tasks,
 * which outlive it.
 */
final class Lane {
    private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final long pollMillis;
    private final ClusterState state;
    private final Peers peers;
    private final Settings settings;
    private final ClusterHealth health;
    private final LaneId id;
    private final String name;
    private final ReplicatedLog log;
    private final CompletableFuture<?> permitted;
    private final SavedErasures erasures;
    private final Coarseness coarseness;
    private final Stamper stamper;
    private final Laggards laggards;
    private final LaneFeed feed;
    private final LastBatch lastBatch;
    private final LaneGate gate;
    private final SecondSitePace secondSite;
    private final Uplink uplink;
    private final TrafficMix traffic;
    private final Signal loaded;
    private final Denials denials;
    private final SlowBatches slowBatches;
    private final Map<BatchId, Unconfirmed> inFlight = new HashMap<>();
    private @Nullable Receipts receipts;
    private long records;
    private long lastConfirmMillis;
    private long withdrawnMillis = Long.MIN_VALUE;

    private record Unconfirmed(long contentHash, Stamper.Append append) {}

    /** @param permitted done once this node is known not to have been retired before it took the log over */
    Lane(
            Platform platform,
            ClusterState state,
            Peers peers,
            Network network,
            AgreedClock clock,
            ClusterHealth health,
            LaneId id,
            ReplicatedLog log,
            CompletableFuture<?> permitted,
            SavedErasures erasures) {
        ClusterRecord record = state.record();
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.pollMillis = platform.tuning().deadlines().pollMillis;
        this.state = state;
        this.peers = peers;
        this.settings = record.settings();
        this.health = health;
        this.id = id;
        this.name = id.name(record.topology());
        this.log = log;
        this.permitted = permitted;
        this.erasures = erasures;
        coarseness = new Coarseness(platform, settings);
        stamper = new Stamper(platform, clock, record, coarseness, log);
        laggards = new Laggards(platform, log);
        feed = new LaneFeed(platform, record.epochs(tuning.feedCacheMillis), peers::liveNodes, log);
        lastBatch = new LastBatch(log);
        long configuredPerS = record.topology().sites().get(id.site()).recordsPerS() / settings.lanesPerSite();
        EpochLimit epochLimit = new EpochLimit(
                platform.tuning().admission(),
                settings.parts(),
                LaneId.all(record).indexOf(id),
                health::epochBudget);
        epochLimit.inherit(log.mark() + 1);
        gate = new LaneGate(platform, health, id, configuredPerS, settings, stamper, laggards, epochLimit);
        secondSite = health.secondSitePace(id);
        uplink = new Uplink(platform, network, log::partner);
        traffic = new TrafficMix(
                scheduler, tuning.trafficHalfLifeMillis, record.topology().regions());
        loaded = new Signal(scheduler);
        denials = new Denials(scheduler, tuning, log.term());
        slowBatches = new SlowBatches(scheduler, tuning, "in lane " + name, LOG::info);
    }

    /** Runs the lane until another node takes it over, and then fails with FENCED. */
    void run(Scope scope, CompletableFuture<Receipts> loading) {
        try {
            scope.spawn("seal " + id, stamper::sealOnTime);
            scope.spawn("list erasures " + id, erasures::keepListing);
            CompletableFuture<?> confirming = scope.async(() -> stamper.confirmInOrder(this::confirmed));
            CompletableFuture<?> keeping = scope.async(() -> keepReceipts(scheduler.await(loading)));
            while (!log.isClosed() && !hasNewerLeader()) {
                laggards.observe();
                gate.observe(health.counted.stamp(), health.counted.stillMillis());
                coarseness.observe(state.progress().watermark() > state.record().firstEpoch() ? health.lagMillis() : 0);
                coarseness.observe(peers.liveReports());
                IntStream.range(0, state.record().sites())
                        .mapToObj(this::usageAt)
                        .forEach(coarseness::observeSite);
                // The lane ends with the failure of any of its tasks.
                Stream.of(permitted, confirming, keeping)
                        .filter(CompletableFuture::isDone)
                        .forEach(scheduler::await);
                scheduler.sleep(pollMillis);
            }
            throw new TercetException(ErrorCode.FENCED, "another node has taken it over");
        } finally {
            close();
        }
    }

    /** Ends the lane here, for a successor that has claimed its log. The batches that have a stamp are confirmed first. */
    ReplicatedLog.Ending handOver(long successorTerm) {
        if (successorTerm <= log.term()) {
            throw new TercetException(ErrorCode.FENCED, state.self() + " has taken lane " + name + " over since");
        }
        try {
            stamper.stop(tuning.confirmMillis);
            ReplicatedLog.Ending ending = log.relinquish();
            LOG.info("Handed lane {} over after epoch {}", name, ending.mark());
            return ending;
        } finally {
            close();
        }
    }

    private void close() {
        log.close();
        feed.close();
        gate.close();
        loaded.fire();
    }

    FeedSource feed() {
        return feed;
    }

    void stepDown() {
        log.close();
    }

    /** Lost records matter only while some duty needs them. A replica that is merely behind copies from another. */
    Optional<LaneWait> loss() {
        return feed.missing()
                .filter(missing ->
                        new Frontier(state, peers).dutyBefore(missing.through()).isPresent())
                .map(missing -> new LaneWait(id.site(), id.index(), missing.nodes(), true));
    }

    /** One that a reader needs, or 0. */
    long lostSegment() {
        return feed.missing().map(LaneFeed.Missing::segment).orElse(0L);
    }

    /** No record of this epoch or an earlier one is left. */
    long trimmedThrough() {
        return log.deletedMark();
    }

    /** Whether a batch that was acknowledged before this call may have a later epoch than this. */
    boolean hasBatchAfter(long epoch) {
        // A leader that has been deposed unawares does not know its successor's batches.
        scheduler.await(stamper.barrier(), tuning.replyMillis);
        return lastBatch.isAfter(epoch);
    }

    /**
     * A whole list also says that the lane's erasures through the epoch are in the registry's list.
     *
     * @param epoch one that T has reached
     */
    SavedBatches savedThrough(long epoch) {
        awaitReceipts(Deadline.after(scheduler, tuning.replyMillis));
        // A leader that has been deposed unawares does not know its successor's batches.
        boolean isWhole =
                feed.sealed() >= epoch && receipts().isComplete() && erasures.awaitListed(epoch, tuning.replyMillis);
        SavedBatches.Origin origin = new SavedBatches.Origin(
                state.record().topology().siteName(id.site()), id.index(), settings.lanesPerSite());
        return new SavedBatches(receipts().listThrough(epoch).pieces(origin), isWhole ? null : name, false);
    }

    TrafficMix traffic() {
        return traffic;
    }

    LaneReport report() {
        boolean redundant = log.isRedundant() && receipts != null && receipts.isRedundant();
        return new LaneReport(
                id.site(),
                id.index(),
                log.term(),
                feed.sealed(),
                log.storedBytes(),
                records,
                log.partner(),
                redundant,
                laggards.recent(),
                health.controller.isOverloaded());
    }

    /**
     * Returns the stamp. Any failure but IN_DOUBT means that this call stored nothing.
     *
     * @param heard by the node that passed the batch on, or null if this node has read it
     * @param notAfter the latest stamp that this call may give the batch
     */
    long save(StoredBatch batch, long notAfter, Deadline deadline, Denials.@Nullable Heard heard) {
        SlowBatches.Timing timing = slowBatches.begin(0);
        OptionalLong epoch = OptionalLong.empty();
        while (epoch.isEmpty()) {
            epoch = attempt(batch, notAfter, deadline, heard, timing);
            timing.ended(laggards.copies());
        }
        timing.saved(batch.records());
        return settings.stampOf(epoch.getAsLong());
    }

    /** Returns the batch's epoch, or nothing if it must be tried again, as when the log has withdrawn it. */
    private OptionalLong attempt(
            StoredBatch batch,
            long notAfter,
            Deadline deadline,
            Denials.@Nullable Heard heard,
            SlowBatches.Timing timing) {
        // A batch that is stamped too late to be confirmed would end in doubt, where it could have been refused.
        // The time that is kept back follows the log, so one slow confirmation does not cut a whole wait short.
        Supplier<Deadline> stampBy =
                () -> deadline.minus(Math.clamp(2 * lastConfirmMillis, tuning.hopMillis, tuning.slowConfirmMillis));
        BatchId batchId = batch.id();
        Offsets.Advance advance = batch.advance();
        awaitPermission(stampBy.get());
        if (batch.isRecognisable()) {
            awaitReceipts(stampBy.get());
        }
        timing.ended("for the new leader to be ready");
        OptionalLong moved = epochOfMove(advance, batch);
        if (moved.isPresent()) {
            return moved;
        }
        long epoch = 0;
        if (!isResend(batchId)) {
            checkRoom();
            secondSite.admit(scheduler.monotonicMillis(), batch.records());
            uplink.requireRoom(batch, stampBy.get());
            timing.ended("to measure the link");
            epoch = gate.awaitTurn(batch.records(), batch.bytes().length, stampBy);
            timing.ended(gate.lastWait());
        }
        // Another attempt at the same batch may have been stamped while this one waited.
        if (batchId != null && isResend(batchId)) {
            return originalEpoch(batchId, batch.contentHash(), deadline);
        }
        moved = epochOfMove(advance, batch);
        if (moved.isPresent()) {
            return moved;
        }
        // The producer may have given this attempt up, and been told by a look-up that the batch is not saved.
        if (deadline.remainingMillis() == 0) {
            throw new TercetException(ErrorCode.NOT_READY, "the batch's time ran out at " + state.self());
        }
        if (batchId != null && heard != null && denials.turnsAway(batchId, heard)) {
            throw new TercetException(
                    ErrorCode.NOT_READY, "a look-up may have denied the batch on its way to lane " + name);
        }
        requireHome();
        long chosen = stamper.choose(batch, epoch);
        if (settings.stampOf(chosen) <= notAfter) {
            return awaitSaved(append(batch, advance, chosen), deadline);
        }
        confirmLeader(deadline);
        if (isResend(batchId)) {
            return OptionalLong.empty();
        }
        throw new TercetException(
                ErrorCode.TOO_LATE,
                "the batch would be stamped " + settings.stampOf(chosen) + ", and its not_after is " + notAfter);
    }

    /** See {@link OffsetTable#check}. */
    private OptionalLong epochOfMove(Offsets.@Nullable Advance advance, StoredBatch batch) {
        return advance == null ? OptionalLong.empty() : receipts().offsets.check(advance, batch.contentHash());
    }

    /** Has all that was acknowledged before this call. */
    List<OffsetTable.Kept> offsetsIn(String topic, Deadline deadline) {
        awaitReceipts(deadline);
        confirmLeader(deadline);
        return receipts().offsets.in(topic);
    }

    /** A leader that has been deposed unawares must not call a batch too late that its successor has saved. */
    private void confirmLeader(Deadline deadline) {
        try {
            scheduler.await(stamper.barrier(), deadline.remainingMillis());
        } catch (TercetException unconfirmed) {
            throw new TercetException(ErrorCode.NOT_READY, state.self() + " may no longer lead lane " + name);
        }
    }

    /** Whether the batch has a stamp. Fails with NOT_READY while the receipts are being read. */
    boolean has(BatchRouter.ResendCheck check) {
        Offsets.Advance advance = check.advance();
        if (advance == null ? isResend(check.batch()) : receipts().offsets.has(advance)) {
            return true;
        } else if (check.sureWithinMillis() > 0) {
            confirmLeader(Deadline.after(scheduler, check.sureWithinMillis()));
        }
        return false;
    }

    /** @param batch null for one without a producer */
    boolean refuses(@Nullable BatchId batch, long likelyRecords) {
        return receipts != null && !isResend(batch) && gate.refusesAtOnce(likelyRecords);
    }

    /**
     * Denies a batch only if this node was still the leader after the question came. Every batch of a sealed epoch has
     * its receipt before the seal is confirmed, and no leader stamps into an epoch whose seal has been confirmed.
     */
    BatchLookup.Answer lookUp(BatchId batch, long sequence, Deadline deadline) {
        awaitReceipts(deadline);
        while (denials.expects(batch) && !isResend(batch)) {
            scheduler.sleep(pollMillis);
        }
        if (receipts().find(batch).isEmpty()) {
            // The barrier covers an attempt that has been stamped, and the denial those that have not.
            denials.add(batch, feed.sealed());
            scheduler.await(stamper.barrier(), deadline.remainingMillis());
        }
        Optional<ReceiptTable.Receipt> receipt = receipts().find(batch);
        if (receipt.isEmpty() && !receipts().isComplete()) {
            throw new TercetException(ErrorCode.NOT_READY, "all copies of some receipts of its lane are lost");
        }
        return new BatchLookup.Answer(
                receipt.map(found -> settings.stampOf(found.epoch())).orElse(null),
                settings.stampOf(feed.sealed()),
                receipt.isPresent() ? null : receipts().unlistedThrough(batch, sequence));
    }

    private boolean isResend(@Nullable BatchId batch) {
        return batch != null
                && (inFlight.containsKey(batch) || receipts().find(batch).isPresent());
    }

    private OptionalLong originalEpoch(BatchId batch, long contentHash, Deadline deadline) {
        Unconfirmed first = inFlight.get(batch);
        Optional<ReceiptTable.Receipt> receipt = receipts().find(batch);
        if (contentHash
                != (first != null ? first.contentHash : receipt.orElseThrow().contentHash())) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "this producer has used this sequence for other records; give each program a producer's name of its own, and let its sequences rise");
        }
        return first != null
                ? awaitSaved(first.append, deadline)
                : OptionalLong.of(receipt.orElseThrow().epoch());
    }

    private void checkRoom() {
        health.shortage().ifPresent(shortage -> {
            throw shortage;
        });
        if (stamper.stalledMillis() > tuning.logStuckMillis) {
            throw new TercetException(
                    ErrorCode.NO_SECOND_SITE,
                    "lane " + name + " waits for " + laggards.names()
                            + " to store a copy, and no other node has taken over");
        }
        long limitMb = state.record().settings().backlogMb();
        if (health.isFull(log.storedBytes())) {
            throw new TercetException(
                    ErrorCode.BUFFERS_FULL, "lane " + name + " holds its limit of " + limitMb + " MB");
        }
    }

    private void requireHome() {
        boolean isHome = id.site() == state.site() && !state.record().isRetired(id.site());
        // A neighbour of an older release is about to fence the log, which would leave the batch in doubt.
        boolean isHandingOver = stamper.isStopped()
                || (state.record().format() < Handovers.FORMAT
                        && peers.fitness(state.self()) == Fitness.STOPPING
                        && !peers.isPreferred(state.self()));
        if (log.isClosed() || !isHome || isHandingOver || permitted.state() != Future.State.SUCCESS) {
            throw new TercetException(ErrorCode.NOT_READY, state.self() + " takes no batches for lane " + name);
        }
    }

    private Stamper.Append append(StoredBatch batch, Offsets.@Nullable Advance advance, long epoch) {
        BatchId batchId = batch.id();
        if (batchId != null) {
            receipts().checkRoomFor(batchId, batch.sender());
        } else if (advance != null) {
            receipts().checkRoomFor(advance);
        }
        Stamper.Append append = stamper.stamp(batch, epoch, uplink.isBulky(batch));
        gate.stamped(append.epoch(), batch.records());
        if (batchId != null) {
            inFlight.put(batchId, new Unconfirmed(batch.contentHash(), append));
        } else if (advance != null) {
            receipts().offsets.stamped(advance);
        }
        return append;
    }

    private OptionalLong awaitSaved(Stamper.Append append, Deadline deadline) {
        try {
            scheduler.await(append.done(), deadline.remainingMillis());
            return append.wasWithdrawn() ? OptionalLong.empty() : OptionalLong.of(append.epoch());
        } catch (TercetException unconfirmed) {
            throw new TercetException(
                    ErrorCode.IN_DOUBT, "not confirmed by " + laggards.names() + ": " + unconfirmed.getMessage());
        }
    }

    /** A new leader has it after one trip to the registry, which is sooner than the batch would come again. */
    private void awaitPermission(Deadline deadline) {
        try {
            scheduler.await(permitted, Math.min(deadline.remainingMillis(), tuning.lastAttemptMillis));
        } catch (TercetException notYet) {
            // Only a resend can be answered without it.
        }
    }

    private void awaitReceipts(Deadline deadline) {
        loaded.await(
                () -> receipts != null
                        || log.isClosed()
                        || peers.laneWait(id.site(), id.index()).isPresent(),
                deadline.remainingMillis());
    }

    private Receipts receipts() {
        if (receipts == null) {
            throw new TercetException(ErrorCode.NOT_READY, state.self() + " is reading the receipts of lane " + name);
        }
        return receipts;
    }

    private void confirmed(Stamper.Append append, LogRecord record) {
        StoredBatch batch = append.batch();
        if (batch != null && append.wasWithdrawn()) {
            inFlight.remove(batch.id());
            Optional.ofNullable(batch.advance())
                    .ifPresent(advance -> receipts().offsets.withdrawn(advance));
            uplink.forget();
            withdrawnMillis = scheduler.monotonicMillis();
            batch = null;
        }
        byte[] edges = batch == null ? StoredBatch.SEAL : batch.edges();
        if (record.mark() > feed.sealed()) {
            Milestone.SEALED.pass(record.mark(), name);
        }
        feed.confirmed(record, edges);
        lastConfirmMillis = scheduler.monotonicMillis() - append.atMillis();
        // What was in flight with a withdrawn batch has not all crossed the link.
        long carriedBytes = append.atMillis() > withdrawnMillis ? append.inFlightBytes() : 0;
        uplink.carried(carriedBytes, lastConfirmMillis);
        gate.confirmed(carriedBytes, lastConfirmMillis);
        if (batch != null) {
            records += batch.records();
            lastBatch.confirmed(append.epoch());
            traffic.add(edges);
            if (batch.isRecognisable()) {
                inFlight.remove(batch.id());
                receipts().add(batch, append.epoch());
                erasures.note(batch, append.epoch());
            }
        }
    }

    /** It never returns normally. */
    private Void keepReceipts(Receipts kept) {
        kept.catchUpWith(log, erasures::note);
        receipts = kept;
        loaded.fire();
        try {
            return saveAndTrim(kept);
        } catch (TercetException taken) {
            // A successor reads the receipts first. The lane's own log has the later ones, and is trimmed no further.
            throw outlivesSuccessor()
                    ? new TercetException(ErrorCode.NOT_READY, "its successor has gone, and left it without receipts")
                    : taken;
        }
    }

    /** Goes on while another node is taking the lane over. Returns whether that has ended, and the log still works. */
    private boolean outlivesSuccessor() {
        Deadline deadline = Deadline.after(scheduler, tuning.successorMillis);
        scheduler.sleep(tuning.announceMillis);
        while (!peers.waitingToLead(id.site(), id.index()).isEmpty()) {
            if (deadline.remainingMillis() == 0) {
                return false;
            }
            scheduler.sleep(pollMillis);
        }
        return state.record().format() >= Handovers.FORMAT
                && !log.isClosed()
                && stamper.stalledMillis() < tuning.lastAttemptMillis;
    }

    /** Copies new receipts to their own log, and trims both logs. It fails once another node has taken that one. */
    private Void saveAndTrim(Receipts kept) {
        while (true) {
            // The next leader reads the lane from the receipts' mark on, and so finds the erasures that are left.
            boolean isAway = peers.missingSites().contains(id.site());
            kept.saveIfDue(Math.min(feed.sealed(), erasures.listedThrough()), isAway);
            Progress progress = state.progress();
            log.trimBelow(Math.min(progress.archived(), kept.savedThrough()));
            // A retired site's producers may ask about their batches at any later time.
            if (!state.record().isRetired(id.site())) {
                kept.forgetOld(progress.watermark());
            }
            scheduler.sleep(pollMillis);
        }
    }

    private Stream<Usage> usageAt(int anySite) {
        return peers.liveNodes(anySite).stream()
                .flatMap(node -> peers.report(node).stream())
                .map(Report::usage);
    }

    private boolean hasNewerLeader() {
        return id.lastReport(peers)
                .filter(claim -> claim.report().term() > log.term())
                .isPresent();
    }
}
