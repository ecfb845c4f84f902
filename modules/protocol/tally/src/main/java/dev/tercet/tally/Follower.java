package dev.tercet.tally;

import dev.tercet.cluster.MemoryBudget;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Merge;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.TallyTuning;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a {@link Store} forward by applying the credits of every slice, epoch by epoch.
 *
 * <p>After a long outage the slices may have dropped the credits that it needs next. It then catches up from the other
 * replica's log. If that stays impossible too, it reports itself <i>stuck</i>, and keeps trying both. When all replicas
 * of a part are stuck, the cluster starts a recount.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    /** How an attempt to catch up from the other replica ended. */
    private enum CatchUp {
        ADVANCED,
        NEEDS_FULL_COPY,
        TRY_AGAIN,
        BOTH_LACK_CREDITS,
        REPLICA_DOWN
    }

    private final Scheduler scheduler;
    private final TallyTuning tuning;
    private final long retryMillis;
    private final Counters counters;
    private final FullDisk fullDisk;
    private final MemoryBudget memory;
    private final Feeds feeds;
    private final OtherTallies others;
    private final Store store;
    private final Scope scope;
    private final Signal advanced;
    private boolean lacksCredits;
    private boolean stuck;

    /** Since when nothing has suggested that the missing credits can still be had. */
    private long waitingSinceMillis;

    Follower(Platform platform, MemoryBudget memory, Feeds feeds, OtherTallies others, Store store, Scope scope) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().tally();
        this.retryMillis = platform.tuning().deadlines().retryMillis;
        this.counters = platform.counters();
        this.fullDisk = new FullDisk(platform);
        this.memory = memory;
        this.feeds = feeds;
        this.others = others;
        this.store = store;
        this.scope = scope;
        this.advanced = new Signal(scheduler);
    }

    Signal advanced() {
        return advanced;
    }

    boolean lacksCredits() {
        return lacksCredits;
    }

    boolean isStuck() {
        return stuck;
    }

    /** Returns only if a full copy is needed, with the node to copy from: its log does not reach back to this store. */
    String run() {
        Optional<String> replica = others.otherReplica();
        while (true) {
            followSlices();
            if (!lacksCredits) {
                LOG.info(
                        "The slices no longer have the credits that {} needs next",
                        store.identity().folder());
                counters.increment(Counter.TALLY_CATCH_UPS);
                lacksCredits = true;
                waitingSinceMillis = scheduler.monotonicMillis();
            }
            CatchUp result = replica.map(this::catchUpFrom).orElse(CatchUp.BOTH_LACK_CREDITS);
            long now = scheduler.monotonicMillis();
            switch (result) {
                case NEEDS_FULL_COPY -> {
                    return replica.orElseThrow();
                }
                case ADVANCED, TRY_AGAIN -> waitingSinceMillis = now;
                case BOTH_LACK_CREDITS -> stuck = now - waitingSinceMillis >= tuning.sliceGraceMillis;
                case REPLICA_DOWN -> stuck = now - waitingSinceMillis >= tuning.replicaGraceMillis;
            }
            if (result != CatchUp.ADVANCED) {
                scheduler.sleep(retryMillis);
            }
        }
    }

    /** Returns when some slice has already dropped the next credits. */
    private void followSlices() {
        List<Part> slices = others.allParts();
        if (slices.isEmpty()) {
            throw new TercetException(ErrorCode.NOT_READY, "its generation has ended");
        }
        long ownSite = 1L << store.identity().part().duty();
        try (Merge merge = feeds.merge(scope, store.applied())) {
            slices.forEach(slice -> merge.add(FeedId.credits(slice), ownSite));
            while (true) {
                Merge.Step step = merge.next(memory.stepBytes(store.applied(), tuning.stepBytes), Scheduler.FOREVER);
                for (Merge.Epoch epoch : step.epochs()) {
                    memory.awaitRoom(store.applied());
                    fullDisk.retry(() -> store.apply(epoch.epoch(), epoch.payloads()));
                }
                reach(step.through());
            }
        } catch (TercetException e) {
            if (e.code() != ErrorCode.TRIMMED) {
                throw e;
            }
        }
    }

    private CatchUp catchUpFrom(String replica) {
        long before = store.applied();
        while (true) {
            ReplicaCopy.Tail tail;
            try {
                tail = others.tail(replica, store.lastEntryEpoch());
            } catch (TercetException e) {
                if (e.code() == ErrorCode.TRIMMED) {
                    return CatchUp.NEEDS_FULL_COPY;
                }
                return others.isDown(replica) ? CatchUp.REPLICA_DOWN : CatchUp.TRY_AGAIN;
            }
            for (byte[] entry : tail.entries()) {
                memory.awaitRoom(store.applied());
                fullDisk.retry(() -> store.append(entry));
            }
            if (tail.through() > before) {
                reach(tail.through());
            }
            if (tail.more()) {
                continue;
            }
            if (store.applied() > before) {
                return CatchUp.ADVANCED;
            }
            return tail.lacksCredits() ? CatchUp.BOTH_LACK_CREDITS : CatchUp.TRY_AGAIN;
        }
    }

    private void reach(long epoch) {
        store.advance(epoch);
        lacksCredits = false;
        stuck = false;
        advanced.fire();
    }
}
