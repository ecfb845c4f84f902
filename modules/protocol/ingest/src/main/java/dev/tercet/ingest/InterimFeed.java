package dev.tercet.ingest;

import dev.tercet.cluster.Peers;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedSource;
import dev.tercet.log.ReadableLog;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Signal;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a lane during its takeover. Readers wait here for the first seal, so that it reaches them without a round trip.
 * While the takeover waits for an absent node, replicas which have restarted can also reach T again from here.
 * It serves only epochs that have been counted before. Their seals were confirmed, so they are the same wherever the log
 * turns out to end.
 */
final class InterimFeed implements FeedSource {
    private record Served(LaneFeed feed, long through) {}

    private final Platform platform;
    private final Peers peers;
    private final Signal ended;
    private Supplier<Optional<ReadableLog>> foundSoFar = Optional::empty;
    private @Nullable Served served;
    private boolean isReplaced;

    InterimFeed(Platform platform, Peers peers) {
        this.platform = platform;
        this.peers = peers;
        this.ended = new Signal(platform.scheduler());
    }

    /** Says that the lane's own feed is on offer, so that the readers' next calls go there. */
    void noteReplaced() {
        isReplaced = true;
        ended.fire();
    }

    void serveFrom(Supplier<Optional<ReadableLog>> search) {
        foundSoFar = search;
        served = null;
    }

    @Override
    public Chunk read(long after, long tags, int referencesFor) {
        Served present = served == null || after >= served.through ? lookAgain(after) : served;
        if (present == null || after >= present.through) {
            ended.await(() -> isReplaced, platform.tuning().feed().heartbeatMillis);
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
