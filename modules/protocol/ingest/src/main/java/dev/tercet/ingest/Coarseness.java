package dev.tercet.ingest;

import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Report;
import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.List;

/**
 * Decides which epochs a lane stamps batches into. An epoch with records costs every part some rounds of messages,
 * however few the records are, and an empty one costs none. So while T is late, stamps are <i>coarse</i>: the first
 * epoch of each step stays open for the whole step, and the others stay empty. A backlog then comes in larger epochs, in
 * which each record is cheaper.
 *
 * <p>Every seal costs each feed a message. So an idle cluster seals once a step too, but its stamps stay fine.
 *
 * <p>The choice is in the lane's log, so all readers see the same epochs. Lanes that choose differently only cost time.
 */
final class Coarseness {
    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final Settings settings;
    private long coarseUntilMillis;
    private long records;
    private long recordsChangedMillis;

    Coarseness(Platform platform, Settings settings) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.settings = settings;
        this.coarseUntilMillis = settings.parts() >= tuning.alwaysCoarseFromParts ? Long.MAX_VALUE : Long.MIN_VALUE;
        this.recordsChangedMillis = scheduler.monotonicMillis();
    }

    /** To be called several times a second, with T's age. */
    void observe(long lagMillis) {
        if (lagMillis > tuning.coarseFromMillis) {
            coarseUntilMillis = Math.max(coarseUntilMillis, scheduler.monotonicMillis() + tuning.coarseForMillis);
        }
    }

    /** To be called several times a second, with the reports of all live nodes. */
    void observe(List<Report> reports) {
        long taken = 0;
        for (Report report : reports) {
            for (LaneReport lane : report.lanes()) {
                taken += lane.records();
            }
        }
        if (taken != records) {
            records = taken;
            recordsChangedMillis = scheduler.monotonicMillis();
        }
    }

    /** The newest epoch that takes no more batches, given the newest that has ended. */
    long sealable(long ended) {
        return scheduler.monotonicMillis() < coarseUntilMillis ? endOfStepBy(ended) : ended;
    }

    /** The newest epoch to seal if no batch does, given the newest that has ended. */
    long worthSealing(long ended) {
        boolean isIdle = scheduler.monotonicMillis() - recordsChangedMillis >= tuning.idleAfterMillis;
        return isIdle ? endOfStepBy(ended) : sealable(ended);
    }

    private long endOfStepBy(long epoch) {
        return epoch - (epoch + 1) % settings.stepEpochs();
    }
}
