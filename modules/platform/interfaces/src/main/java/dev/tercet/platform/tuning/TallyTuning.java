package dev.tercet.platform.tuning;

/** Totals, their history and their files. */
public final class TallyTuning extends DerivedSection {
    TallyTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
