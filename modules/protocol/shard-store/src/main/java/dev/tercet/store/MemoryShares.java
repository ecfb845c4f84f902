package dev.tercet.store;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.Collection;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Divides a node's memory among its replicas. The tallies take what they need, and so do rewound shards until they are spilled. Other deltas
 * are kept within their share by packing and rewriting the largest, and the page caches get the rest, so a graph that outgrows the
 * memory only gets slower. Replicas that compute come first for the caches. Where none does, it is those that follow
 * a twin, since they may have to take over at any moment.
 */
final class MemoryShares {
    /** Of what a cache is allowed. */
    private static final double LEAST_USED_SHARE = 0.9;
    /** A cache wants twice the size that holds its files. */
    private static final double WANTED_PER_AMPLE_BYTE = 2 / LEAST_USED_SHARE;

    /** Half pages take half of it, and the rest leaves room for the deltas of a replica that wakes. */
    private static final double LEAST_CACHE_PER_FILE_BYTE = 0.75;

    private final Scheduler scheduler;
    private final StoreTuning tuning;
    private final long budgetBytes;
    private final long pollMillis;
    private final LongSupplier tallyBytes;
    private final Supplier<Collection<Replica>> replicas;
    private final Signal freed;
    private final Signal squeezed;
    private long squeezes;
    /** What is added to the share at which rewrites begin. */
    private double extraShare;

    private double mostExtraShare;
    private long adjustedMillis;
    /** What the caches left for the deltas when one of them was last sized. */
    private double reservedBytes = Double.MAX_VALUE;
    /** The graph's memory at that moment. */
    private double sizedForBytes;

    private boolean couldCacheAll = true;

    /** The bytes of further files that the caches could serve, as they were last sized. */
    private double spareFileBytes = Double.MAX_VALUE;

    MemoryShares(Platform platform, LongSupplier tallyBytes, Supplier<Collection<Replica>> replicas) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().store();
        this.budgetBytes = platform.memoryBytes();
        this.pollMillis = platform.tuning().deadlines().pollMillis;
        this.tallyBytes = tallyBytes;
        this.replicas = replicas;
        this.squeezed = new Signal(platform.scheduler());
        this.freed = new Signal(platform.scheduler());
    }

    /**
     * Asks for rewrites if the deltas are large, and waits for them if they are too large. It waits only while one can
     * run, so it never waits for what cannot happen.
     *
     * @return false if there is no room because the disk is full
     */
    boolean awaitRoom() {
        if (deltaBytes() + headroomBytes() / 2 > reservedBytes && deltaReserveBytes() > reservedBytes
                || isOverBudget()) {
            squeeze();
        }
        while (deltaBytes() > rewriteBytes()) {
            wantRoom();
            if (deltaBytes() <= mostDeltaBytes()) {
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

    /** Whether the replica's rewound shards have passed their even share of what all such shards may hold. */
    boolean mustSpill(Replica replica) {
        long rewoundBytes = replica.shards.rewoundBytes();
        if (rewoundBytes == 0) {
            return false;
        }
        long rewound = replicas.get().stream()
                .filter(other -> other.shards.rewoundBytes() > 0)
                .count();
        double mostBytes = Math.max(
                tuning.leastGraphShare * budgetBytes, tuning.spillShare * budgetBytes - tallyBytes.getAsLong());
        return rewoundBytes * rewound > mostBytes;
    }

    /** Whether rewound shards and tallies have taken all but the least that the rest of the graph gets. */
    boolean isFullOfRewinds() {
        return takenBytes() > (1 - tuning.leastGraphShare) * budgetBytes;
    }

    /** Whether the files of all hot replicas would fit in their caches. */
    boolean couldCacheAll() {
        return couldCacheAll;
    }

    /** Whether the replica could compute too, without taking cache that another's lookups need. */
    boolean couldCacheToo(Replica replica) {
        return (replica.isStoring() || follows(replica) ? replica.files.bytes() : 0) <= spareFileBytes;
    }

    void freed() {
        freed.fire();
    }

    /** Has the caches of all replicas sized at once. A rewind or a burst of changes cannot wait for their next upkeep. */
    void squeeze() {
        squeezes++;
        squeezed.fire();
    }

    void sleepUnlessSqueezed(long millis) {
        long seen = squeezes;
        squeezed.await(() -> squeezes > seen, millis);
    }

    void resizeCache(Replica replica) {
        long computingFileBytes = 0;
        long followingFileBytes = 0;
        long otherCacheBytes = 0;
        long heldBytes = 0;
        for (Replica other : replicas.get()) {
            computingFileBytes += follows(other) ? 0 : cachedBytes(other);
            followingFileBytes += follows(other) ? cachedBytes(other) : 0;
            otherCacheBytes += other == replica ? 0 : other.shards.cacheBytes();
            heldBytes += other.shards.indexBytes() + other.log.memoryBytes();
        }
        long fileBytes = cachedBytes(replica);
        reservedBytes = deltaReserveBytes();
        sizedForBytes = graphBytes();
        double allCacheBytes = graphBytes() - reservedBytes - heldBytes;
        couldCacheAll = computingFileBytes + followingFileBytes <= LEAST_USED_SHARE * allCacheBytes;
        spareFileBytes = computingFileBytes == 0
                ? Double.MAX_VALUE
                : allCacheBytes / LEAST_CACHE_PER_FILE_BYTE - computingFileBytes;
        boolean onlyFollows = computingFileBytes == 0 && followingFileBytes > 0;
        adjustExtraShare(
                computingFileBytes > allCacheBytes,
                heldBytes + (onlyFollows ? headroomBytes() : 2 * tuning.wholePageBytes));
        // The others look nothing up, so they get what the first leave, and at least a little for the listings.
        Predicate<Replica> comesFirst = onlyFollows ? other -> !standsBy(other) : other -> !follows(other);
        long ampleBytes = ampleBytes(replica);
        long firstAmpleBytes = ampleBytes(comesFirst);
        long restAmpleBytes = ampleBytes(comesFirst.negate());
        double restShare = tuning.followerCacheWeight
                * restAmpleBytes
                / Math.max(1, firstAmpleBytes + tuning.followerCacheWeight * restAmpleBytes);
        double restBytes = restAmpleBytes == 0
                ? 0
                : Math.max(restShare * allCacheBytes, allCacheBytes - WANTED_PER_AMPLE_BYTE * firstAmpleBytes);
        double shareBytes = comesFirst.test(replica)
                ? (allCacheBytes - restBytes) * ampleBytes / Math.max(1, firstAmpleBytes)
                : restBytes * ampleBytes / Math.max(1, restAmpleBytes);
        long allowed = Math.max(LoadedShards.LEAST_CACHE_BYTES, (long) shareBytes);
        // A resize empties a small cache, which therefore changes only in large steps. Half pages outlast it.
        long margin = Math.clamp(replica.shards.hasHalfPages() ? 0 : tuning.wholePageBytes, allowed / 50, allowed / 10);
        long wanted = Math.max(LoadedShards.LEAST_CACHE_BYTES, Math.min(2 * ampleBytes, allowed - margin));
        long size = replica.shards.cacheBytes();
        boolean isOutgrown = size < ampleBytes + ampleBytes / 10
                && wanted > size + Math.min(size / 4, margin * 2)
                && wanted + otherCacheBytes <= allCacheBytes;
        long next = size > allowed || isOutgrown ? wanted : size;
        boolean mayHalve = comesFirst.test(replica) && next < tuning.halvedBelowShare * fileBytes;
        long wholeBytes = Math.max(
                next / tuning.wholePageDivisor, Math.clamp(next / 8, tuning.wholePageBytes / 2, tuning.wholePageBytes));
        long halfBytes = mayHalve ? next - Math.min(next / 2, wholeBytes) : 0;
        if (next != size || halfBytes > 0 || replica.shards.hasHalfPages()) {
            replica.shards.resizeCache(next, halfBytes);
        }
    }

    /** Tallies that have just been loaded, and new replicas, take room that the caches were given before. */
    private boolean isOverBudget() {
        long bytes = tallyBytes.getAsLong();
        boolean canGiveWay = false;
        for (Replica replica : replicas.get()) {
            LoadedShards shards = replica.shards;
            bytes += shards.deltaBytes() + shards.cacheBytes() + shards.indexBytes() + replica.log.memoryBytes();
            canGiveWay |= shards.cacheBytes() > LoadedShards.LEAST_CACHE_BYTES;
        }
        return canGiveWay && bytes > budgetBytes && graphBytes() < sizedForBytes;
    }

    /** The caches borrow what the deltas will not need soon. */
    private double deltaReserveBytes() {
        long deltaBytes = deltaBytes();
        return Math.clamp(mostDeltaBytes(), deltaBytes + headroomBytes(), deltaBytes + slackBytes());
    }

    /** Each replica may pass the deltas' share by an epoch, and the caches cannot give way while it is applied. */
    private double headroomBytes() {
        return Math.min(slackBytes(), tuning.deltaHeadroomShare * graphBytes());
    }

    private double slackBytes() {
        return Math.max(tuning.deltaSlackBytes, tuning.deltaSlackShare * graphBytes());
    }

    private double rewriteBytes() {
        // Storing replicas may wake at any moment with as many changes as their twins, and must not wait for rewrites
        // then.
        double hotShare = (tuning.rewriteShare + tuning.extraDeltaShare) * hotFraction();
        return Math.min(tuning.rewriteShare + extraShare, hotShare) * graphBytes();
    }

    /** Of the replicas. It is at least a half, since a node may hold little but storing ones. */
    private double hotFraction() {
        Collection<Replica> all = replicas.get();
        return 1
                - Math.min(0.5, (double) all.stream().filter(Replica::isStoring).count() / Math.max(1, all.size()));
    }

    /** The caches give way as far as they ever do before an epoch waits, since a waking doubles the deltas at once. */
    private double mostDeltaBytes() {
        return (tuning.deltaShare + mostExtraShare) * graphBytes();
    }

    /**
     * Twice the room halves the rewriting. So deltas get more while rewrites take much of the time, and otherwise less.
     *
     * @param cachesLack whether anything would be gained by less than the usual share
     * @param keptBytes what the deltas must leave. That is little on a node that only follows, which so catches up sooner
     */
    private void adjustExtraShare(boolean cachesLack, double keptBytes) {
        long now = scheduler.monotonicMillis();
        double step = (double) Math.min(now - adjustedMillis, tuning.syncMillis) / tuning.extraDeltaMillis;
        // Deltas that only wait to be packed are often just over their share, which costs little.
        boolean isRewriting = deltaBytes() > rewriteBytes()
                && replicas.get().stream()
                        .flatMap(replica -> replica.shards.all().stream())
                        .anyMatch(loaded -> loaded.isFrozen() || loaded.isWanted);
        double excess = (isRewriting ? 1 : 0) - tuning.rewritingShare;
        // A small node keeps the usual shares, since one epoch could carry it past its budget while the caches give
        // way.
        double room = Math.max(0, 1 - tuning.deltaShare - keptBytes / graphBytes());
        double least = cachesLack ? -Math.min(room, tuning.spareDeltaShare) : 0;
        mostExtraShare = Math.min(room, tuning.extraDeltaShare);
        extraShare = Math.clamp(extraShare + step * excess, least, mostExtraShare);
        adjustedMillis = now;
    }

    /** Of the files that its cache is for. */
    private static long cachedBytes(Replica replica) {
        return replica.isStoring() ? 0 : replica.files.bytes();
    }

    /** Of the cache that would hold those files. */
    private static long ampleBytes(Replica replica) {
        return replica.isStoring() ? 0 : replica.shards.ampleCacheBytes(replica.files.all());
    }

    private long ampleBytes(Predicate<Replica> which) {
        return replicas.get().stream()
                .filter(which)
                .mapToLong(MemoryShares::ampleBytes)
                .sum();
    }

    private boolean follows(Replica replica) {
        return hasLasted(replica.followingSinceMillis) || standsBy(replica);
    }

    private boolean standsBy(Replica replica) {
        return hasLasted(replica.standingBySinceMillis);
    }

    private boolean hasLasted(long sinceMillis) {
        return sinceMillis < scheduler.monotonicMillis() - tuning.settledFollowerMillis;
    }

    /** Asks for packings where they pay, and then for rewrites of the largest deltas, until enough is on its way. */
    private void wantRoom() {
        while (true) {
            long unclaimedBytes = 0;
            Replica owner = null;
            LoadedShard best = null;
            for (Replica replica : replicas.get()) {
                for (LoadedShard loaded : replica.shards.all()) {
                    if (loaded.isWanted || loaded.isFrozen() || loaded.isRewound()) {
                        continue;
                    }
                    unclaimedBytes += loaded.deltaBytes - (isBeingPacked(loaded) ? loaded.looseBytes : 0);
                    if (loaded.changedEntries > 0 && (best == null || comesBefore(loaded, best))) {
                        owner = replica;
                        best = loaded;
                    }
                }
            }
            if (owner == null || best == null || unclaimedBytes <= rewriteBytes()) {
                return;
            }
            if (paysToPack(best)) {
                owner.shards.wantPacked(best);
            } else {
                owner.shards.want(best);
            }
        }
    }

    private boolean comesBefore(LoadedShard one, LoadedShard other) {
        return paysToPack(one) == paysToPack(other) ? one.deltaBytes > other.deltaBytes : paysToPack(one);
    }

    /** A packing copies the whole layer, so it waits for enough loose changes. A small file is as soon rewritten. */
    private boolean paysToPack(LoadedShard loaded) {
        return loaded.canBePacked()
                && !isBeingPacked(loaded)
                && loaded.looseBytes >= Math.max(tuning.leastPackedBytes, tuning.looseShare * loaded.deltaBytes)
                && loaded.deltaBytes < loaded.file.bytes();
    }

    private static boolean isBeingPacked(LoadedShard loaded) {
        return loaded.packing != null || loaded.wantsPacking && loaded.canBePacked();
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
        return Math.max(tuning.leastGraphShare * budgetBytes, (double) (budgetBytes - takenBytes()));
    }

    private long takenBytes() {
        long takenBytes = tallyBytes.getAsLong();
        for (Replica replica : replicas.get()) {
            takenBytes += replica.shards.rewoundBytes();
        }
        return takenBytes;
    }
}
