package dev.tercet.closing;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a replica is near enough to the most advanced one to lead. One that has fallen behind copies epochs
 * instead of computing them, which is much cheaper.
 *
 * <p>Once it has caught up, it would only fall behind again, starve the tallies beside it, and make its team start over.
 * So it has a spell of <i>relief</i>, in which it goes on copying for as long as the other site can do the work alone.
 *
 * <p>Copying can fail to help, because the link is narrow or the other log is damaged. A replica that gains no ground
 * therefore computes for a while after all, if its site has no other replica that could.
 */
final class Readiness {
    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Backoff computingAnyway;
    private final Backoff relief;
    private boolean isNear;
    private long markedMillis;
    private long markedBehindMillis = Long.MAX_VALUE;

    Readiness(Scheduler scheduler, ClosingTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.computingAnyway = new Backoff(scheduler, tuning.gainMillis, tuning.maxComputingAnywayMillis);
        this.relief = new Backoff(scheduler, tuning.reliefMillis, tuning.maxReliefMillis, tuning.maxReliefMillis);
        this.markedMillis = scheduler.monotonicMillis();
    }

    /**
     * @param behindMillis how far this replica trails the most advanced one that is ready
     * @param isNeeded whether no other replica at this site is ready
     * @param isCovered whether another site has a whole team, and that keeps T from getting old
     */
    boolean isReady(long behindMillis, boolean isNeeded, BooleanSupplier isCovered) {
        boolean wasNear = isNear;
        isNear = behindMillis <= (isNear ? tuning.fallenBehindMillis : tuning.caughtUpMillis);
        if (wasNear && !isNear && !relief.isWaiting()) {
            relief.fail();
        }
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
                relief.reset();
            }
            markedMillis = now;
            markedBehindMillis = behindMillis;
        }
        return isNear ? !(relief.isWaiting() && isCovered.getAsBoolean()) : isNeeded && computingAnyway.isWaiting();
    }
}
