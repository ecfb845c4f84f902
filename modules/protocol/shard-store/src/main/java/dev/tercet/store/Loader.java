package dev.tercet.store;

import dev.tercet.feed.Patch;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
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

    /** Returns when all shards stand at the end of the log. */
    void run() {
        replica.markIncomplete();
        while (true) {
            try (LogFollower follower = new LogFollower(replica, node)) {
                while (!load()) {
                    copy(follower.next());
                }
                return;
            } catch (Mismatch mismatch) {
                replica.unload(mismatch.shard);
                replica.markDamaged(replica.files.current(mismatch.shard), String.valueOf(mismatch.getMessage()));
            } catch (TercetException e) {
                LOG.warn("{}: loading was interrupted: {}", replica.folder, e.getMessage());
                if (e.code() == ErrorCode.CORRUPT) {
                    replica.mender.wake();
                }
            }
            node.platform.scheduler().sleep(node.tuning.retryMillis);
        }
    }

    private void copy(Patch patch) {
        if (patch.after() > log.through()) {
            LOG.info(
                    "{}: no replica has the epochs after {} any more, so it takes files",
                    replica.folder,
                    log.through());
            log.skipTo(patch.after());
            replica.mender.wake();
        } else if (patch.chunk().through() > log.through()) {
            log.append(patch.chunk());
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
        boolean isWhole = shards.all().size() == replica.files.all().size()
                && shards.all().stream().noneMatch(loaded -> loaded.file.isDamaged);
        if (isWhole) {
            node.memory.resizeCache(replica);
        }
        if (isWhole && shards.all().size() == replica.files.all().size()) {
            replica.markWhole();
        }
        return replica.isWhole();
    }
}
