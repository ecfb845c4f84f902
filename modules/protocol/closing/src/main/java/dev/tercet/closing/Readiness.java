package dev.tercet.closing;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;

/**
 * Decides whether a replica is near enough to the most advanced one to lead. One that has fallen behind copies epochs
 * instead of computing them, which is much cheaper.
 *
 * <p>Copying can fail to help, because the link is narrow or the other log is damaged. A replica that gains no ground
 * therefore computes for a while after all, if its site has no other replica that could.
 *
 * <p>It would compute from the end of its credits, and hold in memory whatever it has to undo of its change log. So while
 * that log gains ground ahead of the credits, they get time to follow.
 */
final class Readiness {
    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Backoff computingAnyway;
    private boolean isNear;
    private long markedMillis;
    private long markedBehindMillis = Long.MAX_VALUE;
    private long leastLogBehindMillis = Long.MAX_VALUE;

    Readiness(Scheduler scheduler, ClosingTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.computingAnyway = new Backoff(scheduler, tuning.gainMillis, tuning.maxComputingAnywayMillis);
        this.markedMillis = scheduler.monotonicMillis();
    }

    /**
     * @param behindMillis how far this replica trails the most advanced one that is ready
     * @param logBehindMillis how far its change log does, which is less if it is ahead of the credits
     * @param delayMillis for how long it has lacked its next epoch, which is less if empty epochs follow that
     * @param isNeeded whether no other replica at this site is ready
     */
    boolean isReady(long behindMillis, long logBehindMillis, long delayMillis, boolean isNeeded) {
        isNear = isNear
                ? Math.min(behindMillis, delayMillis) <= tuning.fallenBehindMillis
                : behindMillis <= tuning.caughtUpMillis;
        long now = scheduler.monotonicMillis();
        boolean logGains = logBehindMillis < Math.min(behindMillis, leastLogBehindMillis) - tuning.fallenBehindMillis;
        if (isNear || logGains) {
            computingAnyway.reset();
            leastLogBehindMillis = isNear ? Long.MAX_VALUE : logBehindMillis;
        }
        if (isNear || logGains || computingAnyway.isWaiting()) {
            markedMillis = now;
            markedBehindMillis = behindMillis;
        } else if (now - markedMillis >= tuning.gainMillis) {
            if (behindMillis >= markedBehindMillis) {
                computingAnyway.fail();
            }
            markedMillis = now;
            markedBehindMillis = behindMillis;
        }
        return isNear || isNeeded && computingAnyway.isWaiting();
    }
}
