package dev.tercet.ingest;

import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The batches that a lane's leader has lately told a look-up are not saved. A batch that another node passed on before
 * then may still be on its way or waiting for its turn, and must not be saved any more.
 *
 * <p>No clock says which came first. The other node tells what it had last {@link Heard} of the lane, and a seal that it
 * had heard of was made before it passed the batch on. If it is still at work on the batch, it soon passes it on again.
 * Look-ups wait for that, so that a series of them cannot keep the batch out.
 */
final class Denials {
    /** The term of the lane's leader, and the last epoch that it had sealed. */
    record Heard(long term, long sealed) {}

    /** @param quietUntilMillis null until a batch has been turned away */
    private record Denial(
            long sealed, long atMillis, @Nullable Long quietUntilMillis) {}

    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final long term;
    private final SequencedMap<BatchId, Denial> recent = new LinkedHashMap<>();

    /** Stands for all the denials that are no longer told apart. */
    private long olderSealed = Long.MIN_VALUE;

    Denials(Scheduler scheduler, IngestTuning tuning, long term) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.term = term;
    }

    void add(BatchId batch, long sealed) {
        long nowMillis = scheduler.monotonicMillis();
        recent.putLast(batch, new Denial(sealed, nowMillis, null));
        while (nowMillis - recent.firstEntry().getValue().atMillis > tuning.keepDenialsMillis) {
            olderSealed = recent.pollFirstEntry().getValue().sealed;
        }
    }

    /** Whether the batch may have been denied since then. An earlier leader's denials are not known. */
    boolean turnsAway(BatchId batch, Heard heard) {
        Denial denial = recent.get(batch);
        if (heard.term == term && heard.sealed > (denial == null ? olderSealed : denial.sealed)) {
            return false;
        }
        if (denial != null && denial.quietUntilMillis == null) {
            long untilMillis = scheduler.monotonicMillis() + tuning.passOnAgainMillis;
            recent.put(batch, new Denial(denial.sealed, denial.atMillis, untilMillis));
        }
        return true;
    }

    /** Whether the batch has just been turned away, and may be passed on again. */
    boolean expects(BatchId batch) {
        Denial denial = recent.get(batch);
        return denial != null
                && denial.quietUntilMillis != null
                && scheduler.monotonicMillis() < denial.quietUntilMillis;
    }
}
