package dev.tercet.platform.tuning;

/** Joining, publishing T, changes of plan and scrubbing. */
public final class EngineTuning extends DerivedSection {
    /** How fast a recount is assumed to build a graph, per thread. It is half of what was measured under full load. */
    public final long recountBytesPerThreadS = 1 << 20;

    /** The graph's growth during a recount is forecast from this much of its latest history. */
    public final int growthWindowS = 20;

    EngineTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
