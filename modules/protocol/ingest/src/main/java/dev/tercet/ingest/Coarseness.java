package dev.tercet.ingest;

import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.Usage;
import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which epochs a lane stamps batches into. An epoch with records costs every part some rounds of messages,
 * however few the records are, and an empty one costs none. So while T is late or a team is busy, stamps are <i>coarse</i>: the first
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
    private long coarseUntilMillis = Long.MIN_VALUE;
    private long records;
    private long recordsChangedMillis;

    Coarseness(Platform platform, Settings settings) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().ingest();
        this.settings = settings;
        this.recordsChangedMillis = scheduler.monotonicMillis();
    }

    /** To be called several times a second, with T's age. */
    void observe(long lagMillis) {
        if (lagMillis > tuning.coarseFromMillis) {
            coarsen();
        }
    }

    /**
     * The same for the nodes of one site. A team's leaders are busy together, but for a twin that loses its race, so the
     * median speaks for them. That follows all that makes an epoch dear: many parts, slow hosts and cold caches.
     */
    void observeSite(Stream<Usage> nodes) {
        int[] percents = nodes.filter(usage -> !usage.stagePercents().isEmpty())
                .mapToInt(Usage::busyPercent)
                .sorted()
                .toArray();
        if (percents.length > 0 && percents[(percents.length - 1) / 2] > tuning.coarseFromBusyPercent) {
            coarsen();
        }
    }

    private void coarsen() {
        coarseUntilMillis = scheduler.monotonicMillis() + tuning.coarseForMillis;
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
