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
 */
final class Readiness {
    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Backoff computingAnyway;
    private boolean isNear;
    private long markedMillis;
    private long markedBehindMillis = Long.MAX_VALUE;

    Readiness(Scheduler scheduler, ClosingTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.computingAnyway = new Backoff(scheduler, tuning.gainMillis, tuning.maxComputingAnywayMillis);
        this.markedMillis = scheduler.monotonicMillis();
    }

    /**
     * @param behindMillis how far this replica trails the most advanced one that is ready
     * @param isNeeded whether no other replica at this site is ready
     */
    boolean isReady(long behindMillis, boolean isNeeded) {
        isNear = behindMillis <= (isNear ? tuning.fallenBehindMillis : tuning.caughtUpMillis);
        long now = scheduler.monotonicMillis();
        if (isNear) {
            computingAnyway.reset();
        }
        if (isNear || computingAnyway.isWaiting()) {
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
