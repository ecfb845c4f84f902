package dev.tercet.ingest;

import static java.util.function.Predicate.not;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Peers;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes a batch, and hands it to the leader of its lane, which is this node or another of the same site. */
final class BatchRouter {
    /**
     * @param remainingMillis what is left of the batch's time
     * @param sentMillis by the agreed clock
     */
    record Delivery(
            LaneId lane,
            byte[] batch,
            int sender,
            long notAfter,
            long remainingMillis,
            Denials.Heard heard,
            long sentMillis) {}

    record Saved(long stamp) {}

    /** @param batch null for one without a producer */
    record RoomCheck(LaneId lane, @Nullable BatchId batch, long likelyRecords) {}

    /**
     * It has either the batch's id or its advance.
     *
     * @param sureWithinMillis the time for a leader to make sure that it still leads before it says no, or 0 if it need not
     */
    record ResendCheck(
            LaneId lane, @Nullable BatchId batch, Offsets.@Nullable Advance advance, long sureWithinMillis) {}

    private static final Logger LOG = LoggerFactory.getLogger(BatchRouter.class);
    private static final Rpc<Delivery, Saved> SAVE = new Rpc<>("lane-save", Delivery.class, Saved.class);
    private static final Rpc<RoomCheck, Boolean> REFUSES = new Rpc<>("lane-refuses", RoomCheck.class, Boolean.class);
    private static final Rpc<ResendCheck, Boolean> HAS = new Rpc<>("lane-has", ResendCheck.class, Boolean.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final long pollMillis;
    private final ClusterState state;
    private final Peers peers;
    private final Network network;
    private final AgreedClock clock;
    private final ClusterHealth health;
    private final Leadership leadership;
    private final EdgeCodec codec;
    private final HeapRoom encodingRoom;
    private final SlowBatches slowBatches;
    private int nextLane;

    BatchRouter(
            Platform platform,
            ClusterState state,
            Peers peers,
            Network network,
            AgreedClock clock,
            ClusterHealth health,
            Leadership leadership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.pollMillis = platform.tuning().deadlines().pollMillis;
        this.state = state;
        this.peers = peers;
        this.network = network;
        this.clock = clock;
        this.health = health;
        this.leadership = leadership;
        codec = new EdgeCodec(state.homes());
        encodingRoom = new HeapRoom(
                scheduler, platform.heap(), HeapBudget.Use.ENCODING, platform.heapBytes() / tuning.encodingHeapDivisor);
        slowBatches = new SlowBatches(scheduler, tuning, "from its arrival", LOG::info);
    }

    void serve() {
        network.serve(SAVE, this::receive);
        network.serve(REFUSES, this::refuses);
        network.serve(HAS, this::has);
    }

    /**
     * Retries through a failover until the batch's deadline. After an attempt that may have been saved, only a batch
     * with a producer or offsets is retried, since another could be saved twice and told the later stamp; and no later failure is
     * reported as a refusal.
     */
    Ingest.Receipt save(Ingest.Batch given, CostGate costs, LongSupplier spentMillis) {
        Ingest.Batch batch = inFormat(given);
        // The clock is read first, so that a pause in between can only shorten the time.
        // A node that keeps pausing gives up sooner, since its next pause may come just when the reply is due.
        Deadline deadline = Deadline.after(scheduler, tuning.replyMillis)
                .minus(spentMillis.getAsLong() + Math.min(peers.likelyPauseMillis(), tuning.replyMillis / 2));
        Deadline stampBy = deadline.minus(tuning.confirmMillis);
        SlowBatches.Timing timing = slowBatches.begin(spentMillis.getAsLong());
        timing.ended("to be let in");
        // An overloaded node gets many retries, and must not weigh those that it would refuse anyway.
        if (batch.producer() != null && stampBy.remainingMillis() > 2 * tuning.roomCheckMillis) {
            checkRoom(batch.producer(), batch.sequence(), batch.records().size());
        }
        Supplier<LaneId> lane = laneOf(batch);
        long steps = costs.weigh(batch, stampBy);
        timing.ended("to be weighed");
        StoredBatch stored = encode(batch, stampBy);
        timing.ended("to be encoded");
        int records = batch.records().size();
        Supplier<Ingest.Receipt> save = () -> {
            timing.ended("for a ticket");
            Ingest.Receipt receipt = save(stored, lane, batch.notAfter(), deadline);
            timing.ended("to and from its lane's leader");
            timing.saved(records);
            return receipt;
        };
        return costs.needsTicket(records, steps) && !isKnownResend(batch, stampBy)
                ? costs.admit(records, steps, stampBy, save)
                : save.get();
    }

    Ingest.Receipt erase(String producer, long sequence, List<Erasure> erasures) {
        Deadline deadline = Deadline.after(scheduler, tuning.replyMillis);
        // This covers a pause before the deadline was set, and the deadline covers a later one.
        peers.requireNotAbandoned();
        StoredBatch stored = StoredBatch.of(
                BatchId.of(producer, sequence), erasures, state.record().seed());
        return save(stored, () -> laneFor(producer, sequence), Ingest.ANY_TIME, deadline);
    }

    private Ingest.Receipt save(StoredBatch stored, Supplier<LaneId> chosenLane, long notAfter, Deadline deadline) {
        TercetException doubt = null;
        while (true) {
            LaneId lane = chosenLane.get();
            try {
                return new Ingest.Receipt(deliver(lane, stored, notAfter, deadline), stored.records());
            } catch (TercetException failure) {
                boolean unknown = failure.code().mayHaveLanded();
                if (unknown) {
                    doubt = new TercetException(ErrorCode.IN_DOUBT, failure.getMessage());
                }
                boolean retriable = unknown ? stored.isRecognisable() : failure.code() == ErrorCode.NOT_READY;
                Optional<String> stuck =
                        retriable ? lane.whyStuck(peers, state.record().topology()) : Optional.empty();
                if (!retriable || stuck.isPresent() || deadline.remainingMillis() < tuning.lastAttemptMillis) {
                    TercetException refusal =
                            noted(stuck.map(BatchRouter::notReady).orElse(failure));
                    throw doubt != null ? doubt : refusal;
                }
            }
            platform.counters().increment(Counter.BATCH_RETRIES);
            long turnovers = peers.turnovers();
            state.changed().await(() -> peers.turnovers() != turnovers, pollMillis);
        }
    }

    /** Checks only while batches are being refused. The leader must be asked, since a resend still gets its stamp. */
    void checkRoom(@Nullable String producer, long sequence, long likelyRecords) {
        BatchId batch = producer == null ? null : BatchId.of(producer, sequence);
        if (health.controller.isRefusing()
                && wouldRefuse(new RoomCheck(laneFor(producer, sequence), batch, likelyRecords))) {
            throw noted(health.controller.refusal());
        }
    }

    private StoredBatch encode(Ingest.Batch batch, Deadline deadline) {
        long seed = state.record().seed();
        boolean hasSmallHeap = health.hasSmallHeap();
        Supplier<StoredBatch> encoding = () -> scheduler.offload(() -> {
            StoredBatch stored = StoredBatch.encode(batch, codec, seed);
            return hasSmallHeap ? stored.withSmallHeap() : stored;
        });
        int records = batch.records().size();
        // The room is held by the task that encodes, since that goes on after its batch has been refused.
        CompletableFuture<StoredBatch> encoded = platform.scope()
                .async(() -> records <= tuning.smallEncodingRecords
                        ? encoding.get()
                        : encodingRoom.holding(
                                records * tuning.encodingBytesPerRecord, deadline.remainingMillis(), encoding));
        try {
            return scheduler.await(encoded, deadline.remainingMillis());
        } catch (TercetException tooSlow) {
            throw noted(notReady(state.self() + " is too busy to encode the batch"));
        }
    }

    /** A batch without a producer may use any lane, so it avoids those that have no leader or have stopped sealing. */
    private LaneId laneFor(@Nullable String producer, long sequence) {
        List<LaneId> lanes = LaneId.at(state.record(), state.site());
        if (producer != null) {
            return lanes.get(BatchId.laneOf(producer, sequence, lanes.size()));
        }
        List<LaneId> led =
                lanes.stream().filter(id -> localLeader(id).isPresent()).toList();
        long recent = led.stream().mapToLong(this::sealed).max().orElse(0)
                - state.record().epochs(tuning.confirmMillis);
        List<LaneId> open = led.stream().filter(id -> sealed(id) >= recent).toList();
        return open.isEmpty() ? lanes.getFirst() : open.get(Math.floorMod(nextLane++, open.size()));
    }

    /** Nodes of format 11 would take an owner's offsets for everybody's. */
    private Ingest.Batch inFormat(Ingest.Batch batch) {
        Offsets.Head head = batch.head();
        if (head == null) {
            return batch;
        }
        OffsetLookup.requireFormat(state.record());
        return state.record().format() < Offsets.OWNERS_FORMAT ? batch.moving(head.ownedBy(null)) : batch;
    }

    /** Only one lane of a site can tell where a partition's offset is. Partitions go to the lanes in turn. */
    private Supplier<LaneId> laneOf(Ingest.Batch batch) {
        Offsets.Advance advance = batch.advance();
        if (advance == null) {
            return () -> laneFor(batch.producer(), batch.sequence());
        }
        int lanes = state.record().settings().lanesPerSite();
        int first = advance.moves().getFirst().partition();
        if (advance.moves().stream().anyMatch(move -> move.partition() % lanes != first % lanes)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "the partitions of one batch must be equal modulo " + lanes);
        }
        return () -> laneFor(advance.topic(), first);
    }

    private long sealed(LaneId id) {
        return id.lastReport(peers).map(lane -> lane.report().sealed()).orElse(0L);
    }

    /** A leader at another site only seals the lane while this site is away, and takes no batches. */
    private Optional<String> localLeader(LaneId id) {
        return leadership.leads(id)
                ? Optional.of(state.self())
                : id.leader(peers).filter(state.record().topology().nodeNames(state.site())::contains);
    }

    private long deliver(LaneId id, StoredBatch batch, long notAfter, Deadline deadline) {
        String leader = localLeader(id).orElseThrow(() -> leaderless(id));
        if (leader.equals(state.self())) {
            return leadership.lane(id).save(batch, notAfter, deadline, null);
        }
        LaneReport last = id.lastReport(peers).orElseThrow().report();
        Denials.Heard heard = new Denials.Heard(last.term(), last.sealed());
        long sentMillis = clock.nowMillis();
        Delivery delivery = new Delivery(
                id, batch.bytes(), batch.sender(), notAfter, deadline.remainingMillis(), heard, sentMillis);
        CompletableFuture<Saved> reply =
                network.call(leader, SAVE, delivery, delivery.remainingMillis + tuning.hopMillis);
        CompletableFuture<Boolean> ended = reply.handle((_, _) -> true);
        while (!reply.isDone()) {
            if (!peers.isAlive(leader)) {
                throw new TercetException(
                        ErrorCode.NO_REPLY, leader + ", the leader of lane " + name(id) + ", has fallen silent");
            }
            if (batch.isRecognisable()
                    && localLeader(id).filter(not(leader::equals)).isPresent()) {
                throw new TercetException(ErrorCode.NO_REPLY, leader + " has lost lane " + name(id));
            }
            try {
                scheduler.await(ended, pollMillis);
            } catch (TercetException notYet) {
                // The loop checks on the leader, and waits again.
            }
        }
        return scheduler.await(reply).stamp;
    }

    /** A shortage is the better explanation if there is one, since no node takes a lane over without a second site. */
    private TercetException leaderless(LaneId id) {
        String why = id.lastReport(peers)
                .map(last -> " is failing over from " + last.node())
                .orElse(" has no leader yet");
        return health.shortage().filter(_ -> peers.isSettled()).orElse(notReady("lane " + name(id) + why));
    }

    private Saved receive(Delivery delivery) {
        Deadline deadline = Deadline.after(scheduler, delivery.remainingMillis);
        StoredBatch batch = StoredBatch.decode(delivery.batch).from((char) delivery.sender);
        if (!batch.erasures().isEmpty()) {
            // A late erasure would take later records, so its time on the way counts too.
            deadline = deadline.minus(Math.max(0, clock.nowMillis() - delivery.sentMillis));
        }
        return new Saved(leadership.lane(delivery.lane).save(batch, delivery.notAfter, deadline, delivery.heard));
    }

    private boolean wouldRefuse(RoomCheck check) {
        String leader = localLeader(check.lane).orElse(state.self());
        try {
            return leader.equals(state.self())
                    ? refuses(check)
                    : scheduler.await(network.call(leader, REFUSES, check, tuning.roomCheckMillis));
        } catch (TercetException failingOver) {
            return false;
        }
    }

    private boolean refuses(RoomCheck check) {
        return leadership.lane(check.lane).refuses(check.batch, check.likelyRecords);
    }

    /** See {@link Ingest#isResend}. It is for a batch that would be refused otherwise, so it waits for a sure answer. */
    boolean isResend(Ingest.Batch given, Deadline deadline) {
        Ingest.Batch batch = inFormat(given);
        Supplier<LaneId> lane = laneOf(batch);
        while (true) {
            try {
                return askLane(batch, lane.get(), Math.max(1, deadline.remainingMillis()), true);
            } catch (TercetException failingOver) {
                if (deadline.remainingMillis() <= pollMillis) {
                    throw notReady("cannot tell whether this batch is a resend: " + failingOver.getMessage());
                }
                scheduler.sleep(pollMillis);
            }
        }
    }

    /** A resend costs nothing to count. This is asked of many batches, so it is quick, and its "no" promises nothing. */
    private boolean isKnownResend(Ingest.Batch batch, Deadline deadline) {
        try {
            return askLane(
                    batch, laneOf(batch).get(), Math.min(tuning.roomCheckMillis, deadline.remainingMillis()), false);
        } catch (TercetException failingOver) {
            return false;
        }
    }

    private boolean askLane(Ingest.Batch batch, LaneId lane, long timeoutMillis, boolean mustBeSure) {
        String producer = batch.producer();
        if (producer == null && batch.advance() == null) {
            return false;
        }
        ResendCheck check = new ResendCheck(
                lane,
                producer == null ? null : BatchId.of(producer, batch.sequence()),
                batch.advance(),
                mustBeSure ? timeoutMillis : 0);
        String leader = localLeader(lane).orElse(state.self());
        return leader.equals(state.self())
                ? has(check)
                : (mustBeSure || state.record().format() >= CostGate.LARGE_TICKETS_FORMAT)
                        && scheduler.await(network.call(leader, HAS, check, timeoutMillis));
    }

    private boolean has(ResendCheck check) {
        return leadership.lane(check.lane).has(check);
    }

    /** Counts a refusal, and tells this node's controller of an overload, which another node may have found. */
    private TercetException noted(TercetException failure) {
        switch (failure.code()) {
            case FALLING_BEHIND -> {
                health.controller.noteRefusal();
                platform.counters().increment(Counter.BACKLOG_REFUSALS);
            }
            case NOT_READY -> platform.counters().increment(Counter.NOT_READY_REFUSALS);
            case BUFFERS_FULL, DISK_FULL, NO_SECOND_SITE -> platform.counters().increment(Counter.CAPACITY_REFUSALS);
            default -> {}
        }
        return failure;
    }

    private String name(LaneId id) {
        return id.name(state.record().topology());
    }

    private static TercetException notReady(String why) {
        return new TercetException(ErrorCode.NOT_READY, why);
    }
}
