package dev.tercet.store;

import dev.tercet.cluster.Digest;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a replica's {@link Digest} at any epoch that its log reaches. Nothing is copied during a dispute, so the replicas
 * stay at different epochs, and after a restart each remembers only its last.
 */
final class Digests {
    private final Replica replica;
    private final Scheduler scheduler;

    /** Reading a long log can outlast the call, so the next call finds the work here. */
    private final Map<Long, CompletableFuture<Long>> recalled = new TreeMap<>();

    Digests(Replica replica, Scheduler scheduler) {
        this.replica = replica;
        this.scheduler = scheduler;
    }

    /** Fails with NOT_READY if it cannot tell. */
    Digest at(long epoch) {
        if (replica.log.through() <= replica.shape.origin()) {
            return Digest.EMPTY;
        }
        Calls.Checksum sample = replica.dates.disputed();
        Digest dates = sample == null ? null : new Digest(sample.epoch(), sample.checksum(), null);
        Calls.Checksum known = replica.comparer.nearest(epoch);
        if (known == null) {
            throw new TercetException(ErrorCode.NOT_READY, "its files are incomplete, or have yet to be read");
        }
        if (known.epoch() <= epoch) {
            return new Digest(known.epoch(), known.checksum(), dates);
        }
        if (epoch < replica.log.unbrokenAfter()) {
            throw new TercetException(ErrorCode.NOT_READY, "its log does not go back to epoch " + epoch);
        }
        recalled.values().removeIf(CompletableFuture::isCompletedExceptionally);
        long checksum =
                scheduler.await(recalled.computeIfAbsent(epoch, _ -> replica.scope.async(() -> undoTo(epoch, known))));
        return new Digest(epoch, checksum, dates);
    }

    /** The checksum is a sum over the shards, and each change names its shard's before and after it. */
    private long undoTo(long epoch, Calls.Checksum later) {
        long[] checksum = {later.checksum()};
        replica.log.forEach(
                epoch,
                later.epoch(),
                items -> checksum[0] -= scheduler.offload(() -> items.stream()
                        .flatMap(item -> ChangeCodec.decode(item.payload(), replica.shape.shards(), 0).stream())
                        .mapToLong(changes -> changes.checksumAfter() - changes.checksumBefore())
                        .sum()));
        return checksum[0];
    }
}
