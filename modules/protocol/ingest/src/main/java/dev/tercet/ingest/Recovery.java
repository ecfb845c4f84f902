package dev.tercet.ingest;

import dev.tercet.platform.tuning.AdmissionTuning;

/**
 * <b>A lane that was flowing may work off a pause of T at once.</b> The {@link BacklogLimit} holds batches back during a
 * pause, since an overload begins alike. Afterwards its measure of the speed includes the pause, and would let the queue
 * in so slowly that records waited for seconds after T was fresh again (journal/pauses-and-admission.md).
 *
 * <p>So for a moment the lane may hold nearly twice its usual backlog, at that measure or its earlier speed, whichever is less. If
 * counting has really become slow, the measure shows it, and T still stays fresh.
 */
final class Recovery {
    private final AdmissionTuning tuning;
    private double promptPerMilli;
    private long promptUntilMillis = Long.MIN_VALUE;
    private double perMilli;
    private long tookMillis = 1;
    private long untilMillis = Long.MIN_VALUE;

    Recovery(AdmissionTuning tuning) {
        this.tuning = tuning;
    }

    /** Only while no batch is kept out. A flood keeps its lane full from the start, and so gets no recovery. */
    void passedPromptly(long nowMillis, long records, long waitedMillis) {
        promptPerMilli = (double) records / waitedMillis;
        promptUntilMillis = nowMillis + tuning.periodMillis;
    }

    void passedLate(long nowMillis, long records, long waitedMillis) {
        perMilli = Math.min(promptPerMilli, (double) records / waitedMillis);
        tookMillis = waitedMillis;
        if (nowMillis < promptUntilMillis) {
            untilMillis = nowMillis + tuning.grantMillis;
        }
    }

    /** @param overdueMillis how much longer than usual T has stood still again */
    long records(long nowMillis, long overdueMillis) {
        return nowMillis < untilMillis
                ? (long) (perMilli * tuning.recoveryBacklogMillis * tookMillis / (tookMillis + 3 * overdueMillis))
                : 0;
    }
}
