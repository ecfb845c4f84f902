package dev.tercet.closing;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;

/**
 * Notices when a leader keeps reading pages that its node has no room for. It is then <i>disk-bound</i>, and shadow sites
 * stand by. The memory that it gains by that may end its reads, so it stays disk-bound for as long as it is busy.
 */
final class DiskLoad {
    private static final long SAMPLE_MILLIS = 1_000;

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Backoff spell;
    private long sampledMillis;
    private long sampledReads;
    private long sampledRecords;
    private int busySamples;
    private boolean isDiskBound;

    DiskLoad(Scheduler scheduler, ClosingTuning tuning) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.spell = new Backoff(scheduler, tuning.diskBoundMillis, tuning.maxDiskBoundMillis, tuning.diskBoundMillis);
        this.sampledMillis = scheduler.monotonicMillis();
    }

    /**
     * To be called several times a second.
     *
     * @param reads the pages that the replica's cache has read so far
     * @param records those that it has looked up so far
     * @param lacksCache whether it leads, and its node could not cache the files of all its hot replicas
     */
    void observe(long reads, long records, boolean lacksCache) {
        long elapsedMillis = scheduler.monotonicMillis() - sampledMillis;
        if (elapsedMillis >= SAMPLE_MILLIS) {
            long demand = Math.max(reads - sampledReads, isDiskBound ? records - sampledRecords : 0);
            boolean isBusy = lacksCache && 1_000 * demand >= tuning.diskBoundReadsPerS * elapsedMillis;
            busySamples = isBusy ? busySamples + 1 : 0;
            sampledMillis += elapsedMillis;
            sampledReads = reads;
            sampledRecords = records;
        }
        if (busySamples >= tuning.diskBoundSeconds && !spell.isWaiting()) {
            spell.fail();
        }
        // A gap between two spells, however short, would start the shadow's team, and divide the caches anew.
        isDiskBound = spell.isWaiting();
    }

    boolean isDiskBound() {
        return isDiskBound;
    }
}
