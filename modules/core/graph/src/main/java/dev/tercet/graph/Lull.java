package dev.tercet.graph;

import dev.tercet.model.Sweep;

/**
 * A stretch of epochs in which no edge of a duty falls due, so that its steps of the sweep are skipped. Records cannot end
 * it early, since it is no longer than the window. A new era does, and so do edges that are copied from another duty.
 *
 * @param found the epoch in which the groups looked ahead
 */
record Lull(long found, long through) {
    static final Lull NONE = new Lull(0, 0);

    private static final int LEAST_STEPS = 64;
    private static final int MOST_STEPS = 1_024;

    /** The last epoch whose step is skipped. */
    long endUnder(Calendar calendar) {
        return found >= calendar.eraStart() ? through : 0;
    }

    /** How far the next look goes. What a group reads beyond another's first due edge is wasted, so it grows by degrees. */
    long nextReach(long epoch, Sweep sweep) {
        long steps = Math.clamp(2 * (through - found) / sweep.stride(), LEAST_STEPS, MOST_STEPS);
        return epoch + Math.min(sweep.window(), steps * sweep.stride());
    }
}
