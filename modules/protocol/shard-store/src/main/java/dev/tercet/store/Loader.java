package dev.tercet.store;

import dev.tercet.model.TercetException;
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
                replica.markWrong(replica.files.current(mismatch.shard), String.valueOf(mismatch.getMessage()));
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
            for (StoredFile file : replica.files.all()) {
                LoadedShard loaded = shards.find(file.shard);
                if (loaded != null && (loaded.isSuspect || loaded.epoch < log.unbrokenAfter())) {
                    shards.drop(file.shard);
                }
                if (shards.find(file.shard) == null && replica.isUsable(file)) {
                    shards.load(file);
                }
            }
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

    private boolean isLoaded() {
        return shards.all().size() == replica.files.all().size()
                && shards.all().stream().noneMatch(loaded -> loaded.file.isDamaged);
    }
}
