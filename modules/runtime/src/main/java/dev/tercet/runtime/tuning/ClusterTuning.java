package dev.tercet.runtime.tuning;

/** Gossip, failure detection and the agreed clock. */
public final class ClusterTuning extends DerivedSection {
    /** The pause before a failed slice or tally starts again, so that a lasting fault does not make it spin. */
    public final long partRestartMillis = vary(1_000, 500, 1_500);

    ClusterTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
