package dev.tercet.engine;

import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Schedule;
import java.util.LongSummaryStatistics;

/**
 * Keeps the {@link Schedule}'s horizon ahead of the lanes, and gives new rules their epoch. A horizon that is too near
 * holds T back, and one that is too far delays every change of rules, since it can never move back.
 */
record Horizon(ClusterState state, Peers peers, AgreedClock clock, long leadMillis) {
    /** Whether the schedule is worth a write of its own. Otherwise it moves along with T. */
    boolean isDue(Progress present) {
        return hasNewRules(present)
                || present.schedule().horizon() < now(present) + state.record().epochs(leadMillis * 3 / 4);
    }

    Schedule next(Progress present) {
        ClusterRecord record = state.record();
        Schedule schedule = hasNewRules(present) ? present.schedule().withNextRules() : present.schedule();
        return schedule.reaching(now(present) + record.epochs(leadMillis))
                .from(present.archived()
                        - record.epochs(1000L * record.settings().historyS()));
    }

    private boolean hasNewRules(Progress present) {
        return state.record().newestRules().number() > present.schedule().newest();
    }

    /**
     * The middle one of three: the slowest lane, the fastest lane and this node's clock. So neither a stalled lane, nor
     * one that has run far ahead, nor a wrong clock can mislead it. It is never behind the slowest lane, which is as far
     * as anybody can compute.
     */
    private long now(Progress present) {
        ClusterRecord record = state.record();
        LongSummaryStatistics sealed = new LongSummaryStatistics();
        for (int site = 0; site < record.sites(); site++) {
            for (int lane = 0; lane < record.settings().lanesPerSite() && !record.isRetired(site); lane++) {
                peers.lane(site, lane)
                        .ifPresent(from -> sealed.accept(from.report().sealed()));
            }
        }
        long byClock = record.settings().epochAt(clock.nowMillis());
        long middle = sealed.getCount() == 0 ? 0 : Math.clamp(byClock, sealed.getMin(), sealed.getMax());
        return Math.max(present.watermark(), middle);
    }
}
