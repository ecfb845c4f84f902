package dev.tercet.store;

import dev.tercet.graph.Halving;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a replica's half pages beside its epochs: after a start, after each rewrite, and whenever its cache has grown.
 * Lookups would take minutes for that, and T would wait for every page (journal/reading-ahead.md).
 */
final class Warmer {
    private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

    private record Job(Halving halving, StoredFile file) {}

    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private int tasks;

    Warmer(Replica replica, Stores node) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
    }

    /** Does not wait. */
    void review() {
        if (tasks == 0 && isWelcome()) {
            addTask();
        }
    }

    /** A replay needs all threads, and so may a follower that is catching up, which looks nothing up meanwhile. */
    private boolean isWelcome() {
        return replica.shards.hasHalfPages()
                && replica.isWhole()
                && (replica.followingSinceMillis == Long.MAX_VALUE
                        || scheduler.processorLoad() < node.tuning.mostEarlyLoad);
    }

    private void addTask() {
        tasks++;
        replica.scope.spawn("warm " + replica.folder, () -> {
            try {
                for (Optional<Job> job; (job = inSpareTime(this::next)).isPresent(); ) {
                    if (tasks < node.upkeepThreads()) {
                        addTask();
                    }
                    run(job.get());
                }
            } catch (TercetException e) {
                LOG.debug("{}: some pages could not be read ahead: {}", replica.folder, e.getMessage());
            } finally {
                tasks--;
            }
        });
    }

    /** Its file is in use from then on. */
    private Optional<Job> next() {
        if (!isWelcome()) {
            return Optional.empty();
        }
        for (LoadedShard loaded : replica.shards.all()) {
            Optional<Halving> halving = loaded.spilled == null && !loaded.file.isDamaged
                    ? loaded.shard.nextHalving(node.tuning.halvedPages)
                    : Optional.empty();
            if (halving.isPresent()) {
                loaded.file.users++;
                return Optional.of(new Job(halving.get(), loaded.file));
            }
        }
        return Optional.empty();
    }

    private void run(Job job) {
        try {
            node.halvings.run(() -> scheduler.offload(() -> job.halving.make(replica.pages)));
        } finally {
            job.file.users--;
        }
        inSpareTime(() -> {
            scheduler.offload(job.halving::install);
            return true;
        });
    }

    private <T> T inSpareTime(Supplier<T> work) {
        replica.shards.awaitSpareTime();
        return replica.shards.locked(work);
    }
}
