package dev.tercet.log;

import dev.tercet.platform.tuning.LogTuning;
import org.jspecify.annotations.Nullable;

/**
 * <b>A log shuns the bookie that keeps stalling it,</b> though each stall is too short for a failover, and the machine seems well.
 * The shunned one changes only after a calm spell. So a lossy link, behind which every bookie stalls, costs one move and not
 * one for each of them (journal/lane-handover.md).
 */
final class Stalls {
    private final LogTuning tuning;
    private @Nullable String shunned;
    private @Nullable String last;
    private long sinceMillis;
    private long calmFromMillis = Long.MIN_VALUE;
    private boolean wasCalm;

    Stalls(LogTuning tuning) {
        this.tuning = tuning;
    }

    /** To be called several times a second, while the log is stalled by this node alone. */
    void note(String node, long nowMillis) {
        boolean isCalm = nowMillis >= calmFromMillis;
        wasCalm |= isCalm;
        calmFromMillis = nowMillis + tuning.stallMemoryMillis;
        if (isCalm || !node.equals(last)) {
            last = node;
            sinceMillis = nowMillis;
        } else if (wasCalm && nowMillis - sinceMillis >= tuning.slowMillis) {
            // One stall that lasts so long ends in a failover, so this is another.
            shunned = node;
            wasCalm = false;
        }
    }

    boolean shuns(String node) {
        return node.equals(shunned);
    }
}
