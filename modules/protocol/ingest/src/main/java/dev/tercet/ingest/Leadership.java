package dev.tercet.ingest;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.LaneWait;
import dev.tercet.cluster.Peers;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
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
                Consumer<List<String>> waitingFor,
                ToLongFunction<ReplicatedLog.End> checkEnd);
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
    private final Feeds feeds;
    private final Logs logs;
    private final LaneFactory factory;
    private final int life;
    private final Set<LaneId> attempted = new TreeSet<>();
    private final Map<LaneId, Lane> led = new TreeMap<>();
    private final Map<String, LaneWait> waitsByLog = new TreeMap<>();
    private final Map<LaneId, LaneWait> lostEnds = new TreeMap<>();

    Leadership(
            Platform platform,
            ClusterState state,
            Peers peers,
            Assignment assignment,
            Feeds feeds,
            Logs logs,
            LaneFactory factory) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.retryMillis = platform.tuning().deadlines().retryMillis;
        this.state = state;
        this.peers = peers;
        this.assignment = assignment;
        this.feeds = feeds;
        this.logs = logs;
        this.factory = factory;
        life = state.record().lives().get(state.site());
    }

    /** To be called several times a second, even while no takeover may start. */
    void review(boolean mayTakeOver, boolean mayRebalance) {
        lostEnds.keySet().removeIf(id -> id.leader(peers).isPresent());
        for (LaneId id : assignment.wanted(mayRebalance)) {
            if (mayTakeOver && !isRetired() && attempted.add(id)) {
                platform.scope().spawn("lane " + id, () -> attempt(id));
            }
        }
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
        return Stream.concat(lostEnds.values().stream(), waitsByLog.values().stream())
                .toList();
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
        long pauseMillis = tuning.deposedMillis;
        try (Scope scope = platform.scope().child()) {
            lead(id, scope);
        } catch (TercetException ended) {
            if (led.remove(id) != null) {
                LOG.info("No longer the leader of lane {}: {}", name(id), ended.getMessage());
            } else {
                LOG.debug("Could not take over lane {}: {}", name(id), ended.getMessage());
                pauseMillis = lostEnds.containsKey(id) ? tuning.deposedMillis : retryMillis;
            }
            if (ended.code() == ErrorCode.FENCED) {
                // Random backoff, so that two would-be leaders stop fencing each other.
                pauseMillis += scheduler.random().nextLong(tuning.deposedMillis);
            }
        }
        waitsByLog.remove(id.logKey());
        waitsByLog.remove(id.receiptsKey());
        scheduler.sleep(pauseMillis);
        attempted.remove(id);
    }

    private void lead(LaneId id, Scope scope) {
        long startMillis = scheduler.monotonicMillis();
        CompletableFuture<Receipts> receipts = scope.async(() -> loadReceipts(id, scope));
        long rollBytes = Math.min((state.record().settings().backlogMb() << 20) / 8, tuning.maxLedgerBytes);
        long readThrough = peers.readFromLanesThrough();
        ReplicatedLog log = logs.takeOver(
                scope,
                id.logKey(),
                new ReplicatedLog.Rolling(tuning.ledgerMillis, rollBytes),
                waitReporter(id, id.logKey()),
                end -> checkEnd(id, end, readThrough));
        // If the site is retired after this check, the survivors' takeover comes after ours, and fences it.
        Lane lane = factory.create(id, log, scope.async(this::awaitPermission));
        led.put(id, lane);
        feeds.offer(scope, FeedId.lane(id.site(), id.index()), lane.feed());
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
     * A log that ends before an epoch that was read from it has lost confirmed records at both bookies. To go on would
     * delete their ledger, and show later readers empty epochs where earlier ones saw edges. Only a retirement allows it.
     */
    private long checkEnd(LaneId id, ReplicatedLog.End end, long readThrough) {
        ClusterRecord record = state.record();
        boolean isShort = end.hasVanished() || (wasRead(id, readThrough) && Math.max(end.mark(), record.firstEpoch()) < readThrough);
        boolean mayComeBack = !end.nodes().isEmpty() && end.nodes().stream().noneMatch(record::isGone);
        if (isShort && lostEnds.put(id, new LaneWait(id.site(), id.index(), end.nodes(), true)) == null) {
            LOG.error(
                    "Lane {} was read through epoch {}, but {} have it only through {}",
                    name(id),
                    readThrough,
                    end.nodes(),
                    end.mark());
        }
        if (isShort && mayComeBack) {
            throw new TercetException(ErrorCode.NOT_READY, "both copies of the end of its log are lost");
        }
        lostEnds.remove(id);
        return isShort ? readThrough : ReplicatedLog.NO_MARK;
    }

    /** The lanes of a site that was added are read only from some epoch on. In doubt, they count as read. */
    private boolean wasRead(LaneId id, long epoch) {
        return state.rulesAt(epoch)
                .map(inForce -> id.site() < inForce.rules().sites())
                .orElse(true);
    }

    /** Retries by itself, since a passing failure here would otherwise cost the lane a second failover. */
    private Receipts loadReceipts(LaneId id, Scope scope) {
        ReplicatedLog.Rolling rolling =
                new ReplicatedLog.Rolling(tuning.receiptLedgerMillis, tuning.receiptLedgerBytes);
        Consumer<List<String>> waitingFor = waitReporter(id, id.receiptsKey());
        ReplicatedLog log = null;
        while (log == null) {
            try {
                log = logs.takeOver(scope, id.receiptsKey(), rolling, waitingFor, _ -> ReplicatedLog.NO_MARK);
            } catch (TercetException failed) {
                scheduler.sleep(retryMillis);
            }
        }
        return new Receipts(platform, log, waitingFor);
    }

    /** Puts the absent nodes that one of the lane's two logs is waiting for into gossip. */
    private Consumer<List<String>> waitReporter(LaneId id, String key) {
        return nodes -> waitsByLog.compute(
                key, (_, _) -> nodes.isEmpty() ? null : new LaneWait(id.site(), id.index(), nodes, false));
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
