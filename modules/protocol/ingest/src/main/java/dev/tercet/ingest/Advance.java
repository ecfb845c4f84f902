package dev.tercet.ingest;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.Report;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.List;

/**
 * <b>A cluster that is well takes the first second of a sudden load on trust.</b> Its speed shows only when T passes
 * those records, and the {@link BacklogLimit} needs several such rounds to grow from nothing.
 *
 * <p>An acknowledged batch cannot be given back, so the advance is small enough for records that cost dozens of times
 * the usual. There is none while T is late, for minutes after records have been counted late, or on a graph that is
 * beyond memory, whose speed hangs on its caches.
 */
final class Advance {
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final ClusterState state;
    private final int threads;
    private long distrustedUntilMillis = Long.MIN_VALUE;
    private long records;

    Advance(Platform platform, ClusterState state) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.state = state;
        this.threads = platform.threads();
    }

    /**
     * To be called several times a second.
     *
     * @param heldRecords those of all lanes that T has yet to pass
     * @param live the reports of all nodes that are up
     */
    void observe(long lagMillis, long heldRecords, List<Report> live) {
        long nowMillis = scheduler.monotonicMillis();
        if (heldRecords > 0 && lagMillis >= tuning.busiestBacklogMillis) {
            distrustedUntilMillis = nowMillis + tuning.distrustMillis;
        }
        boolean isWell = lagMillis < tuning.caughtUpMillis
                && nowMillis >= distrustedUntilMillis
                && live.stream().allMatch(Advance::fitsInMemory);
        int lanes = LaneId.all(state.record()).size();
        records = isWell ? tuning.advanceRecords(threads) * Math.min(live.size(), lanes) / lanes : 0;
    }

    /** How many records each lane may hold above T, whatever it has measured. No batch may overdraw this. */
    long records() {
        return records;
    }

    private static boolean fitsInMemory(Report node) {
        return node.graphs().stream().mapToLong(GraphReport::diskBytes).sum() <= node.memoryBudgetBytes();
    }
}
