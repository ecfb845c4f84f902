package dev.tercet.store;

import dev.tercet.graph.LayerFile;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a replica whole. It loads each shard as soon as the {@link Mender} has a file for it, and meanwhile keeps copying
 * the log, so that however long the files take, the other replicas never trim what this one needs.
 */
final class Loader {
    private static final Logger LOG = LoggerFactory.getLogger(Loader.class);

    private final Replica replica;
    private final Stores node;
    private final ChangeLog log;
    private final LoadedShards shards;
    private final Replayer replayer;

    Loader(Replica replica, Stores node) {
        this.replica = replica;
        this.node = node;
        this.log = replica.log;
        this.shards = replica.shards;
        this.replayer = new Replayer(replica, node);
    }

    /** Returns when all shards stand at the end of the log, or else with the epoch at which the log must first be cut. */
    Optional<Long> run() {
        replica.markIncomplete();
        while (true) {
            try (LogFollower follower = new LogFollower(replica, node)) {
                while (!load()) {
                    Optional<Long> cut = replica.mender.placeToCut();
                    if (cut.isPresent()) {
                        return cut;
                    }
                    replica.copy(follower.next());
                }
                return Optional.empty();
            } catch (Mismatch mismatch) {
                LoadedShard loaded = shards.find(mismatch.shard);
                if (loaded != null && !loaded.isFromLayer) {
                    replica.markWrong(replica.files.current(mismatch.shard), String.valueOf(mismatch.getMessage()));
                } else if (loaded != null) {
                    node.platform.counters().increment(Counter.LAYER_MISFITS);
                }
                replica.layers.discard(mismatch.shard);
                replica.unload(mismatch.shard);
            } catch (TercetException e) {
                LOG.warn("{}: loading was interrupted: {}", replica.folder, e.getMessage());
                replica.mender.wake();
            }
            node.platform.scheduler().sleep(node.tuning.interruptedMillis);
        }
    }

    private boolean load() {
        List<LoadedShard> moving = shards.locked(() -> {
            replica.shape.shards().forEach(this::load);
            shards.dropStaged();
            return List.copyOf(shards.all());
        });
        replayer.redo(moving, log.through());
        if (isLoaded()) {
            node.memory.resizeCache(replica);
            shards.locked(() -> {
                if (isLoaded()) {
                    replica.markWhole();
                }
            });
        }
        return replica.isWhole();
    }

    /** Needs the lock. */
    private void load(int shard) {
        LoadedShard loaded = shards.find(shard);
        if (loaded != null && (loaded.isSuspect || loaded.epoch < log.unbrokenAfter())) {
            shards.drop(shard);
            replica.layers.discard(shard);
        }
        while (shards.find(shard) == null && replica.isUsable(replica.files.current(shard))) {
            StoredFile file = replica.files.current(shard);
            Optional<LayerFile> saved = replica.layers.load(file);
            if (file.equals(replica.files.current(shard)) && replica.isUsable(file)) {
                shards.load(file, saved);
                saved.ifPresent(_ -> node.platform.counters().increment(Counter.LAYER_LOADS));
            } else {
                saved.ifPresent(late -> late.layer().close());
            }
        }
    }

    private boolean isLoaded() {
        return shards.all().size() == replica.files.all().size()
                && shards.all().stream().noneMatch(loaded -> loaded.file.isDamaged);
    }
}
