package dev.tercet.feed;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CopyThrottle;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Deadlines;
import dev.tercet.platform.tuning.FeedTuning;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one feed from a cursor. Only the cursor says what comes next, so a change of route can neither skip nor repeat
 * an epoch. The route changes when {@link Routes} has a better one, which these failures bring about:
 *
 * <ul>
 *   <li>The stream breaks, or its replica has stalled: the reader avoids that node for a moment.
 *   <li>A neighbour's next message is overdue, and it does not answer a ping either: it is the last choice until it does.
 *   <li>The stream is silent ({@link SilenceCheck}) or too slow ({@link ThroughputCheck}): it reports the link.
 * </ul>
 */
final class Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);

    private final Feeds feeds;
    private final Scheduler scheduler;
    private final Deadlines deadlines;
    private final FeedTuning tuning;
    private final Counters counters;
    private final int site;
    private final long epochMillis;
    private final FeedId feed;
    private final Want want;
    private final Consumer<Chunk> sink;
    private final Routes routes;
    private final SilenceCheck silence;
    private final ThroughputCheck throughput;
    private long cursor;

    /** The longest of the recent waits for a message. */
    private long usualWaitMillis;

    private long inlineUntilMillis = Long.MIN_VALUE;

    /** @param sink may wait, which holds the feed back */
    Subscription(
            Platform platform,
            ClusterState state,
            Feeds feeds,
            Routes routes,
            Want want,
            long after,
            Consumer<Chunk> sink) {
        this.feeds = feeds;
        this.scheduler = platform.scheduler();
        this.deadlines = platform.tuning().deadlines();
        this.tuning = platform.tuning().feed();
        this.counters = platform.counters();
        this.site = state.site();
        this.epochMillis = state.record().settings().epochMs();
        this.feed = want.feed();
        this.want = want;
        this.cursor = after;
        this.sink = sink;
        this.routes = routes;
        this.silence = new SilenceCheck(platform, state.site(), Regions.MAX);
        this.throughput = new ThroughputCheck(platform, epochMillis);
    }

    /** Returns only if the next epochs have been trimmed at every source, with the error that says so. */
    TercetException run() {
        Routes.Route last = null;
        while (true) {
            Optional<Routes.Route> best = routes.best();
            if (best.isEmpty()) {
                scheduler.sleep(deadlines.pollMillis);
                continue;
            }
            if (last != null && !last.equals(best.get())) {
                counters.increment(Counter.FEED_REROUTES);
            }
            last = best.get();
            try {
                follow(last);
            } catch (TercetException e) {
                if (e.code() == ErrorCode.TRIMMED && !routes.hasOthersAfterTrim(last)) {
                    return e;
                }
                LOG.debug("Lost {} from {}: {}", feed, last.node(), e.getMessage());
                routes.avoidNode(
                        last,
                        e.code() == ErrorCode.NO_REPLY ? tuning.avoidSilentNodeMillis : tuning.avoidRefusingNodeMillis);
                scheduler.sleep(deadlines.pollMillis / 2);
            }
        }
    }

    /** Returns when there is a better way to get the feed, or a burst is over. */
    private void follow(Routes.Route route) {
        CopyThrottle throttle = feeds.throttle();
        boolean inBackground = routes.crossesWan(route) && isInBackground();
        CopyThrottle.Burst burst =
                inBackground ? throttle.awaitOldEpochs(route.site(), want.readingPart()) : throttle.unlimited();
        try {
            follow(route, burst, inBackground);
        } catch (TercetException ended) {
            if (!burst.isSpent() || ended.code() != ErrorCode.NO_REPLY) {
                throw ended;
            }
        } finally {
            burst.end();
        }
    }

    private boolean isInBackground() {
        return feeds.isLeftBehind(feed, cursor);
    }

    private void follow(Routes.Route route, CopyThrottle.Burst burst, boolean inBackground) {
        boolean byReference = mayUseReferences(route);
        Pull pull = new Pull(
                feed,
                want.tags(),
                want.share(),
                cursor,
                route.role(),
                route.role() == Pull.Role.RELAY ? route.fromSite() : FeedSource.NO_SITE,
                byReference ? site : FeedSource.NO_SITE,
                pieceBytes(route),
                burst.bytes());
        long reviewedMillis = scheduler.monotonicMillis();
        long reviewedCursor = cursor;
        long advancedMillis = reviewedMillis;
        Pieces pieces = new Pieces();
        Set<String> dialled = new HashSet<>();
        throughput.restart(cursor);
        try (Network.Inbound<Chunk> stream = feeds.connect(route.node(), pull)) {
            while (true) {
                long askedMillis = scheduler.monotonicMillis();
                Chunk chunk = pieces.join(next(stream, route));
                long waitedMillis = scheduler.monotonicMillis() - askedMillis;
                boolean advances = chunk.through() > cursor;
                burst.add(chunk.bytes());
                if (advances) {
                    feeds.notePassed(feed, chunk.through());
                    sink.accept(byReference ? resolve(chunk) : chunk);
                    cursor = chunk.through();
                    routes.advanced(route, cursor);
                    advancedMillis = scheduler.monotonicMillis();
                }
                routes.successors(route).stream().filter(dialled::add).forEach(feeds::dial);
                long now = scheduler.monotonicMillis();
                if (!pieces.isMidEpoch()
                        && now - advancedMillis > deadlines.nodeSilenceMillis
                        && routes.leadsToStalledReplica(route)) {
                    // The other replicas may never get far ahead, if they have stopped too.
                    routes.avoidNode(route, tuning.avoidSilentNodeMillis);
                }
                if (routes.crossesWan(route)
                        && !inBackground
                        && throughput.isTooSlow(cursor, waitedMillis, () -> routes.isBehind(route))) {
                    reportSlow(route, "too slow");
                }
                // Leaving now would mean fetching a large epoch all over again, by a route that may be no wider.
                boolean finishesEpoch = pieces.isMidEpoch()
                        && !advances
                        && (now - advancedMillis < tuning.maxThroughputMillis || !routes.hasSoundRoute());
                long unreviewedMillis = now - reviewedMillis;
                boolean keepsPace = advances && (cursor - reviewedCursor + 1) * epochMillis >= unreviewedMillis;
                if (unreviewedMillis >= (keepsPace ? tuning.calmReviewMillis : tuning.reviewMillis) && !finishesEpoch) {
                    reviewedMillis = now;
                    reviewedCursor = cursor;
                    if (byReference != mayUseReferences(route)
                            || (routes.crossesWan(route) && inBackground != isInBackground())
                            || routes.hasBetterThan(route)) {
                        return;
                    }
                }
            }
        }
    }

    private int pieceBytes(Routes.Route route) {
        if (!routes.crossesWan(route)) {
            return Integer.MAX_VALUE;
        }
        return routes.beginsWithSlowLink(route) ? tuning.slowLinkPieceBytes : tuning.pieceBytes;
    }

    private Chunk next(Network.Inbound<Chunk> stream, Routes.Route route) {
        long askedMillis = scheduler.monotonicMillis();
        try {
            Chunk chunk = nextUnlessReplaced(stream, route, silence.remainingMillis(route.site()));
            long waitedMillis = scheduler.monotonicMillis() - askedMillis;
            silence.heard(route.site(), waitedMillis, chunk.through() > cursor);
            usualWaitMillis = Math.clamp(waitedMillis, usualWaitMillis * 15 / 16, tuning.suspectSilenceMillis);
            if (routes.crossesWan(route)) {
                counters.fetch(feed.kind().content, chunk.bytes());
            }
            return chunk;
        } catch (TercetException e) {
            // Only a live node's silence says anything about the route.
            if (e.code() != ErrorCode.NO_REPLY || !routes.isAlive(route)) {
                silence.forget(route.site());
            } else if (silence.addSilence(route.site(), scheduler.monotonicMillis() - askedMillis)
                    && routes.crossesWan(route)) {
                reportSlow(route, "silent");
            }
            throw e;
        }
    }

    /** A stream from a dead or stalled node, or over a link known to be slow, is left as soon as there is a better one. */
    private Chunk nextUnlessReplaced(Network.Inbound<Chunk> stream, Routes.Route route, long limitMillis) {
        long beganMillis = scheduler.monotonicMillis();
        // A healthy stream has a message within the first wait, and so never costs a timer.
        long waitMillis = Math.clamp(limitMillis, tuning.reviewMillis, tuning.suspectSilenceMillis);
        if (routes.leadsToNeighbour(route) || routes.leadsToLane(route)) {
            waitMillis = Math.min(waitMillis, Math.max(usualWaitMillis, epochMillis) + tuning.overdueMillis);
        }
        // Every part waits for a lane, and its successor is ready within a few round trips.
        for (; ; waitMillis = routes.leadsToLane(route) ? deadlines.pollMillis : tuning.reviewMillis) {
            long askedMillis = scheduler.monotonicMillis();
            try {
                return stream.next(waitMillis);
            } catch (TercetException e) {
                long now = scheduler.monotonicMillis();
                boolean timedOut = e.code() == ErrorCode.NO_REPLY && now - askedMillis >= waitMillis / 2;
                if (!timedOut || now - beganMillis >= limitMillis || isReplaced(route, now - beganMillis)) {
                    throw e;
                }
            }
        }
    }

    private boolean isReplaced(Routes.Route route, long silentMillis) {
        boolean isOverSlowLink = silentMillis >= tuning.slowLinkSilenceMillis
                && routes.beginsWithSlowLink(route)
                && routes.hasSoundRoute();
        return (isOverSlowLink
                        || !routes.isAlive(route)
                        || routes.isSuperseded(route)
                        || (routes.leadsToNeighbour(route) && routes.findsStalled(route)))
                && routes.hasBetterThan(route);
    }

    private void reportSlow(Routes.Route route, String symptom) {
        LOG.info("The feed {} from {} is {}; looking for another route", feed, route.node(), symptom);
        routes.reportSlow(route);
    }

    private boolean mayUseReferences(Routes.Route route) {
        return routes.crossesWan(route)
                && feed.kind() == FeedId.Kind.LANE
                && scheduler.monotonicMillis() >= inlineUntilMillis;
    }

    private Chunk resolve(Chunk chunk) {
        try {
            return feeds.references().resolve(chunk, want.tags());
        } catch (TercetException e) {
            counters.increment(Counter.LOCAL_COPY_FAILURES);
            inlineUntilMillis = scheduler.monotonicMillis() + tuning.inlineMillis;
            throw new TercetException(ErrorCode.NOT_READY, "the local copy failed: " + e.getMessage());
        }
    }
}
