package dev.tercet.store;

import dev.tercet.graph.DamagedPageException;
import dev.tercet.graph.LayerFile;
import dev.tercet.graph.Rewrite;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges one shard after another with its frozen delta into a new layer or a new file, while later epochs go on. */
final class Rewriter {
    private static final Logger LOG = LoggerFactory.getLogger(Rewriter.class);

    /** Such a file is soon read again, so it can wait a second until the cache is next sized. */
    private static final long SMALL_FILE_BYTES = 256 << 10;

    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private final LoadedShards shards;
    private final ShardFolder files;
    private boolean lacksDisk;

    Rewriter(Replica replica, Stores node) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.shards = replica.shards;
        this.files = replica.files;
    }

    /** Whether it is about to give memory back. */
    boolean isAtWork() {
        return !lacksDisk && hasWork();
    }

    boolean lacksDisk() {
        return lacksDisk && hasWork();
    }

    void run() {
        while (true) {
            shards.rewriteDue().await(this::hasWork);
            try {
                List.copyOf(shards.all()).stream()
                        .filter(shards::isDueForPacking)
                        .forEach(this::pack);
                if (shards.all().stream().anyMatch(this::isDue)) {
                    node.rewrites.run(() -> shards.locked(this::beginNext).ifPresent(this::rewrite));
                }
                lacksDisk = false;
            } catch (TercetException e) {
                LOG.warn("{}: a rewrite failed, and will be repeated: {}", replica.folder, e.getMessage());
                lacksDisk = e.code() == ErrorCode.DISK_FULL;
                scheduler.sleep(node.tuning.retryMillis);
            }
        }
    }

    private boolean hasWork() {
        for (LoadedShard loaded : shards.all()) {
            if (isDue(loaded) || shards.isDueForPacking(loaded)) {
                return true;
            }
        }
        return false;
    }

    private boolean isDue(LoadedShard loaded) {
        return shards.isDue(loaded, replica.log.through());
    }

    private void pack(LoadedShard loaded) {
        Optional<Packing> begun =
                loaded.packing == null ? shards.locked(() -> beginPacking(loaded)) : claimPacking(loaded);
        begun.ifPresent(packing -> {
            try {
                LayerFile layer = new LayerFile(packing.finish(), packing.changes);
                shards.locked(loaded::finishPacking);
                node.platform.counters().increment(Counter.SHARD_PACKINGS);
                node.memory.freed();
                if (loaded.wantsSaving && !loaded.wantsPacking && !loaded.isDropped && !loaded.isSuspect) {
                    save(loaded, layer);
                }
            } finally {
                loaded.isBeingRewritten = false;
            }
            if (loaded.isDropped) {
                shards.locked(shards::closeAbandoned);
            }
        });
    }

    private Optional<Packing> beginPacking(LoadedShard loaded) {
        if (!loaded.isDropped) {
            shards.beginPackingIfWanted(loaded);
        }
        return claimPacking(loaded);
    }

    private static Optional<Packing> claimPacking(LoadedShard loaded) {
        Optional<Packing> packing =
                Optional.ofNullable(loaded.packing).filter(_ -> !loaded.isDropped && !loaded.isBeingRewritten);
        loaded.isBeingRewritten |= packing.isPresent();
        return packing;
    }

    /** A layer that cannot be saved costs only a longer replay, so it is not tried again until as much more has changed. */
    private void save(LoadedShard loaded, LayerFile layer) {
        loaded.wantsSaving = false;
        loaded.savedEntries = layer.changes();
        // It must leave room for the shard's rewrite, which alone lets the log be trimmed.
        long draftBytes = loaded.draftBytes();
        node.draftBytes += draftBytes;
        try {
            requireRoom(draftBytes);
            replica.layers.save(loaded.file, layer);
        } catch (TercetException e) {
            LOG.warn("{}: could not save a layer of shard {}: {}", replica.folder, loaded.number, e.getMessage());
        } finally {
            node.draftBytes -= draftBytes;
        }
    }

    private Optional<LoadedShard> beginNext() {
        Optional<LoadedShard> next = shards.all().stream()
                .filter(this::isDue)
                .min(Comparator.comparingLong(loaded -> loaded.isFrozen() ? loaded.frozenAt : loaded.epoch));
        next.ifPresent(loaded -> {
            if (!loaded.isFrozen()) {
                loaded.freeze(loaded.epoch);
            }
            loaded.isBeingRewritten = true;
        });
        return next;
    }

    private void rewrite(LoadedShard loaded) {
        StoredFile old = loaded.file;
        long draftBytes = loaded.draftBytes();
        node.draftBytes += draftBytes;
        try {
            requireRoom(draftBytes);
            if (writeDraft(loaded, ShardFolder.REWRITE)) {
                // Otherwise a power cut could leave a file that the log does not reach.
                replica.log.syncThrough(loaded.frozenAt);
                files.place(old, loaded.frozenAt, ShardFolder.REWRITE).ifPresent(file -> install(loaded, file));
            }
        } catch (DamagedPageException damage) {
            noteDamage(loaded, damage);
        } catch (TercetException e) {
            files.deleteDrafts(loaded.number, ShardFolder.REWRITE, List.of());
            throw e;
        } finally {
            loaded.isBeingRewritten = false;
            node.draftBytes -= draftBytes;
        }
        if (loaded.isFrozen()) {
            files.deleteDrafts(loaded.number, ShardFolder.REWRITE, List.of());
        } else {
            replica.layers.deleteOutdated();
            files.deleteLeftover(old.name());
        }
        shards.locked(shards::closeAbandoned);
        files.closeUnused();
    }

    /**
     * Merges a rewound shard with its delta into a file that only this process knows. The shard's own file stays its
     * permanent record. It runs in the task that moves the shards, between epochs.
     *
     * @return false if the shard is being rewritten, or the disk has no room to spare
     * @throws TercetException CORRUPT if it fails, after which the shard must be loaded again
     */
    boolean spill(LoadedShard loaded) {
        long draftBytes = loaded.draftBytes();
        node.draftBytes += draftBytes;
        try {
            if (!node.spillRoom.allowsDrafts() || !shards.locked(() -> beginSpill(loaded))) {
                return false;
            }
            writeSpill(loaded);
        } finally {
            node.draftBytes -= draftBytes;
        }
        files.deleteDrafts(loaded.number, ShardFolder.SPILL, List.of());
        shards.locked(shards::closeAbandoned);
        files.closeUnused();
        if (loaded.isFrozen()) {
            throw new TercetException(ErrorCode.CORRUPT, replica.folder + " could not spill shard " + loaded.number);
        }
        return true;
    }

    /** The shards are loaded again from their own files and the log, which takes no room on the disk. */
    void giveUpSpillsIfDiskIsShort() {
        if (!spilledShards().isEmpty() && node.spillRoom.isShort()) {
            LOG.warn("{}: the disk is nearly full, so a rewind gives up its temporary files", replica.folder);
            spilledShards().forEach(replica::unload);
        }
    }

    private List<Integer> spilledShards() {
        return shards.all().stream()
                .filter(loaded -> loaded.spilled != null)
                .map(loaded -> loaded.number)
                .toList();
    }

    private boolean beginSpill(LoadedShard loaded) {
        if (loaded.isDropped
                || loaded.isFrozen()
                || loaded.isBeingRewritten
                || !loaded.isRewound()
                || loaded.file.isDamaged) {
            return false;
        }
        loaded.isBeingRewritten = true;
        loaded.freeze(loaded.epoch);
        return true;
    }

    private void writeSpill(LoadedShard loaded) {
        try {
            if (writeDraft(loaded, ShardFolder.SPILL)) {
                installSpilled(loaded, files.openSpilled(loaded.number, loaded.frozenAt));
            }
        } catch (DamagedPageException damage) {
            noteDamage(loaded, damage);
        } catch (TercetException e) {
            LOG.warn("{}: could not spill shard {}: {}", replica.folder, loaded.number, e.getMessage());
        } finally {
            loaded.isBeingRewritten = false;
            if (loaded.isFrozen()) {
                loaded.isSuspect = true;
                replica.markIncomplete();
            }
        }
    }

    private void installSpilled(LoadedShard loaded, StoredFile file) {
        shards.locked(() -> {
            if (loaded.isDropped || file.isDamaged) {
                file.users--;
                return;
            }
            loaded.shard.install(file.content());
            loaded.setSpilled(file);
            loaded.frozenAt = LoadedShard.NOT_FROZEN;
            // The spilled file is given up as soon as the shard has passed its own.
            loaded.isWanted = true;
            loaded.measure();
        });
    }

    /** A spilled file needs no repair, since the shard can be loaded again without it. */
    private void noteDamage(LoadedShard loaded, DamagedPageException damage) {
        if (loaded.readsSpilled(damage.file())) {
            replica.unload(loaded.number);
        } else {
            replica.markDamaged(loaded.file, String.valueOf(damage.getMessage()));
            replica.markIncomplete();
        }
    }

    /** A draft that cannot be finished would only take the room of the voter, the bookie and the logs, again and again. */
    void requireRoom(long draftBytes) {
        long neededBytes = node.draftBytes + Math.min(draftBytes, node.tuning.spareDiskBytes);
        long freeBytes = scheduler.offload(node.platform.disk()::freeBytes);
        if (freeBytes < neededBytes) {
            throw new TercetException(
                    ErrorCode.DISK_FULL, "it needs " + neededBytes + " free bytes, and the disk has " + freeBytes);
        }
    }

    /** Returns false if the shard was dropped meanwhile. */
    private boolean writeDraft(LoadedShard loaded, String suffix) {
        String path = files.path(loaded.number, loaded.frozenAt, suffix);
        int handle = scheduler.offload(() -> replica.pages.open(path));
        try {
            Draft draft = new Draft(replica.pages.file(handle));
            scheduler.offload(() -> draft.file.truncate(0));
            Rewrite rewrite = shards.locked(() -> loaded.shard.rewrite(
                    replica.pages, draft, node.membership.state().datesKeptAt(loaded.frozenAt)));
            while (!loaded.isDropped) {
                if (!advance(loaded, rewrite)) {
                    scheduler.offload(draft::finish);
                    return true;
                }
            }
            return false;
        } finally {
            scheduler.offload(() -> replica.pages.close(handle));
        }
    }

    /** If the entries do not add up, the memory may be at fault, so the shard is loaded again from its file and log. */
    private boolean advance(LoadedShard loaded, Rewrite rewrite) {
        try {
            return scheduler.offload(rewrite::advance);
        } catch (TercetException e) {
            if (e.code() == ErrorCode.CORRUPT) {
                if (loaded.isFromLayer) {
                    node.platform.counters().increment(Counter.LAYER_MISFITS);
                }
                replica.layers.discard(loaded.number);
                replica.unload(loaded.number);
            }
            throw e;
        }
    }

    private void install(LoadedShard loaded, StoredFile file) {
        file.users++;
        if (file.bytes() > 2 * loaded.file.bytes() + SMALL_FILE_BYTES) {
            // The cache has room for files to double. An epoch would read this one's pages again and again.
            node.memory.resizeCache(replica);
        }
        shards.locked(() -> {
            StoredFile unused = file;
            if (!loaded.isDropped) {
                loaded.shard.install(file.content());
                unused = loaded.file;
                loaded.file = file;
                loaded.isFromLayer = false;
                loaded.setSpilled(null);
                loaded.frozenAt = LoadedShard.NOT_FROZEN;
                loaded.measure();
            }
            unused.users--;
        });
        if (loaded.isDropped) {
            // It may have been loaded again meanwhile, from the file that has just been replaced.
            replica.unload(loaded.number);
        }
        node.platform.counters().increment(Counter.SHARD_REWRITES);
        node.memory.freed();
    }
}
