package dev.tercet.closing;

import dev.tercet.platform.Backoff;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ClosingTuning;

/** Notices when a leader keeps reading pages that its cache has no room for. It is then <i>disk-bound</i>. */
final class DiskLoad {
    private static final long SAMPLE_MILLIS = 1_000;

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Backoff spell;
    private long sampledMillis;
    private long sampledReads;
    private int busySamples;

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
     * @param lacksCache whether it leads, and its files are larger than its cache
     */
    void observe(long reads, boolean lacksCache) {
        long elapsedMillis = scheduler.monotonicMillis() - sampledMillis;
        if (elapsedMillis >= SAMPLE_MILLIS) {
            boolean isBusy = lacksCache && 1_000 * (reads - sampledReads) >= tuning.diskBoundReadsPerS * elapsedMillis;
            busySamples = isBusy ? busySamples + 1 : 0;
            sampledMillis += elapsedMillis;
            sampledReads = reads;
        }
        if (busySamples >= tuning.diskBoundSeconds && !spell.isWaiting()) {
            spell.fail();
        }
    }

    boolean isDiskBound() {
        return spell.isWaiting();
    }
}
