package dev.tercet.store;

import dev.tercet.cluster.CopyThrottle;
import dev.tercet.graph.PageReader;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Scheduler;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a storing replica each file and saved layer that its <i>twin</i>, the hot replica at its site, has written. That lets its log be
 * trimmed, rids it of erased numbers, and leaves it little more to replay than the twin would have after a restart.
 */
final class Mirror {
    private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);

    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private final RewriteRule rule;
    private final long patienceMillis;
    /** The shards that are due for something which could not be taken, and since when. */
    private final Map<Integer, Long> lackingSinceMillis = new TreeMap<>();

    private boolean isCurrent;

    Mirror(Replica replica, Stores node, RewriteRule rule, long rewriteMillis) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.rule = rule;
        this.patienceMillis = Math.min(node.tuning.mirrorPatienceMillis, rewriteMillis / 2);
    }

    /** Whether it has been through all shards with a log that was as long as the twin's. */
    boolean isCurrent() {
        return isCurrent;
    }

    /** Whether the replica had better wake, and write its files itself. */
    boolean hasFailed() {
        return lackingSinceMillis.values().stream()
                .anyMatch(since -> scheduler.monotonicMillis() - since > patienceMillis);
    }

    void run() {
        while (true) {
            scheduler.sleep(node.tuning.mirrorMillis);
            if (mayTake()) {
                takeAll();
            } else {
                isCurrent = false;
                lackingSinceMillis.clear();
            }
        }
    }

    private boolean mayTake() {
        return replica.isStoring()
                && replica.isSummed()
                && replica.isCompleteOnDisk()
                && replica.shards.all().isEmpty();
    }

    private void takeAll() {
        Optional<Inventory> twin = replica.others.twin();
        long askedMillis = scheduler.monotonicMillis();
        long lateEpochs = node.membership.state().record().epochs(node.tuning.quietMillis);
        boolean isNear = twin.filter(other -> other.logged() <= replica.log.through() + lateEpochs)
                .isPresent();
        for (int shard : replica.shape.shards()) {
            if (mustGiveWay() && !isPastSchedule(shard)) {
                lackingSinceMillis.remove(shard);
                isNear = false;
                continue;
            }
            if (scheduler.monotonicMillis() - askedMillis > node.tuning.retryMillis) {
                twin = replica.others.twin();
                askedMillis = scheduler.monotonicMillis();
            }
            if (twin.isPresent() && take(shard, twin.get()) && !isPastSchedule(shard)) {
                lackingSinceMillis.remove(shard);
            } else {
                lackingSinceMillis.putIfAbsent(shard, scheduler.monotonicMillis());
            }
        }
        isCurrent = isNear;
    }

    /**
     * A hot replica that is behind must rewrite as much as the leaders do, and they may be using all of their disks' time.
     * It gains because their nodes also take files, and this one then does not.
     */
    private boolean mustGiveWay() {
        CopyThrottle throttle = node.membership.copyThrottle();
        return node.replicas().stream()
                .anyMatch(other -> !other.isStoring()
                        && other.rewriter.isAtWork()
                        && throttle.isLeftBehind(other.log.through(), node.tuning.quietMillis)
                        && !node.membership
                                .state()
                                .record()
                                .isFilling(
                                        other.shape.part(),
                                        node.membership.state().self()));
    }

    private boolean isPastSchedule(int shard) {
        return rule.lastScheduled(shard, replica.log.through()) > replica.files.current(shard).epoch;
    }

    /** Returns false if the twin has something newer that could not be taken. */
    private boolean take(int shard, Inventory twin) {
        StoredFile old = replica.files.current(shard);
        try {
            return twin.file(shard)
                            .filter(file -> file.epoch() > old.epoch && file.epoch() <= replica.log.through())
                            .map(file -> file.isIntact()
                                    && node.takes.get(() -> mayTake() && takeFile(old, file, twin.node())))
                            .orElse(true)
                    && twin.layer(shard)
                            .filter(layer ->
                                    layer.epoch() > savedThrough(shard) && layer.epoch() <= replica.log.through())
                            .map(layer -> node.takes.get(() -> mayTake() && takeLayer(layer, twin.node())))
                            .orElse(true);
        } catch (TercetException e) {
            LOG.warn("{}: could not take shard {} from {}: {}", replica.folder, shard, twin.node(), e.getMessage());
            return false;
        }
    }

    /** A waking would replay the shard from here. */
    private long savedThrough(int shard) {
        return replica.layers.saved(shard).map(LayerFolder.Saved::epoch).orElse(replica.files.current(shard).epoch);
    }

    private boolean takeLayer(Inventory.Layer layer, String twin) {
        StoredFile below = replica.files.current(layer.shard());
        if (below.epoch != layer.fileEpoch()) {
            // This replica wrote a newer file while it was hot. No layer fits it until the two share a file again.
            return replica.others
                    .ask(twin, Calls.REWRITE, new Calls.File(replica.shape.part(), below.shard, below.epoch))
                    .orElse(false);
        }
        replica.rewriter.requireRoom((long) layer.pages() * PageReader.PAGE_BYTES);
        Calls.File name = new Calls.File(replica.shape.part(), layer.shard(), layer.epoch());
        replica.layers.take(below, sink -> {
            for (int first = 0; first < layer.pages(); first += node.tuning.copyPages) {
                ByteArrayOutputStream pages = new ByteArrayOutputStream();
                node.fetch(
                        twin,
                        Calls.LAYER,
                        new Calls.Range(name, first, Math.min(node.tuning.copyPages, layer.pages() - first)),
                        pages::writeBytes);
                sink.accept(pages.toByteArray());
            }
        });
        node.platform.counters().increment(Counter.LAYER_TAKES);
        return true;
    }

    private boolean takeFile(StoredFile old, Inventory.File newer, String twin) {
        ShardFolder files = replica.files;
        long bytes = (long) newer.pages() * PageReader.PAGE_BYTES;
        boolean isTaken;
        node.draftBytes += bytes;
        try {
            replica.rewriter.requireRoom(bytes);
            isTaken = new FileCopy(replica, node, newer, List.of(twin)).run(ShardFolder.TAKE, _ -> {})
                    && place(old, newer.epoch());
        } catch (TercetException e) {
            files.deleteDrafts(old.shard, ShardFolder.TAKE, List.of());
            throw e;
        } finally {
            node.draftBytes -= bytes;
        }
        if (isTaken) {
            node.platform.counters().increment(Counter.SHARD_TAKES);
            files.deleteLeftover(old.name());
            files.closeUnused();
        } else {
            files.deleteDrafts(old.shard, ShardFolder.TAKE, List.of());
        }
        return isTaken;
    }

    /** A waking loads its files under the same lock, so it never loads one that is being replaced. */
    private boolean place(StoredFile old, long epoch) {
        // Otherwise a power cut could leave a file that the log does not reach.
        replica.log.syncThrough(epoch);
        return replica.shards.locked(() -> mayTake()
                && replica.files
                        .place(
                                old,
                                epoch,
                                ShardFolder.TAKE,
                                draft -> leadsToTheSums(RunningSums.ofFiles(List.of(draft))))
                        .isPresent());
    }

    /** Whether this replica's own log leads from the twin's content to what it has summed from its own old file. */
    private boolean leadsToTheSums(RunningSums taken) {
        RunningSums own = replica.sums;
        if (own == null) {
            return false;
        }
        RunningSums[] reached = {taken};
        try {
            replica.log.forEach(
                    taken.through(),
                    own.through(),
                    items -> scheduler.offload(() -> items.forEach(item -> reached[0] = reached[0].plus(item))));
        } catch (Mismatch mismatch) {
            return false;
        }
        return own.byShard()
                .entrySet()
                .containsAll(
                        reached[0].unchangedThrough(own.through()).byShard().entrySet());
    }
}
