package dev.tercet.feed;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.FeedTuning;
import java.util.Arrays;

/**
 * Tells how long a reader should wait for its next message. Silences from one site add up across streams that break
 * early. The limit doubles each time that it is reached, so that a chunk gets through even if every route is narrow.
 */
final class SilenceCheck {
    private final Scheduler scheduler;
    private final int ownSite;
    private final Backoff nearLimit;
    private final Backoff farLimit;
    private final long[] silentMillis;
    private final long[] endedMillis;

    SilenceCheck(Platform platform, int ownSite, int sites) {
        FeedTuning tuning = platform.tuning().feed();
        long nearMillis = platform.tuning().deadlines().nodeSilenceMillis;
        this.scheduler = platform.scheduler();
        this.ownSite = ownSite;
        this.nearLimit = new Backoff(platform.scheduler(), nearMillis, tuning.maxSilenceFactor * nearMillis);
        this.farLimit = new Backoff(
                platform.scheduler(), tuning.wanSilenceMillis, tuning.maxSilenceFactor * tuning.wanSilenceMillis);
        this.silentMillis = new long[sites];
        this.endedMillis = new long[sites];
    }

    /** To be called before each wait. A silence that ended long ago says nothing about the route any more. */
    long remainingMillis(int site) {
        if (scheduler.monotonicMillis() - endedMillis[site] > 2 * limit(site).millis()) {
            forget(site);
        }
        return limit(site).millis() - silentMillis[site];
    }

    /** @param hadEpochs whether it was more than a heartbeat or part of an epoch */
    void heard(int site, long waitedMillis, boolean hadEpochs) {
        silentMillis[site] = 0;
        if (hadEpochs && waitedMillis < limit(site).millis() / 4) {
            long beforeMillis = limit(site).millis();
            limit(site).succeed();
            if (limit(site).millis() < beforeMillis) {
                // Silences that were allowed under the longer limit would use up the shorter one at once.
                Arrays.fill(silentMillis, 0);
            }
        }
    }

    /** Adds a wait that ended without a message, and returns whether the limit has been reached. */
    boolean addSilence(int site, long waitedMillis) {
        silentMillis[site] += waitedMillis;
        endedMillis[site] = scheduler.monotonicMillis();
        if (remainingMillis(site) > 0) {
            return false;
        }
        silentMillis[site] = 0;
        limit(site).fail();
        return true;
    }

    /** For a silence that says nothing about the route, such as a dead node's. */
    void forget(int site) {
        silentMillis[site] = 0;
    }

    private Backoff limit(int site) {
        return site == ownSite ? nearLimit : farLimit;
    }
}
