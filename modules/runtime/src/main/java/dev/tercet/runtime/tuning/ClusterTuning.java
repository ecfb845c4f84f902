package dev.tercet.runtime.tuning;

/** Gossip, failure detection and the agreed clock. */
public final class ClusterTuning extends DerivedSection {
    /** The pause before a failed slice or tally starts again, so that a lasting fault does not make it spin. */
    public final long partRestartMillis = vary(1_000, 500, 1_500);

    /** A clock that is read over a slower round trip is ignored. A reading may be off by half of this. */
    public final long clockRoundTripMillis = 1_500;

    /** The time is first set only when a quorum of clocks lies this close together. */
    public final long clockAgreementMillis = 1_000;

    /** The largest error that a stamp may have. Slow readings can explain this much, and the promise is 2 s. */
    public final long clockErrorMillis = clockRoundTripMillis;

    /** How long a reading of a clock counts. It outlasts a few lost rounds of gossip. */
    public final long clockReadingLifeMillis = 3_000;

    /** A step waits until every older reading has expired: at its own site, on the way, and at the site that heard it. */
    public final long clockStepDelayMillis = 2 * clockReadingLifeMillis + clockRoundTripMillis;

    /** T counts as stopped when it has not moved for this long, which is longer than any failover takes. */
    public final long stoppedMillis = deadlines.freshMillis * 2 / 3;

    ClusterTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
