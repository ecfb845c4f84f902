package dev.tercet.runtime.tuning;

/** Joining, publishing T, changes of plan and scrubbing. */
public final class EngineTuning extends DerivedSection {
    EngineTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
