package dev.tercet.store;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.Collection;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Divides a node's memory among its replicas. The tallies and any rewound shards take what they need. Other deltas
 * are kept within their share by rewriting the largest, and the page caches get the rest, so a graph that outgrows the
 * memory only gets slower. Replicas that compute come first for the caches.
 */
final class MemoryShares {
    /** A cache wants twice the size of its files, and takes nine tenths of what it is allowed. */
    private static final double AMPLE_CACHE_PER_FILE_BYTE = 2 / 0.9;

    private final Scheduler scheduler;
    private final StoreTuning tuning;
    private final long budgetBytes;
    private final long pollMillis;
    private final LongSupplier tallyBytes;
    private final Supplier<Collection<Replica>> replicas;
    private final Signal freed;
    private final Signal rewound;
    private long rewinds;

    MemoryShares(Platform platform, LongSupplier tallyBytes, Supplier<Collection<Replica>> replicas) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().store();
        this.budgetBytes = platform.memoryBytes();
        this.pollMillis = platform.tuning().deadlines().pollMillis;
        this.tallyBytes = tallyBytes;
        this.replicas = replicas;
        this.rewound = new Signal(platform.scheduler());
        this.freed = new Signal(platform.scheduler());
    }

    /**
     * Asks for rewrites if the deltas are large, and waits for them if they are too large. It waits only while one can
     * run, so it never waits for what cannot happen.
     *
     * @return false if there is no room because the disk is full
     */
    boolean awaitRoom() {
        while (deltaBytes() > tuning.rewriteShare * graphBytes()) {
            wantLargest();
            if (deltaBytes() <= tuning.deltaShare * graphBytes()) {
                break;
            }
            if (replicas.get().stream().noneMatch(replica -> replica.rewriter.isAtWork())) {
                return replicas.get().stream().noneMatch(replica -> replica.rewriter.lacksDisk());
            }
            long before = deltaBytes();
            freed.await(() -> deltaBytes() < before, pollMillis);
        }
        return true;
    }

    void freed() {
        freed.fire();
    }

    /** A rewind takes memory from the caches of all replicas, and cannot wait for their next upkeep. */
    void rewound() {
        rewinds++;
        rewound.fire();
    }

    void sleepUnlessRewound(long millis) {
        long seen = rewinds;
        rewound.await(() -> rewinds > seen, millis);
    }

    /** Resizing empties a cache, so its size changes only in large steps. */
    void resizeCache(Replica replica) {
        long computingFileBytes = 0;
        long followingFileBytes = 0;
        long otherCacheBytes = 0;
        long heldBytes = 0;
        for (Replica other : replicas.get()) {
            computingFileBytes += follows(other) ? 0 : other.files.bytes();
            followingFileBytes += follows(other) ? other.files.bytes() : 0;
            otherCacheBytes += other == replica ? 0 : other.shards.cacheBytes();
            heldBytes += other.shards.indexBytes() + other.log.memoryBytes();
        }
        long fileBytes = replica.files.bytes();
        double allCacheBytes = (1 - tuning.deltaShare) * graphBytes() - heldBytes;
        // A follower looks nothing up, so it gets what the others leave, and at least a little for the listings.
        double followingShare = tuning.followerCacheWeight
                * followingFileBytes
                / Math.max(1, computingFileBytes + tuning.followerCacheWeight * followingFileBytes);
        double followingBytes = followingFileBytes == 0
                ? 0
                : Math.max(
                        followingShare * allCacheBytes, allCacheBytes - AMPLE_CACHE_PER_FILE_BYTE * computingFileBytes);
        double shareBytes = follows(replica)
                ? followingBytes * fileBytes / Math.max(1, followingFileBytes)
                : (allCacheBytes - followingBytes) * fileBytes / Math.max(1, computingFileBytes);
        long allowed = Math.max(LoadedShards.LEAST_CACHE_BYTES, (long) shareBytes);
        long wanted = Math.max(LoadedShards.LEAST_CACHE_BYTES, Math.min(2 * fileBytes, allowed - allowed / 10));
        long size = replica.shards.cacheBytes();
        boolean isOutgrown = size < fileBytes + fileBytes / 10
                && wanted > size + size / 4
                && wanted + otherCacheBytes <= allCacheBytes;
        if (size > allowed || isOutgrown) {
            replica.shards.resizeCache(wanted);
        }
    }

    private boolean follows(Replica replica) {
        return replica.followingSinceMillis < scheduler.monotonicMillis() - tuning.settledFollowerMillis;
    }

    private void wantLargest() {
        while (true) {
            long unclaimedBytes = 0;
            Replica owner = null;
            LoadedShard largest = null;
            for (Replica replica : replicas.get()) {
                for (LoadedShard loaded : replica.shards.all()) {
                    if (loaded.isWanted || loaded.isFrozen() || loaded.isRewound()) {
                        continue;
                    }
                    unclaimedBytes += loaded.deltaBytes;
                    if (loaded.changedEntries > 0 && (largest == null || loaded.deltaBytes > largest.deltaBytes)) {
                        owner = replica;
                        largest = loaded;
                    }
                }
            }
            if (owner == null || largest == null || unclaimedBytes <= tuning.rewriteShare * graphBytes()) {
                return;
            }
            owner.shards.want(largest);
        }
    }

    /** Those that a rewrite can free. */
    private long deltaBytes() {
        long bytes = 0;
        for (Replica replica : replicas.get()) {
            bytes += replica.shards.deltaBytes() - replica.shards.rewoundBytes();
        }
        return bytes;
    }

    /** It has a floor, because without deltas and caches a rewound shard would crawl, and never give its memory back. */
    private double graphBytes() {
        long takenBytes = tallyBytes.getAsLong();
        for (Replica replica : replicas.get()) {
            takenBytes += replica.shards.rewoundBytes();
        }
        return Math.max(tuning.leastGraphShare * budgetBytes, (double) (budgetBytes - takenBytes));
    }
}
