package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Courier;
import dev.tercet.cluster.LaneWait;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Feeds;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The way in at any node: encodes a batch and hands it to the node that runs its lane. */
public final class Lanes implements Ingest {
    private static final long ASK_MILLIS = 5_000;
    private static final long POLL_MILLIS = 100;
    private static final long GLANCE_MILLIS = 1_000;

    /** @param remainingMillis what is left of the batch's time */
    record Delivery(LaneId lane, byte[] batch, long remainingMillis) {}

    record Question(LaneId lane, BatchId batch) {}

    /** @param stamp null if the batch is not saved */
    record Fate(Long stamp) {}

    private static final Rpc<Delivery, Fate> SAVE = new Rpc<>("lane-save", Delivery.class, Fate.class);
    private static final Rpc<Question, Fate> STAMP_OF = new Rpc<>("lane-stamp-of", Question.class, Fate.class);
    private static final Rpc<Question, Boolean> REFUSES = new Rpc<>("lane-refuses", Question.class, Boolean.class);
    private static final Rpc<LaneId, long[]> MIX = new Rpc<>("lane-mix", LaneId.class, long[].class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final Courier courier;
    private final IngestTuning tuning;
    private final Feeds feeds;
    private final EdgeCodec codec;
    private final ClusterHealth health;
    private final Owner owner;
    private int nextLane;

    public Lanes(Platform platform, Membership membership, Courier courier, Feeds feeds) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.courier = courier;
        this.tuning = platform.tuning().ingest();
        this.feeds = feeds;
        codec = new EdgeCodec(membership.homes());
        health = new ClusterHealth(platform, membership);
        owner = new Owner(platform, membership, feeds, health);
    }

    public void start() {
        feeds.resolveWith(new LocalCopies(platform));
        membership.network().serve(SAVE, this::receive);
        membership.network().serve(REFUSES, this::refuses);
        membership.network().serve(STAMP_OF, this::answer);
        membership.network().serve(MIX, id -> owner.lane(id).mix().perHour());
        owner.start();
    }

    /**
     * Retries through a failover until the batch's deadline. After an attempt that may have been saved, only a batch
     * with a producer is retried, since another could be saved twice and told the later stamp; and no later failure is
     * reported as a refusal.
     */
    @Override
    public Receipt save(Batch batch) {
        Deadline deadline = Deadline.after(scheduler, tuning.replyMillis);
        StoredBatch stored = encode(batch, deadline.minus(tuning.confirmMillis));
        TercetException doubt = null;
        while (true) {
            LaneId lane = laneFor(batch.producer());
            try {
                return new Receipt(deliver(lane, stored, deadline), stored.records());
            } catch (TercetException failure) {
                if (failure.code() == ErrorCode.FALLING_BEHIND) {
                    health.controller.noteRefusal();
                }
                boolean unknown = failure.code().mayHaveLanded();
                if (unknown) {
                    doubt = new TercetException(ErrorCode.IN_DOUBT, failure.getMessage());
                }
                boolean again = unknown ? stored.id() != null : failure.code() == ErrorCode.NOT_READY;
                if (!again || deadline.remainingMillis() < tuning.lastAttemptMillis) {
                    throw doubt != null ? doubt : counted(failure);
                }
                Optional<LaneWait> wait = membership.laneWait(lane.site(), lane.index());
                if (wait.isPresent()) {
                    throw doubt != null ? doubt : counted(stuck(lane, wait.get()));
                }
            }
            platform.counters().increment(Counter.BATCH_RETRIES);
            scheduler.sleep(POLL_MILLIS);
        }
    }

    private StoredBatch encode(Batch batch, Deadline deadline) {
        long seed = membership.record().seed();
        CompletableFuture<StoredBatch> encoded =
                platform.scope().async(() -> scheduler.offload(() -> StoredBatch.encode(batch, codec, seed)));
        try {
            return scheduler.await(encoded, deadline.remainingMillis());
        } catch (TercetException tooSlow) {
            throw counted(
                    new TercetException(ErrorCode.NOT_READY, membership.self() + " is too busy to encode the batch"));
        }
    }

    private TercetException counted(TercetException refusal) {
        switch (refusal.code()) {
            case FALLING_BEHIND -> platform.counters().increment(Counter.BACKLOG_REFUSALS);
            case NOT_READY -> platform.counters().increment(Counter.NOT_READY_REFUSALS);
            case BUFFERS_FULL, MEMORY_FULL, DISK_FULL, NO_SECOND_SITE ->
                platform.counters().increment(Counter.CAPACITY_REFUSALS);
            default -> {}
        }
        return refusal;
    }

    private TercetException stuck(LaneId lane, LaneWait wait) {
        return new TercetException(
                ErrorCode.NOT_READY,
                "lane " + name(lane) + " waits for " + String.join(" and ", wait.nodes())
                        + ", which may hold its last batches; status says what to do");
    }

    private String name(LaneId lane) {
        return lane.name(membership.record().topology());
    }

    /** Asks only for a while after a refusal. It is the lane that is asked, since a resend must still get its stamp. */
    @Override
    public void checkRoom(String producer, long sequence) {
        if (!health.controller.isRefusing()) {
            return;
        }
        if (wouldRefuse(new Question(laneFor(producer), producer == null ? null : BatchId.of(producer, sequence)))) {
            throw counted(health.controller.refusal());
        }
    }

    private boolean wouldRefuse(Question question) {
        try {
            String node = localOwner(question.lane).orElse(membership.self());
            return node.equals(membership.self())
                    ? refuses(question)
                    : scheduler.await(membership.network().call(node, REFUSES, question, GLANCE_MILLIS));
        } catch (TercetException betweenOwners) {
            return false;
        }
    }

    private boolean refuses(Question question) {
        return owner.lane(question.lane).refuses(question.batch);
    }

    @Override
    public long stampOf(String site, String producer, long sequence) {
        ClusterRecord record = membership.record();
        LaneId id = new LaneId(
                record.topology().site(site),
                BatchId.laneOf(producer, record.settings().lanesPerSite()));
        Long stamp = ask(new Question(id, BatchId.of(producer, sequence))).stamp;
        if (stamp == null) {
            throw new TercetException(
                    ErrorCode.NOT_FOUND, site + " has not saved batch " + sequence + " of " + producer);
        }
        return stamp;
    }

    /** What is too full for more batches to be taken, in words. */
    public List<String> shortages() {
        return health.shortages();
    }

    /** Edges an hour, by ingesting site and class. A lane that does not reply counts as silent. */
    public long[][] measuredTraffic() {
        ClusterRecord record = membership.record();
        Map<LaneId, CompletableFuture<long[]>> replies = new TreeMap<>();
        for (LaneId id : LaneId.all(record)) {
            Assignment.owner(membership, id)
                    .ifPresent(node -> replies.put(id, courier.call(node, MIX, id, ASK_MILLIS)));
        }
        long[][] traffic = new long[record.sites()][Regions.classes(record.sites())];
        replies.forEach((id, reply) -> {
            long[] site = traffic[id.site()];
            long[] lane = scheduler.await(reply.exceptionally(_ -> new long[site.length]));
            Arrays.setAll(site, edgeClass -> site[edgeClass] + lane[edgeClass]);
        });
        return traffic;
    }

    private LaneId laneFor(String producer) {
        List<LaneId> lanes = LaneId.at(membership.record(), membership.site());
        if (producer != null) {
            return lanes.get(BatchId.laneOf(producer, lanes.size()));
        }
        // Any lane will do, so those that have no leader or have stopped sealing are passed over.
        List<LaneId> led =
                lanes.stream().filter(id -> localOwner(id).isPresent()).toList();
        long newest = led.stream().mapToLong(this::sealed).max().orElse(0);
        long slack = membership.record().epochs(tuning.confirmMillis);
        List<LaneId> open =
                led.stream().filter(id -> sealed(id) >= newest - slack).toList();
        return open.isEmpty() ? lanes.getFirst() : open.get(Math.floorMod(nextLane++, open.size()));
    }

    private long sealed(LaneId id) {
        return membership
                .lane(id.site(), id.index())
                .map(lane -> lane.report().sealed())
                .orElse(0L);
    }

    private Optional<String> localOwner(LaneId id) {
        return owner.runs(id)
                ? Optional.of(membership.self())
                : Assignment.owner(membership, id)
                        .filter(membership.record().topology().nodeNames(membership.site())::contains);
    }

    private long deliver(LaneId id, StoredBatch batch, Deadline deadline) {
        String node = localOwner(id).orElse(null);
        if (node == null) {
            if (membership.isSettled()) {
                health.checkRoom();
            }
            String from = membership
                    .lane(id.site(), id.index())
                    .map(last -> " is failing over from " + last.node())
                    .orElse(" has no leader yet");
            throw new TercetException(ErrorCode.NOT_READY, "lane " + name(id) + from);
        }
        if (node.equals(membership.self())) {
            return owner.lane(id).save(batch, deadline);
        }
        long timeoutMillis = deadline.remainingMillis() + tuning.hopMillis;
        CompletableFuture<Fate> reply = membership
                .network()
                .call(node, SAVE, new Delivery(id, batch.bytes(), deadline.remainingMillis()), timeoutMillis);
        CompletableFuture<Boolean> ended = reply.handle((_, _) -> true);
        while (!reply.isDone() && membership.isAlive(node)) {
            awaitBriefly(ended);
        }
        if (!reply.isDone()) {
            throw new TercetException(
                    ErrorCode.NO_REPLY, node + ", the leader of lane " + name(id) + ", has fallen silent");
        }
        return scheduler.await(reply).stamp;
    }

    private Fate receive(Delivery delivery) {
        Deadline deadline = Deadline.after(scheduler, delivery.remainingMillis);
        return new Fate(owner.lane(delivery.lane).save(StoredBatch.decode(delivery.batch), deadline));
    }

    private void awaitBriefly(CompletableFuture<?> future) {
        try {
            scheduler.await(future, POLL_MILLIS);
        } catch (TercetException notYet) {
            // The caller looks at the owner's health, and waits again.
        }
    }

    private Fate ask(Question question) {
        int site = question.lane.site();
        Deadline deadline = Deadline.after(scheduler, ASK_MILLIS);
        String trouble = "no node runs its lane";
        do {
            Optional<String> node = Assignment.owner(membership, question.lane).filter(_ -> canTell(site));
            try {
                if (node.isPresent()) {
                    return scheduler.await(courier.call(node.get(), STAMP_OF, question, deadline.remainingMillis()));
                }
            } catch (TercetException failure) {
                trouble = failure.getMessage();
            }
            scheduler.sleep(POLL_MILLIS);
        } while (deadline.remainingMillis() > 0 && canTell(site));
        trouble = membership
                .laneWait(site, question.lane.index())
                .map(wait -> stuck(question.lane, wait).getMessage())
                .orElse(trouble);
        throw new TercetException(
                ErrorCode.SITE_UNREACHABLE,
                "site " + membership.record().topology().siteName(site) + " cannot tell: " + trouble);
    }

    /** Whoever stands in for a site that is away does not speak for it. */
    private boolean canTell(int site) {
        return membership.isReachable(site) || membership.record().isRetired(site);
    }

    /** Once a site is retired a no must be final, so it may come only from the survivor that has fenced the lane. */
    private Fate answer(Question question) {
        Long stamp = owner.lane(question.lane).stampOf(question.batch, Deadline.after(scheduler, tuning.replyMillis));
        if (stamp == null && question.lane.site() == membership.site()) {
            owner.confirmNotRetired();
        }
        return new Fate(stamp);
    }
}
