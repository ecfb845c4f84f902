package dev.tercet.feed;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Scheduler;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one feed from a cursor, changing route whenever the present one breaks, falls silent or loses ground. The
 * cursor is its only state, so a change of route can neither skip nor repeat an epoch.
 */
final class Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);
    private static final long SITE_SILENCE_MILLIS = 1_500;
    private static final long WAN_SILENCE_MILLIS = 2_500;
    private static final int MAX_PATIENCE = 16;
    private static final long REVIEW_MILLIS = 300;
    private static final long GLANCE_MILLIS = 250;
    private static final long PACE_MILLIS = 1_500;
    private static final long DRY_MILLIS = 1_500;
    private static final int MAX_PACE_DOUBLINGS = 2;
    private static final long SLOW_LINK_SILENCE_MILLIS = 1_000;
    private static final long LONGEST_EPOCH_MILLIS = 6_000;
    private static final int PIECE_BYTES = 32 << 10;
    private static final long INLINE_MILLIS = 5_000;

    private final Feeds feeds;
    private final Scheduler scheduler;
    private final Membership membership;
    private final FeedId feed;
    private final long tags;
    private final Routes routes;
    private final Consumer<Chunk> sink;
    private final long[] silencesMillis;
    private long cursor;
    private int patience = 1;
    private int slowPaths;
    private long inlineUntilMillis = Long.MIN_VALUE;

    /** @param sink may wait, to hold the feed back */
    Subscription(Feeds feeds, FeedId feed, long tags, long after, Pull.Role servesAs, Consumer<Chunk> sink) {
        this.feeds = feeds;
        this.scheduler = feeds.scheduler();
        this.membership = feeds.membership();
        this.feed = feed;
        this.tags = tags;
        this.cursor = after;
        this.routes = new Routes(scheduler, membership, feed, servesAs);
        this.sink = sink;
        this.silencesMillis = new long[membership.record().sites()];
    }

    /** Returns only with the news that the next epochs are trimmed. */
    TercetException run() {
        while (true) {
            Routes.Route route = routes.best().orElse(null);
            if (route == null) {
                scheduler.sleep(100);
                continue;
            }
            try {
                follow(route);
            } catch (TercetException e) {
                if (e.code() == ErrorCode.TRIMMED) {
                    return e;
                }
                LOG.debug("Lost {} from {}: {}", feed, route.node(), e.getMessage());
                routes.shunNode(route, e.code() == ErrorCode.NO_REPLY ? 2_000 : 500);
                scheduler.sleep(50);
            }
        }
    }

    private void follow(Routes.Route route) {
        boolean crossesWan = route.site() != membership.site();
        boolean byReference =
                crossesWan && feed.kind() == FeedId.Kind.LANE && scheduler.monotonicMillis() >= inlineUntilMillis;
        Pull pull = new Pull(
                feed,
                tags,
                cursor,
                route.role(),
                byReference ? membership.site() : FeedSource.NO_SITE,
                crossesWan ? PIECE_BYTES : Integer.MAX_VALUE);
        long reviewedMillis = scheduler.monotonicMillis();
        long movedMillis = reviewedMillis;
        Headway headway = new Headway();
        Pieces pieces = new Pieces();
        try (Network.Inbound<Chunk> stream = feeds.connect(route.node(), pull)) {
            while (true) {
                long askedMillis = scheduler.monotonicMillis();
                Chunk chunk = pieces.join(next(stream, route, crossesWan));
                long waitedMillis = scheduler.monotonicMillis() - askedMillis;
                boolean hasMoved = chunk.through() > cursor;
                if (hasMoved) {
                    sink.accept(byReference ? resolve(chunk) : chunk);
                    cursor = chunk.through();
                    movedMillis = scheduler.monotonicMillis();
                } else if (!pieces.isMidEpoch()
                        && scheduler.monotonicMillis() - movedMillis > DRY_MILLIS
                        && routes.hasRunDry(route, cursor)) {
                    // The other replica may never get far ahead, since it may be waiting for this reader.
                    routes.shunNode(route, 2 * DRY_MILLIS);
                }
                if (crossesWan && headway.isLosingGround(waitedMillis)) {
                    LOG.info("{} is too slow from {}; trying another path", feed, route.node());
                    routes.shunPath(route);
                    slowPaths++;
                }
                long now = scheduler.monotonicMillis();
                // To move now would be to fetch a large epoch all over again, by a path that may be no wider.
                boolean isFinishing = pieces.isMidEpoch() && !hasMoved && now - movedMillis < LONGEST_EPOCH_MILLIS;
                if (now - reviewedMillis >= REVIEW_MILLIS && !isFinishing) {
                    reviewedMillis = now;
                    boolean mayReferAgain =
                            crossesWan && feed.kind() == FeedId.Kind.LANE && !byReference && now >= inlineUntilMillis;
                    if (mayReferAgain || !routes.best().orElse(route).equals(route)) {
                        return;
                    }
                }
            }
        }
    }

    /** Patience grows with each silence, so that a chunk gets through in the end even if every path is narrow. */
    private Chunk next(Network.Inbound<Chunk> stream, Routes.Route route, boolean crossesWan) {
        long limitMillis = patience * (crossesWan ? WAN_SILENCE_MILLIS : SITE_SILENCE_MILLIS);
        long askedMillis = scheduler.monotonicMillis();
        long earlierMillis = silencesMillis[route.site()];
        silencesMillis[route.site()] = 0;
        try {
            Chunk chunk = nextUnlessReplaced(stream, route, limitMillis - earlierMillis);
            if (chunk.through() > cursor && scheduler.monotonicMillis() - askedMillis < limitMillis / 4) {
                patience = Math.max(1, patience / 2);
            }
            return chunk;
        } catch (TercetException e) {
            // Only a live node's silence says anything about the path. Streams that break early add up.
            if (e.code() == ErrorCode.NO_REPLY && membership.isAlive(route.node())) {
                long silenceMillis = earlierMillis + scheduler.monotonicMillis() - askedMillis;
                if (silenceMillis < limitMillis) {
                    silencesMillis[route.site()] = silenceMillis;
                } else {
                    patience = Math.min(2 * patience, MAX_PATIENCE);
                    if (crossesWan) {
                        routes.shunPath(route);
                    }
                }
            }
            throw e;
        }
    }

    /** A stream from a dead node, or over a link known to be slow, is left as soon as there is a better one. */
    private Chunk nextUnlessReplaced(Network.Inbound<Chunk> stream, Routes.Route route, long limitMillis) {
        long beganMillis = scheduler.monotonicMillis();
        while (true) {
            long askedMillis = scheduler.monotonicMillis();
            try {
                return stream.next(GLANCE_MILLIS);
            } catch (TercetException e) {
                long now = scheduler.monotonicMillis();
                boolean silent = e.code() == ErrorCode.NO_REPLY && now - askedMillis >= GLANCE_MILLIS / 2;
                if (!silent || now - beganMillis >= limitMillis || isReplaced(route, now - beganMillis)) {
                    throw e;
                }
            }
        }
    }

    private boolean isReplaced(Routes.Route route, long silenceMillis) {
        boolean isSuspect = !membership.isAlive(route.node())
                || silenceMillis >= SLOW_LINK_SILENCE_MILLIS
                        && membership.slowLinks().isSlow(membership.site(), route.site());
        return isSuspect && !routes.best().orElse(route).equals(route);
    }

    private Chunk resolve(Chunk chunk) {
        try {
            return feeds.references().resolve(chunk, tags);
        } catch (TercetException e) {
            inlineUntilMillis = scheduler.monotonicMillis() + INLINE_MILLIS;
            throw new TercetException(ErrorCode.NOT_READY, "the local copy failed: " + e.getMessage());
        }
    }

    /**
     * Compares the epochs gained with the time spent waiting for them. Time spent in the sink is not the path's fault.
     */
    private final class Headway {
        private long startCursor = cursor;
        private boolean wasBehind;
        private long waitedMillis;

        boolean isLosingGround(long justWaitedMillis) {
            waitedMillis += justWaitedMillis;
            // Each move wastes what was in flight, so when path after path is slow, the next gets longer.
            if (waitedMillis < PACE_MILLIS << Math.min(slowPaths, MAX_PACE_DOUBLINGS)) {
                return false;
            }
            ClusterRecord record = membership.record();
            boolean isBehind = routes.head() - cursor > record.epochs(1_000);
            boolean losing = wasBehind && isBehind && cursor - startCursor < record.epochs(waitedMillis * 5 / 4);
            wasBehind = isBehind && !losing;
            slowPaths = isBehind ? slowPaths : 0;
            startCursor = cursor;
            waitedMillis = 0;
            return losing;
        }
    }
}
