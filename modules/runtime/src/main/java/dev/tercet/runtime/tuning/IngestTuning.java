package dev.tercet.runtime.tuning;

/** Lanes: stamping, saving and failing over. */
public final class IngestTuning extends DerivedSection {
    IngestTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
