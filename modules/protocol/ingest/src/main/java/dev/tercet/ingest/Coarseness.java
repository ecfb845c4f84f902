package dev.tercet.ingest;

import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;

/**
 * Decides which epochs a lane stamps batches into. An epoch with records costs every part some rounds of messages,
 * however few the records are, and an empty one costs nothing. So while T is late, stamps are <i>coarse</i>: the first
 * epoch of each step stays open for the whole step, and the others stay empty. A backlog then comes in larger epochs, in
 * which each record is cheaper.
 *
 * <p>The choice is in the lane's log, so all readers see the same epochs. Lanes that choose differently only cost time.
 */
final class Coarseness {
    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final Settings settings;
    private long coarseUntilMillis;

    Coarseness(Platform platform, Settings settings) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.settings = settings;
        this.coarseUntilMillis = settings.parts() >= tuning.alwaysCoarseFromParts ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    /** To be called several times a second, with T's age. */
    void observe(long lagMillis) {
        if (lagMillis > tuning.coarseFromMillis) {
            coarseUntilMillis = Math.max(coarseUntilMillis, scheduler.monotonicMillis() + tuning.coarseForMillis);
        }
    }

    /** The newest epoch to seal, given the newest that has ended. */
    long sealable(long ended) {
        return scheduler.monotonicMillis() < coarseUntilMillis ? ended - (ended + 1) % settings.stepEpochs() : ended;
    }
}
