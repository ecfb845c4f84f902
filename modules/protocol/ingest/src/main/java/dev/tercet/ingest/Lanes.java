package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.api.Operations;
import dev.tercet.api.SavedBatches;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.feed.Feeds;
import dev.tercet.log.Loss;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.Deadlines;
import dev.tercet.platform.tuning.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's part in ingest: it leads some lanes, and passes each batch and look-up to the leader of its lane. */
public final class Lanes implements Ingest {
    private static final Rpc<LaneId, long[]> TRAFFIC = new Rpc<>("lane-mix", LaneId.class, long[].class);

    private static final Rpc<LaneId, Long> TRIMMED = new Rpc<>("lane-trimmed", LaneId.class, Long.class);

    private static final Rpc<After, Boolean> BATCH_AFTER = new Rpc<>("lane-batch-after", After.class, Boolean.class);

    record After(LaneId lane, long epoch) {}

    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final Network network;
    private final CrossSiteCalls crossSite;
    private final Feeds feeds;
    private final ClusterHealth health;
    private final LaneReaders readers;
    private final LossAcceptance losses;
    private final Handovers handovers;
    private final Leadership leadership;
    private final BatchRouter router;
    private final BatchLookup lookup;
    private final BatchListing listing;
    private final OffsetLookup offsets;
    private final CostLimit costLimit;
    private final CostGate costs;
    private Function<List<Long>, Map<Long, Long>> contacts = _ -> Map.of();
    private ErasureLister erasureLister = (_, _, _) -> {};

    /** Returns once the erasures are listed. */
    public interface ErasureLister {
        void list(List<Erasure> erasures, long epoch, String lane);
    }

    public Lanes(Platform platform, Membership membership, Feeds feeds) {
        this.platform = platform;
        this.state = membership.state();
        this.peers = membership.peers();
        this.network = membership.network();
        this.crossSite = membership.crossSite();
        this.feeds = feeds;
        health = new ClusterHealth(platform, state, peers, membership.links(), membership.diagnosis());
        readers = new LaneReaders(platform, state, peers, crossSite);
        Leadership.Logs logs = (scope, key, rolling, observer, checkEnd) ->
                ReplicatedLog.takeOver(platform, membership, scope, key, rolling, observer, checkEnd);
        losses = new LossAcceptance(platform, state, peers, membership.clock(), readers, logs);
        handovers = new Handovers(platform, membership);
        leadership = new Leadership(
                platform,
                state,
                peers,
                new Assignment(platform, state, peers, membership.links()),
                handovers,
                feeds,
                readers,
                logs,
                (id, log, permitted) -> new Lane(
                        platform,
                        state,
                        peers,
                        network,
                        membership.clock(),
                        health,
                        id,
                        log,
                        permitted,
                        new SavedErasures(
                                platform, (erasures, epoch) -> erasureLister.list(erasures, epoch, id.logKey()))));
        router = new BatchRouter(platform, state, peers, network, membership.clock(), health, leadership);
        InheritedBatches inherited = new InheritedBatches(platform, state.record());
        lookup = new BatchLookup(platform, state, peers, crossSite, leadership, inherited);
        offsets = new OffsetLookup(platform, state, peers, crossSite);
        listing = new BatchListing(platform, membership, inherited);
        costLimit = new CostLimit(
                platform,
                state.record().layout().parts(),
                subscribers -> contacts.apply(subscribers),
                router::isResend);
        costs = new CostGate(platform, state, peers, crossSite, health, costLimit);
        membership.reporter().lanes(leadership::reports);
        membership.reporter().laneWaits(leadership::waits);
    }

    /** Says how many contacts subscribers have, for judging what a batch costs. */
    public void weighWith(Function<List<Long>, Map<Long, Long>> source) {
        contacts = source;
    }

    /** Says which edges the graph has among ascending numbers. It is asked only before a batch is called too costly. */
    public void findEdgesWith(Function<long[], Edges> source) {
        costLimit.findEdgesWith(source);
    }

    /** Says how many bytes the disks can spare for each lane. It is asked only about a lane that is at its limit. */
    public void findRoomWith(LongSupplier bytesPerLane) {
        health.findRoomWith(bytesPerLane);
    }

    /** It is given every saved erasure with its epoch, at least once, until it returns. Set it before {@link #start}. */
    public void listErasuresWith(ErasureLister lister) {
        erasureLister = lister;
    }

    public void start() {
        feeds.resolveWith(new LocalCopies(platform));
        router.serve();
        handovers.serve(leadership::lane);
        costs.serve(network);
        lookup.serve(network);
        offsets.serve(network, leadership);
        listing.serve(leadership);
        Uplink.serve(network);
        readers.serve(network, feeds, leadership);
        network.serve(TRIMMED, id -> leadership.lane(id).trimmedThrough());
        network.serve(BATCH_AFTER, after -> leadership.lane(after.lane).hasBatchAfter(after.epoch));
        network.serve(TRAFFIC, id -> leadership.lane(id).traffic().perHour());
        platform.scope().spawn("lane leadership", this::keepReviewing);
    }

    private void keepReviewing() {
        Deadlines deadlines = platform.tuning().deadlines();
        while (true) {
            health.refresh();
            costs.refresh();
            leadership.review(peers.isSettled() && health.hasSecondSite(), health.lagMillis() < deadlines.lateMillis);
            long turnovers = peers.turnovers();
            long polls = reviewMillis() / deadlines.pollMillis;
            while (!state.changed().await(() -> peers.turnovers() != turnovers, deadlines.pollMillis) && --polls > 0) {
                // Tickets time their batches by T, so they look at it more often.
                costs.refresh();
            }
        }
    }

    /** A review looks at every node and part. Only a lane's leader needs it at every poll, and news of lanes starts one. */
    private long reviewMillis() {
        Tuning tuning = platform.tuning();
        long pollMillis = tuning.deadlines().pollMillis;
        long nodes = state.record().topology().nodeNames().size();
        return leadership.isIdle()
                ? Math.clamp(
                        nodes * tuning.ingest().reviewMillisPerNode,
                        pollMillis,
                        tuning.cluster().longestBroadcastMillis)
                : pollMillis;
    }

    @Override
    public Receipt save(Batch batch) {
        return save(batch, () -> 0);
    }

    @Override
    public Receipt save(Batch batch, LongSupplier spentMillis) {
        return router.save(batch, costs, spentMillis);
    }

    @Override
    public void checkRoom(@Nullable String producer, long sequence) {
        checkRoom(producer, sequence, 0);
    }

    @Override
    public void checkRoom(@Nullable String producer, long sequence, long likelyRecords) {
        router.checkRoom(producer, sequence, likelyRecords);
    }

    @Override
    public Fate lookUp(String site, String producer, long sequence, long spentMillis) {
        return lookup.lookUp(site, producer, sequence, spentMillis);
    }

    @Override
    public Finding find(String site, String producer, long sequence) {
        return lookup.find(site, producer, sequence);
    }

    @Override
    public OptionalLong unlistedThrough() {
        return lookup.unlistedThrough();
    }

    @Override
    public Offsets offsetsIn(String topic, String asker) {
        return offsets.lookUp(topic, asker);
    }

    @Override
    public boolean isResend(Batch batch, long spentMillis) {
        long leftMillis = platform.tuning().ingest().replyMillis - spentMillis;
        return router.isResend(batch, Deadline.after(platform.scheduler(), leftMillis));
    }

    @Override
    public SavedBatches savedThrough(long stamp, int page) {
        return listing.page(stamp, page);
    }

    @Override
    public boolean mayHaveSavedAfter(long stamp) {
        long timeoutMillis = platform.tuning().ingest().replyMillis;
        long epoch = state.record().settings().epochAt(stamp);
        List<CompletableFuture<Boolean>> replies = LaneId.all(state.record()).stream()
                .map(id -> id.leader(peers)
                        .map(node -> crossSite.call(node, BATCH_AFTER, new After(id, epoch), timeoutMillis))
                        .orElseGet(() -> CompletableFuture.failedFuture(new TercetException(
                                ErrorCode.NOT_READY, id.name(state.record().topology()) + " has no leader"))))
                .toList();
        String trouble = null;
        for (CompletableFuture<Boolean> reply : replies) {
            try {
                if (platform.scheduler().await(reply)) {
                    return true;
                }
            } catch (TercetException silent) {
                trouble = silent.getMessage();
            }
        }
        if (trouble != null) {
            throw new TercetException(ErrorCode.NOT_READY, "a lane cannot tell yet: " + trouble);
        }
        return false;
    }

    /** Saves the erasures as a batch that has no records. */
    public Receipt erase(String producer, long sequence, List<Erasure> erasures) {
        return router.erase(producer, sequence, erasures);
    }

    /** The key of the lane that takes this batch at this site. */
    public String laneOf(String producer, long sequence) {
        int index = BatchId.laneOf(producer, sequence, state.record().settings().lanesPerSite());
        return new LaneId(state.site(), index).logKey();
    }

    /** What operators have given up, by the lanes' keys. */
    public Map<String, List<Loss>> acceptedLosses() {
        Map<String, CompletableFuture<List<Loss>>> reads = new TreeMap<>();
        LaneId.all(state.record())
                .forEach(id -> reads.put(id.logKey(), ReplicatedLog.lossesOf(platform.registry(), id.logKey())));
        Map<String, List<Loss>> accepted = new TreeMap<>();
        reads.forEach((lane, read) -> accepted.put(lane, platform.scheduler().await(read)));
        return accepted;
    }

    /** See {@link Operations#acceptLoss}. */
    public Operations.LostStamps acceptLoss(String site, int lane) {
        ClusterRecord record = state.record();
        Loss loss = losses.accept(new LaneId(record.topology().site(site), lane));
        return new Operations.LostStamps(
                record.settings().stampOf(loss.after()), record.settings().stampOf(loss.through()));
    }

    /** The epoch through which all lanes have let their records go, or 0 if some lane does not say. */
    public long trimmedThrough() {
        long timeoutMillis = platform.tuning().ingest().replyMillis;
        List<CompletableFuture<Long>> replies = LaneId.all(state.record()).stream()
                .map(id -> id.leader(peers)
                        .map(node ->
                                crossSite.call(node, TRIMMED, id, timeoutMillis).exceptionally(_ -> 0L))
                        .orElseGet(() -> CompletableFuture.completedFuture(0L)))
                .toList();
        return replies.stream()
                .mapToLong(reply -> platform.scheduler().await(reply))
                .min()
                .orElse(0);
    }

    /** What is too full for more batches to be taken, in words. */
    public List<String> shortages() {
        return health.shortages();
    }

    /** Edges an hour, by ingesting site and class. A lane that does not reply counts as having no traffic. */
    public long[][] measuredTraffic() {
        ClusterRecord record = state.record();
        long timeoutMillis = platform.tuning().ingest().replyMillis;
        Map<LaneId, CompletableFuture<long[]>> replies = new TreeMap<>();
        for (LaneId id : LaneId.all(record)) {
            id.leader(peers).ifPresent(node -> replies.put(id, crossSite.call(node, TRAFFIC, id, timeoutMillis)));
        }
        long[][] traffic =
                new long[record.sites()][Regions.classes(record.topology().regions())];
        replies.forEach((id, reply) -> {
            long[] site = traffic[id.site()];
            long[] lane = platform.scheduler().await(reply.exceptionally(_ -> new long[site.length]));
            Arrays.setAll(site, edgeClass -> site[edgeClass] + lane[edgeClass]);
        });
        return traffic;
    }
}
