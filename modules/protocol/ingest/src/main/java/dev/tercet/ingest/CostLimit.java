package dev.tercet.ingest;

import dev.tercet.api.Ingest;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Refuses a batch that would hold T back by itself. An epoch cannot be split, so once it is saved that is too late. */
final class CostLimit {
    private final Platform platform;
    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final long maxSteps;
    private final long costlySteps;
    private final Scales scales;
    private final ToLongFunction<Ingest.Batch> stamps;

    /**
     * @param contacts how many each subscriber has
     * @param stamps of a batch that has a producer; fails with NOT_FOUND if it is not saved
     */
    CostLimit(
            Platform platform,
            int parts,
            Function<List<Long>, Map<Long, Long>> contacts,
            ToLongFunction<Ingest.Batch> stamps) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.maxSteps = parts * tuning.batchStepsPerPart;
        this.costlySteps = Math.min(maxSteps, parts * tuning.batchStepsPerThread * platform.threads());
        this.scales = new Scales(platform, contacts);
        this.stamps = stamps;
    }

    /** Returns the steps of a costly batch. Any other gets 0, since the number of its records says enough. */
    long check(Ingest.Batch batch, Deadline deadline) {
        int records = batch.records().size();
        long steps = scales.steps(batch, deadline);
        long ordinarySteps = records * tuning.costlyRecordSteps;
        long limit = Math.clamp(ordinarySteps, costlySteps, maxSteps);
        if (steps <= limit) {
            return steps > ordinarySteps ? steps : 0;
        } else if (isSaved(batch, deadline)) {
            return 0;
        }
        platform.counters().increment(Counter.COST_REFUSALS);
        throw new TercetException(
                ErrorCode.TOO_LARGE,
                "this batch links so many subscribers who have many contacts that counting it would delay all"
                        + " answers; send it in batches of at most " + Math.max(1, records * costlySteps / steps / 2)
                        + " records, each once the watermark has passed the one before");
    }

    /** The most that a costly batch may have. */
    long costlySteps() {
        return costlySteps;
    }

    /** A resend must get its stamp, although its own edges have made it look costlier since. */
    boolean isSaved(Ingest.Batch batch, Deadline deadline) {
        if (batch.producer() == null) {
            return false;
        }
        try {
            scheduler.await(platform.scope().async(() -> stamps.applyAsLong(batch)), deadline.remainingMillis());
            return true;
        } catch (TercetException failure) {
            // One that is forgotten would be saved anew.
            if (failure.code() == ErrorCode.NOT_FOUND || failure.code() == ErrorCode.HISTORY_GONE) {
                return false;
            }
            throw new TercetException(
                    ErrorCode.NOT_READY, "cannot tell whether this batch is a resend: " + failure.getMessage());
        }
    }
}
