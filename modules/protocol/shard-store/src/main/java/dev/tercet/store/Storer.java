package dev.tercet.store;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Patch;
import dev.tercet.model.Sections;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Keeps a replica complete on disk while its shards are not in memory. It appends the epochs of other replicas to the log,
 * checks them against the {@link RunningSums}, and has a {@link Mirror} keep the files recent.
 */
final class Storer {
    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private final ChangeLog log;

    Storer(Replica replica, Stores node) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.log = replica.log;
    }

    /** Returns when it is told to, or else with the epoch at which the log must first be cut. */
    Optional<Long> run(BooleanSupplier goOn) {
        replica.beginStoring();
        try (LogFollower follower = new LogFollower(replica, node)) {
            while (goOn.getAsBoolean()) {
                dropShards();
                if (sumStoredEpochs()) {
                    continue;
                }
                Optional<Long> cut = replica.mender.placeToCut();
                if (cut.isPresent()) {
                    return cut;
                }
                append(follower.next());
            }
            return Optional.empty();
        }
    }

    /** A rewrite that is under way is left to finish. */
    private void dropShards() {
        LoadedShards shards = replica.shards;
        if (!shards.all().isEmpty()) {
            shards.locked(() -> List.copyOf(shards.all()).stream()
                    .filter(loaded -> !loaded.isBeingRewritten)
                    .forEach(loaded -> shards.drop(loaded.number)));
            node.memory.freed();
        }
    }

    /** After a start or a repair, the sums begin at the files. Returns whether it has taken them a step further. */
    private boolean sumStoredEpochs() {
        if (!replica.isCompleteOnDisk() || replica.isSummed()) {
            return false;
        }
        RunningSums before = replica.sums == null ? RunningSums.ofDisk(replica.files, replica.layers) : replica.sums;
        replica.sums = before;
        RunningSums after = before;
        if (before.through() < log.through()) {
            Chunk read = log.read(before.through(), Sections.ALL, FeedSource.NO_SITE);
            // A file of the log can hold epochs beyond the log's end. A waking ignores them too.
            Chunk chunk =
                    Patch.of(new Gap(before.through(), log.through()), read).chunk();
            try {
                after = sumsAlong(before, chunk).getLast();
            } catch (Mismatch mismatch) {
                if (replica.layers.saved(mismatch.shard).isEmpty()) {
                    replica.markWrong(replica.files.current(mismatch.shard), String.valueOf(mismatch.getMessage()));
                }
                replica.layers.discard(mismatch.shard);
                replica.unload(mismatch.shard);
            }
        }
        if (advance(before, after) && replica.isSummed()) {
            replica.comparer.restart(after.through(), after.checksum());
        }
        return true;
    }

    /** Sums each epoch before it is logged, so that changes which do not fit these shards never reach the log. */
    private void append(Patch patch) {
        Chunk chunk = patch.chunk();
        RunningSums before = replica.isSummed() ? replica.sums : null;
        if (before == null || patch.after() > log.through() || chunk.through() <= log.through()) {
            replica.copy(patch);
            return;
        }
        List<RunningSums> steps = sumsAlong(before, chunk);
        log.append(chunk);
        if (advance(before, steps.getLast())) {
            steps.forEach(sums -> replica.comparer.note(sums.through(), sums.checksum()));
        }
    }

    /** At each epoch of the chunk that holds something, and at its end. */
    private List<RunningSums> sumsAlong(RunningSums start, Chunk chunk) {
        List<RunningSums> steps = new ArrayList<>(List.of(start));
        if (!chunk.items().isEmpty()) {
            scheduler.offload(() ->
                    chunk.items().forEach(item -> steps.add(steps.getLast().plus(item))));
        }
        steps.add(steps.getLast().unchangedThrough(chunk.through()));
        return steps;
    }

    /** Returns false if a repair has meanwhile replaced a file from which the sums began. */
    private boolean advance(RunningSums before, RunningSums after) {
        if (!before.equals(replica.sums)) {
            return false;
        }
        replica.noteSums(after);
        return true;
    }
}
