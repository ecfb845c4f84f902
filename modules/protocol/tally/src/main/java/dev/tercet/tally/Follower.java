package dev.tercet.tally;

import dev.tercet.cluster.Membership;
import dev.tercet.cluster.MemoryBudget;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Merge;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a store forward, from the credits of every slice. When they no longer reach back to it, it is <i>stranded</i>,
 * and turns to its peer replica's log. If that too stays no help, it is <i>stuck</i>, but goes on trying both.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final long STEP_BYTES = 4 << 20;
    private static final long RETRY_MILLIS = 250;

    /** A recount is dear, so a slice that has just restarted, or a replica that is down, gets this long to help. */
    private static final long BOTH_STRANDED_MILLIS = 3_000;

    private static final long REPLICA_DOWN_MILLIS = 20_000;

    private enum Help {
        GIVEN,
        ONLY_A_FULL_COPY,
        NOT_YET,
        STRANDED_TOO,
        DOWN
    }

    private final Scheduler scheduler;
    private final Peers peers;
    private final Membership membership;
    private final MemoryBudget memory;
    private final Feeds feeds;
    private final Identity identity;
    private final Store store;
    private final Scope scope;
    private final Signal advanced;
    private boolean stranded;
    private boolean stuck;
    private long hopeMillis;

    Follower(
            Platform platform,
            Membership membership,
            Feeds feeds,
            Peers peers,
            Identity identity,
            Store store,
            Scope scope) {
        this.scheduler = platform.scheduler();
        this.peers = peers;
        this.membership = membership;
        this.memory = membership.memory();
        this.feeds = feeds;
        this.identity = identity;
        this.store = store;
        this.scope = scope;
        this.advanced = new Signal(scheduler);
    }

    Signal advanced() {
        return advanced;
    }

    boolean isStranded() {
        return stranded;
    }

    boolean isStuck() {
        return stuck;
    }

    /** Returns only with a replica that is ahead, but whose log does not reach back to this store. */
    String run() {
        String replica = peers.otherReplica().orElse(null);
        while (true) {
            followSlices();
            if (!stranded) {
                LOG.info("The slices no longer have the credits that {} needs next", identity.folder());
                stranded = true;
                hopeMillis = scheduler.monotonicMillis();
            }
            Help help = replica == null ? Help.STRANDED_TOO : askReplica(replica);
            long now = scheduler.monotonicMillis();
            switch (help) {
                case ONLY_A_FULL_COPY -> {
                    return replica;
                }
                case GIVEN, NOT_YET -> hopeMillis = now;
                case STRANDED_TOO -> stuck = now - hopeMillis >= BOTH_STRANDED_MILLIS;
                case DOWN -> stuck = now - hopeMillis >= REPLICA_DOWN_MILLIS;
            }
            if (help != Help.GIVEN) {
                scheduler.sleep(RETRY_MILLIS);
            }
        }
    }

    /** Returns when the next credits are trimmed. */
    private void followSlices() {
        Part part = identity.part();
        Generation generation = membership
                .record()
                .generation(part.generation())
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "its generation has ended"));
        try (Merge merge = feeds.merge(scope, store.applied())) {
            generation.allParts().forEach(slice -> merge.add(FeedId.credits(slice), 1L << part.site()));
            while (true) {
                Merge.Step step = merge.next(memory.stepBytes(store.applied(), STEP_BYTES), Scheduler.FOREVER);
                for (Merge.Epoch epoch : step.epochs()) {
                    memory.awaitRoom(store.applied());
                    FullDisk.outlast(scheduler, () -> store.apply(epoch.epoch(), epoch.payloads()));
                }
                reach(step.through());
            }
        } catch (TercetException e) {
            if (e.code() != ErrorCode.TRIMMED) {
                throw e;
            }
        }
    }

    private Help askReplica(String replica) {
        long before = store.applied();
        while (true) {
            ReplicaCopy.Tail tail;
            try {
                tail = peers.tail(replica, store.lastEntryEpoch());
            } catch (TercetException e) {
                if (e.code() == ErrorCode.TRIMMED) {
                    return Help.ONLY_A_FULL_COPY;
                }
                return peers.isDown(replica) ? Help.DOWN : Help.NOT_YET;
            }
            for (byte[] entry : tail.entries()) {
                memory.awaitRoom(store.applied());
                FullDisk.outlast(scheduler, () -> store.append(entry));
            }
            if (tail.through() > before) {
                reach(tail.through());
            }
            if (!tail.more()) {
                return store.applied() > before ? Help.GIVEN : tail.stranded() ? Help.STRANDED_TOO : Help.NOT_YET;
            }
        }
    }

    private void reach(long epoch) {
        store.advance(epoch);
        stranded = false;
        stuck = false;
        advanced.fire();
    }
}
