package dev.tercet.engine;

import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import java.util.LongSummaryStatistics;

/** How far the lanes have got, as the {@link Horizon} sees it. */
record LaneTime(ClusterState state, Peers peers, AgreedClock clock) {
    /**
     * The middle one of three: the slowest lane, the fastest lane and this node's clock. So neither a stalled lane, nor
     * one that has run far ahead, nor a wrong clock can mislead it. It is never behind the slowest lane, which is as far
     * as anybody can compute.
     */
    long now(Progress present) {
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
