package dev.tercet.ingest;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.LaneWait;
import dev.tercet.cluster.Peers;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.log.Loss;
import dev.tercet.log.ReadableLog;
import dev.tercet.log.ReplicatedLog;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lanes that this node leads: takes over those that {@link Assignment} gives it, and drops those that are fenced. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    /** See {@link ReplicatedLog#takeOver}. */
    interface Logs {
        ReplicatedLog takeOver(
                Scope scope,
                String key,
                ReplicatedLog.Rolling rolling,
                ReplicatedLog.Observer observer,
                Function<ReplicatedLog.End, Optional<Loss>> checkEnd);
    }

    interface LaneFactory {
        Lane create(LaneId id, ReplicatedLog log, CompletableFuture<?> permitted);
    }

    private final Platform platform;
    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final long retryMillis;
    private final ClusterState state;
    private final Peers peers;
    private final Assignment assignment;
    private final Handovers handovers;
    private final Feeds feeds;
    private final LaneReaders readers;
    private final Logs logs;
    private final LaneFactory factory;
    private final int life;
    private final Set<LaneId> attempted = new TreeSet<>();
    private final Map<LaneId, Lane> led = new TreeMap<>();
    private final Map<String, LaneWait> waitsByLog = new TreeMap<>();
    private final Map<LaneId, LaneWait> lostEnds = new TreeMap<>();
    private final Map<LaneId, Long> standBackUntilMillis = new TreeMap<>();

    Leadership(
            Platform platform,
            ClusterState state,
            Peers peers,
            Assignment assignment,
            Handovers handovers,
            Feeds feeds,
            LaneReaders readers,
            Logs logs,
            LaneFactory factory) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.retryMillis = platform.tuning().deadlines().retryMillis;
        this.state = state;
        this.peers = peers;
        this.assignment = assignment;
        this.handovers = handovers;
        this.feeds = feeds;
        this.readers = readers;
        this.logs = logs;
        this.factory = factory;
        life = state.record().lives().get(state.site());
    }

    /** To be called several times a second, even while no takeover may start. */
    void review(boolean mayTakeOver, boolean mayRebalance) {
        lostEnds.keySet().removeIf(id -> id.leader(peers).isPresent());
        for (LaneId id : assignment.wanted(mayTakeOver, mayRebalance)) {
            if (!isRetired() && !standsBack(id) && attempted.add(id)) {
                platform.scope().spawn("lane " + id, () -> attempt(id));
            }
        }
    }

    /** Whether this node neither leads a lane nor tries to. */
    boolean isIdle() {
        return attempted.isEmpty();
    }

    boolean leads(LaneId id) {
        return led.containsKey(id);
    }

    Lane lane(LaneId id) {
        Lane lane = led.get(id);
        if (lane == null) {
            throw new TercetException(ErrorCode.NOT_READY, state.self() + " is not the leader of lane " + name(id));
        }
        return lane;
    }

    List<LaneReport> reports() {
        return led.values().stream().map(Lane::report).toList();
    }

    List<LaneWait> waits() {
        Stream<LaneWait> lostRecords = led.values().stream().flatMap(lane -> lane.loss().stream());
        return Stream.of(lostEnds.values().stream(), lostRecords, waitsByLog.values().stream())
                .flatMap(waits -> waits)
                .toList();
    }

    /** Returns once this node does not serve the lane. It leaves it alone for a while, or until {@link #resume}. */
    void standBack(LaneId id) {
        standBackUntilMillis.put(id, scheduler.monotonicMillis() + tuning.standBackMillis);
        while (leads(id)) {
            lane(id).stepDown();
            scheduler.sleep(retryMillis);
        }
    }

    void resume(LaneId id) {
        standBackUntilMillis.remove(id);
    }

    private boolean standsBack(LaneId id) {
        return scheduler.monotonicMillis() < standBackUntilMillis.getOrDefault(id, Long.MIN_VALUE);
    }

    /** Fails unless this node's site was still in the cluster at some moment after the call began. */
    void confirmNotRetired() {
        Registry.Document document = scheduler.await(platform.registry().read(ClusterRecord.KEY));
        state.learn(Json.read(document.bytes(), ClusterRecord.class));
        if (isRetired()) {
            throw new TercetException(ErrorCode.FENCED, "the site of " + state.self() + " has been retired");
        }
    }

    private boolean isRetired() {
        ClusterRecord record = state.record();
        return record.isRetired(state.site()) || record.lives().get(state.site()) != life;
    }

    private void attempt(LaneId id) {
        long startMillis = scheduler.monotonicMillis();
        long pauseMillis = tuning.deposedMillis;
        long rivalMillis = 0;
        try (Scope scope = platform.scope().child()) {
            lead(id, scope);
        } catch (TercetException ended) {
            if (led.remove(id) != null) {
                LOG.info("No longer the leader of lane {}: {}", name(id), ended.getMessage());
                // Without a rival, there is nobody for gossip to name.
                pauseMillis = ended.code() == ErrorCode.NOT_READY ? 0 : pauseMillis;
            } else {
                LOG.debug("Could not take over lane {}: {}", name(id), ended.getMessage());
                pauseMillis = lostEnds.containsKey(id) ? tuning.deposedMillis : retryMillis;
                rivalMillis = ended.code() == ErrorCode.FENCED ? scheduler.monotonicMillis() - startMillis : 0;
            }
            if (ended.code() == ErrorCode.FENCED) {
                // Random backoff, so that two would-be leaders stop fencing each other.
                pauseMillis += scheduler.random().nextLong(tuning.deposedMillis);
            }
        }
        waitsByLog.remove(id.logKey());
        waitsByLog.remove(id.receiptsKey());
        scheduler.sleep(pauseMillis);
        awaitRival(id, rivalMillis);
        attempted.remove(id);
    }

    /** The node that has fenced this one's takeover is likely to be as slow, and to fence it in turn would start both again. */
    private void awaitRival(LaneId id, long tookMillis) {
        Deadline deadline = Deadline.after(scheduler, Math.min(tookMillis, tuning.rivalMillis));
        while (deadline.remainingMillis() > 0 && id.leader(peers).isEmpty()) {
            scheduler.sleep(retryMillis);
        }
    }

    private void lead(LaneId id, Scope scope) {
        long startMillis = scheduler.monotonicMillis();
        long lastTerm = id.lastReport(peers).map(last -> last.report().term()).orElse(0L);
        CompletableFuture<ReplicatedLog> taken = new CompletableFuture<>();
        InterimFeed interim = new InterimFeed(platform, peers);
        feeds.offer(scope, FeedId.lane(id.site(), id.index()), interim);
        reportTakeover(id, List.of());
        CompletableFuture<ReplicatedLog> receiptsLog = scope.async(() -> takeReceipts(id, scope, lastTerm, taken));
        CompletableFuture<Receipts> receipts = scope.async(() -> new Receipts(
                platform,
                state.record(),
                scheduler.await(receiptsLog),
                receiptsWaitReporter(id),
                scheduler.await(taken).losses()));
        long rollBytes = Math.min((state.record().settings().backlogMb() << 20) / 8, tuning.maxLedgerBytes);
        long readThrough = peers.readFromLanesThrough();
        Deque<CompletableFuture<Boolean>> permissions = new ArrayDeque<>();
        // The log is claimed or fenced by then. If the site is retired after this check, the survivors' takeover
        // either defeats this one, or comes after it and fences it.
        Runnable askPermission = () -> permissions.add(scope.async(this::awaitPermission));
        Optional<ReplicatedLog.Predecessor> predecessor = handovers
                .prepare(id, receiptsLog)
                .map(leader -> term -> {
                    askPermission.run();
                    return leader.stop(term);
                });
        ReplicatedLog log = logs.takeOver(
                scope,
                id.logKey(),
                new ReplicatedLog.Rolling(tuning.ledgerMillis, rollBytes),
                observer(id, interim, lastTerm, predecessor),
                end -> {
                    Optional<Loss> loss = checkEnd(id, end, readThrough);
                    askPermission.run();
                    return loss;
                });
        if (standsBack(id)) {
            throw new TercetException(ErrorCode.NOT_READY, "an operator is accepting a loss");
        }
        taken.complete(log);
        Lane lane = factory.create(id, log, permissions.getLast());
        led.put(id, lane);
        feeds.offer(scope, FeedId.lane(id.site(), id.index()), lane.feed());
        interim.noteReplaced();
        waitsByLog.remove(id.logKey());
        state.changed().fire();
        platform.counters().increment(Counter.LANE_TAKEOVERS);
        LOG.info(
                "Took over lane {} in {} ms; its second copy goes to {}",
                name(id),
                scheduler.monotonicMillis() - startMillis,
                log.partner());
        lane.run(scope, receipts);
    }

    /**
     * To go on with a log that has lost its end would delete the ledger, and show later readers empty epochs where earlier
     * ones saw edges. Only a {@link LossAcceptance} allows it.
     */
    private Optional<Loss> checkEnd(LaneId id, ReplicatedLog.End end, long counted) {
        if (!readers.isShort(id, end, counted)) {
            lostEnds.remove(id);
            reportDoubt(id, end);
            return Optional.empty();
        }
        if (lostEnds.put(id, new LaneWait(id.site(), id.index(), end.nodes(), true)) == null) {
            LOG.error("{} have lost what followed epoch {} in lane {}", end.nodes(), end.mark(), name(id));
        }
        throw new TercetException(ErrorCode.NOT_READY, "every copy of the end of its log is lost");
    }

    /** An intact disk looks like one that was put back by less than the bookmark shows. To wait would stop T after every lost disk. */
    private void reportDoubt(LaneId id, ReplicatedLog.End end) {
        if (!end.spoilt().isEmpty()) {
            platform.counters().increment(Counter.DOUBTFUL_LANE_ENDS);
            LOG.warn(
                    "The end of lane {} is in doubt: the copies on {} are spoilt, and all of {} have restarted."
                            + " Unless one of those disks is surely up to date, send the batches with stamps after {} again",
                    name(id),
                    end.spoilt(),
                    end.nodes(),
                    state.record().settings().stampOf(end.mark()));
        }
    }

    /** The lane can do without lost receipts. But while it waits for a disk to be put back, they are not given up. */
    private Optional<Loss> checkEndOfReceipts(ReplicatedLog.End end, CompletableFuture<ReplicatedLog> lane) {
        if (!end.isCertain()) {
            scheduler.await(lane);
        }
        return Optional.empty();
    }

    /** Retries by itself, since a passing failure here would otherwise cost the lane a second failover. */
    private ReplicatedLog takeReceipts(LaneId id, Scope scope, long laneTerm, CompletableFuture<ReplicatedLog> lane) {
        // A site that only stands in does not fetch them, since the lane will go back.
        ReplicatedLog.Placement placement =
                id.site() == state.site() ? ReplicatedLog.Placement.AT_HOME : ReplicatedLog.Placement.WITH_SPARE;
        ReplicatedLog.Rolling rolling =
                new ReplicatedLog.Rolling(tuning.receiptLedgerMillis, tuning.receiptLedgerBytes, placement);
        Consumer<List<String>> waitingFor = receiptsWaitReporter(id);
        ReplicatedLog.Observer observer = new ReplicatedLog.Observer() {
            @Override
            public void waitsFor(List<String> nodes) {
                waitingFor.accept(nodes);
            }

            // Gossip has only the lane's. This leaves room for takeovers that got no further than the receipts.
            @Override
            public long lastTerm() {
                return 2 * laneTerm;
            }
        };
        while (true) {
            try {
                return logs.takeOver(scope, id.receiptsKey(), rolling, observer, end -> checkEndOfReceipts(end, lane));
            } catch (TercetException failed) {
                scheduler.sleep(retryMillis);
            }
        }
    }

    private ReplicatedLog.Observer observer(
            LaneId id, InterimFeed interim, long lastTerm, Optional<ReplicatedLog.Predecessor> predecessor) {
        return new ReplicatedLog.Observer() {
            @Override
            public long lastTerm() {
                return lastTerm;
            }

            @Override
            public Optional<ReplicatedLog.Predecessor> predecessor() {
                return predecessor;
            }

            @Override
            public void waitsFor(List<String> nodes) {
                reportTakeover(id, nodes);
            }

            @Override
            public void searches(Supplier<Optional<ReadableLog>> foundSoFar) {
                interim.serveFrom(foundSoFar);
            }
        };
    }

    /** Puts the takeover into gossip from its start, so that the lane's readers are here before its end. */
    private void reportTakeover(LaneId id, List<String> absentNodes) {
        waitsByLog.put(id.logKey(), new LaneWait(id.site(), id.index(), absentNodes, false));
        state.changed().fire();
    }

    /** Puts the absent nodes that the receipts are waiting for into gossip. */
    private Consumer<List<String>> receiptsWaitReporter(LaneId id) {
        return nodes -> waitsByLog.compute(
                id.receiptsKey(), (_, _) -> nodes.isEmpty() ? null : new LaneWait(id.site(), id.index(), nodes, false));
    }

    private boolean awaitPermission() {
        while (true) {
            try {
                confirmNotRetired();
                return true;
            } catch (TercetException failed) {
                if (failed.code() == ErrorCode.FENCED) {
                    throw failed;
                }
                scheduler.sleep(retryMillis);
            }
        }
    }

    private String name(LaneId id) {
        return id.name(state.record().topology());
    }
}
