package dev.tercet.closing;

import dev.tercet.platform.tuning.ClosingTuning;

/** How far a duty has fallen behind the clock while its shadow site {@linkplain Standby stands by}. */
final class LostGround {
    private final ClosingTuning tuning;
    private final long epochMillis;
    private long slowestEpoch;
    /** The duty has lost as much ground as this is in the past. */
    private long keptUpMillis;
    /** The same against a site that computes two duties, and so goes at half the speed. */
    private long keptHalfSpeedMillis;

    LostGround(ClosingTuning tuning, long epochMillis, long nowMillis) {
        this.tuning = tuning;
        this.epochMillis = epochMillis;
        forget(nowMillis);
    }

    void forget(long nowMillis) {
        keptUpMillis = keptHalfSpeedMillis = nowMillis;
    }

    /**
     * Whether the shadow site should compute. A home site that is merely overloaded gets twice as long, because the
     * shadow would start from a cold cache, and take processors and memory from the duty whose home it is.
     *
     * @param slowest the epoch that every part has reached at both sites
     * @param atHome the same at the home site alone
     */
    boolean isTooMuch(long nowMillis, long slowest, long atHome) {
        // An epoch makes up only for the time that it covers, and a millisecond more, so that no drift of the clocks
        // adds up.
        long madeUpMillis = Math.max(0, slowest - slowestEpoch) * (epochMillis + 1);
        keptUpMillis = Math.min(nowMillis, keptUpMillis + madeUpMillis);
        keptHalfSpeedMillis = Math.min(nowMillis, keptHalfSpeedMillis + tuning.slowerFactor * madeUpMillis);
        slowestEpoch = slowest;
        boolean isMerelyOverloaded = nowMillis - keptHalfSpeedMillis <= tuning.stalledMillis
                && (atHome - slowest) * epochMillis <= tuning.stalledMillis / 2;
        return nowMillis - keptUpMillis > (isMerelyOverloaded ? 2 : 1) * tuning.stalledMillis;
    }
}
