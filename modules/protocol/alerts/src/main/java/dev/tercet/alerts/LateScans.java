package dev.tercet.alerts;

import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;

/**
 * Lets the scans go back further than the history, over which T leaps at the end of a long outage. The logs are held for
 * them as for an export. New rings wait meanwhile, so that lasts only while the scans are gaining ground.
 */
final class LateScans {
    /** Scans beyond the history must cover time at least this many times as fast as it passes. */
    private static final int LEAST_SPEED = 2;

    /** Of the longest hold that is allowed. The rest leaves the scans time to get going. */
    private static final double HELD_SHARE = 0.9;

    private final Scheduler scheduler;
    private final ClusterState state;
    private final AgreedClock clock;
    private final Network network;
    private final Timetable timetable;
    private final long graceMillis;
    private long through;
    private long giveUpMillis;

    LateScans(Platform platform, Membership membership, Timetable timetable) {
        this.scheduler = platform.scheduler();
        this.state = membership.state();
        this.clock = membership.clock();
        this.network = membership.network();
        this.timetable = timetable;
        this.graceMillis = platform.tuning().alerts().lateMillis;
        this.giveUpMillis = scheduler.monotonicMillis() + graceMillis;
    }

    /** To be called at least once in every step, also while T stands still. */
    void note(long scannedThrough, long newest) {
        long now = scheduler.monotonicMillis();
        long behindMillis = newest - scannedThrough;
        giveUpMillis = behindMillis <= timetable.wayBackMillis()
                ? now + graceMillis
                : Math.min(now + graceMillis, giveUpMillis + (scannedThrough - through) / LEAST_SPEED);
        through = scannedThrough;
        long dueMillis = Math.max(behindMillis, clock.nowMillis() - through);
        if (through > 0
                && now < giveUpMillis
                && dueMillis > Math.max(timetable.wayBackMillis() / 2, 2 * timetable.stepMillis())) {
            // A hold that reaches back too far, as to an old backup, would lapse as soon as T leaps.
            long longestMillis =
                    (long) (HELD_SHARE * 1_000 * state.exportHolds().longestS());
            state.exportHolds()
                    .renewEverywhere(network, epochNeededAfter(Math.max(through, clock.nowMillis() - longestMillis)));
        }
    }

    /** Whether the next window can be scanned. */
    boolean mayGoOn() {
        return earliest() <= through + timetable.windowS() * 1000L;
    }

    /** The earliest stamp that can be scanned thanks to a hold, or {@link Long#MAX_VALUE}. */
    long earliest() {
        long held = state.exportHolds().oldest();
        return held == Long.MAX_VALUE || scheduler.monotonicMillis() >= giveUpMillis
                ? Long.MAX_VALUE
                : state.record().settings().stampOf(held) + 2_000L * timetable.windowS();
    }

    /** For when no replica has kept what they need. */
    void giveUp() {
        giveUpMillis = scheduler.monotonicMillis();
    }

    private long epochNeededAfter(long stamp) {
        return state.record().settings().epochAt(stamp - timetable.windowS() * 1000L);
    }
}
