package dev.tercet.ingest;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.LaneWait;
import dev.tercet.cluster.Membership;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lanes that this node runs: takes them over, and lets them go when it is fenced. */
final class Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Owner.class);
    private static final long REVIEW_MILLIS = 100;
    private static final long RETRY_MILLIS = 200;
    private static final long DEPOSED_MILLIS = 2_000;
    private static final long CALM_LAG_MILLIS = 3_000;
    private static final long ROLL_MILLIS = 30_000;
    private static final long MAX_ROLL_BYTES = 256 << 20;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final Feeds feeds;
    private final ClusterHealth health;
    private final Assignment assignment;
    private final int life;
    private final Set<LaneId> attempted = new TreeSet<>();
    private final Map<String, LaneWait> waitsByLog = new TreeMap<>();
    private final Map<LaneId, Lane> running = new TreeMap<>();

    Owner(Platform platform, Membership membership, Feeds feeds, ClusterHealth health) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.feeds = feeds;
        this.health = health;
        assignment = new Assignment(scheduler, membership);
        life = membership.record().lives().get(membership.site());
    }

    void start() {
        membership
                .reporter()
                .lanes(() -> running.values().stream().map(Lane::report).toList());
        membership.reporter().laneWaits(() -> List.copyOf(waitsByLog.values()));
        platform.scope().spawn("lane owner", () -> {
            while (true) {
                health.refresh();
                review();
                scheduler.sleep(REVIEW_MILLIS);
            }
        });
    }

    Lane lane(LaneId id) {
        Lane lane = running.get(id);
        if (lane == null) {
            throw new TercetException(ErrorCode.NOT_READY, membership.self() + " does not run lane " + id);
        }
        return lane;
    }

    boolean runs(LaneId id) {
        return running.containsKey(id);
    }

    /** Fails unless this node's site was still in the cluster at some moment after the call began. */
    void confirmNotRetired() {
        Registry.Document document = scheduler.await(platform.registry().read(ClusterRecord.KEY));
        membership.learn(Json.read(document.bytes(), ClusterRecord.class));
        if (isRetired()) {
            throw new TercetException(ErrorCode.FENCED, "the site of " + membership.self() + " has been retired");
        }
    }

    private boolean isRetired() {
        ClusterRecord record = membership.record();
        return record.isRetired(membership.site()) || record.lives().get(membership.site()) != life;
    }

    private void review() {
        List<LaneId> wanted = assignment.wanted(health.lagMillis() < CALM_LAG_MILLIS);
        if (membership.isSettled() && health.hasSecondSite() && !isRetired()) {
            for (LaneId id : wanted) {
                if (attempted.add(id)) {
                    platform.scope().spawn("lane " + id, () -> attempt(id));
                }
            }
        }
    }

    private void attempt(LaneId id) {
        long pauseMillis = DEPOSED_MILLIS;
        try (Scope scope = platform.scope().child()) {
            own(id, scope);
        } catch (TercetException ended) {
            if (running.remove(id) != null) {
                LOG.info("Gave up lane {}: {}", id, ended.getMessage());
            } else {
                LOG.debug("Could not take lane {}: {}", id, ended.getMessage());
                pauseMillis = RETRY_MILLIS;
            }
            if (ended.code() == ErrorCode.FENCED) {
                // Chance parts two nodes that keep fencing each other.
                pauseMillis += scheduler.random().nextLong(DEPOSED_MILLIS);
            }
        }
        waitsByLog.remove(id.logKey());
        waitsByLog.remove(id.receiptsKey());
        scheduler.sleep(pauseMillis);
        attempted.remove(id);
    }

    private void own(LaneId id, Scope scope) {
        long startMillis = scheduler.monotonicMillis();
        CompletableFuture<Receipts> receipts =
                scope.async(() -> new Receipts(platform, takeOverReceipts(id, scope), reporter(id, id.receiptsKey())));
        long rollBytes = Math.min((membership.record().settings().backlogMb() << 20) / 8, MAX_ROLL_BYTES);
        ReplicatedLog log = ReplicatedLog.takeOver(
                platform,
                membership,
                scope,
                id.logKey(),
                new ReplicatedLog.Rolling(ROLL_MILLIS, rollBytes),
                reporter(id, id.logKey()));
        // If the site is retired after this, the survivors' takeover comes after ours, and fences it.
        CompletableFuture<Void> permitted = scope.async(this::awaitPermission);
        Lane lane = new Lane(platform, membership, health, id, scope, log, permitted);
        running.put(id, lane);
        platform.counters().increment(Counter.LANE_TAKEOVERS);
        feeds.offer(scope, FeedId.lane(id.site(), id.index()), lane.feed());
        LOG.info(
                "Took over lane {} in {} ms, with {} as partner",
                id,
                scheduler.monotonicMillis() - startMillis,
                log.partner());
        lane.run(receipts);
    }

    /** Passes the absent nodes that one of the lane's two logs is waiting for on to gossip. */
    private Consumer<List<String>> reporter(LaneId id, String key) {
        return nodes ->
                waitsByLog.compute(key, (_, _) -> nodes.isEmpty() ? null : new LaneWait(id.site(), id.index(), nodes));
    }

    /** Losing this log to a passing failure would cost the lane a second takeover. */
    private ReplicatedLog takeOverReceipts(LaneId id, Scope scope) {
        while (true) {
            try {
                return ReplicatedLog.takeOver(
                        platform,
                        membership,
                        scope,
                        id.receiptsKey(),
                        Receipts.ROLLING,
                        reporter(id, id.receiptsKey()));
            } catch (TercetException failed) {
                scheduler.sleep(RETRY_MILLIS);
            }
        }
    }

    private Void awaitPermission() {
        while (true) {
            try {
                confirmNotRetired();
                return null;
            } catch (TercetException failed) {
                if (failed.code() == ErrorCode.FENCED) {
                    throw failed;
                }
                scheduler.sleep(RETRY_MILLIS);
            }
        }
    }
}
