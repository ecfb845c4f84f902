package dev.tercet.ingest;

import dev.tercet.cluster.Peers;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.log.ReadableLog;
import dev.tercet.platform.Platform;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a lane while its takeover waits for an absent node, so that replicas which have restarted can reach T again.
 * It serves only epochs that have been counted before. Their seals were confirmed, so they are the same wherever the log
 * turns out to end.
 */
final class InterimFeed implements FeedSource {
    private record Served(LaneFeed feed, long through) {}

    private final Platform platform;
    private final Peers peers;
    private final Supplier<Optional<ReadableLog>> foundSoFar;
    private @Nullable Served served;

    InterimFeed(Platform platform, Peers peers, Supplier<Optional<ReadableLog>> foundSoFar) {
        this.platform = platform;
        this.peers = peers;
        this.foundSoFar = foundSoFar;
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        Served present = served == null || after >= served.through ? lookAgain(after) : served;
        if (present == null || after >= present.through) {
            platform.scheduler().sleep(platform.tuning().feed().heartbeatMillis);
            return Chunk.empty(after);
        }
        Chunk chunk = present.feed.read(after, tags, NO_SITE);
        return new Chunk(
                Math.min(chunk.through(), present.through),
                chunk.items().stream()
                        .filter(item -> item.epoch() <= present.through)
                        .toList());
    }

    private @Nullable Served lookAgain(long after) {
        // This comes first, so that the log which is found next is known to hold those epochs.
        long counted = peers.readFromLanesThrough();
        if (counted > after) {
            foundSoFar
                    .get()
                    .ifPresent(log -> served = new Served(
                            new LaneFeed(platform, 0, peers::liveNodes, log), Math.min(counted, log.mark())));
        }
        return served;
    }
}
