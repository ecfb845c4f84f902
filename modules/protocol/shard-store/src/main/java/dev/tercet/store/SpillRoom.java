package dev.tercet.store;

import dev.tercet.platform.Platform;
import java.util.Collection;
import java.util.function.Supplier;

/**
 * Says whether a node's disk can afford spilled files. Unlike a draft, each keeps its room until its shard has been
 * rewritten. So they are made only above the disk's reserve, and are given up before they can stop a log or a rewrite.
 *
 * <p>The two limits are far apart and never fall, so a rewind that has lost its spills does not lose the next ones too.
 */
final class SpillRoom {
    private final Stores node;
    private final Platform platform;
    private final Supplier<Collection<Replica>> replicas;
    private long largestRewriteBytes;

    SpillRoom(Stores node, Platform platform, Supplier<Collection<Replica>> replicas) {
        this.node = node;
        this.platform = platform;
        this.replicas = replicas;
    }

    /** Whether the reserve and room for any rewrite will be left when all drafts that are under way have been written. */
    boolean allowsDrafts() {
        // A rewind that would have to stop may take part of the reserve.
        long reserveBytes = node.memory.isFullOfRewinds()
                ? platform.tuning().engine().leastSpareDiskBytes
                : platform.tuning().engine().spareDiskBytes;
        long neededBytes = node.draftBytes + rewriteBytes() + reserveBytes;
        return freeBytes() >= neededBytes;
    }

    /** Whether a rewrite could lack room even after the drafts that are under way have ended. */
    boolean isShort() {
        long neededBytes = rewriteBytes() + node.tuning.spareDiskBytes - node.draftBytes;
        return freeBytes() < neededBytes;
    }

    /** The most that a rewrite has needed. A rewound shard's delta does not count, since no rewrite takes it. */
    private long rewriteBytes() {
        for (Replica replica : replicas.get()) {
            for (LoadedShard loaded : replica.shards.all()) {
                largestRewriteBytes =
                        Math.max(largestRewriteBytes, loaded.isRewound() ? loaded.file.bytes() : loaded.draftBytes());
            }
        }
        return largestRewriteBytes;
    }

    private long freeBytes() {
        return platform.scheduler().offload(platform.disk()::freeBytes);
    }
}
