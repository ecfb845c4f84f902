package dev.tercet.platform.tuning;

/** Answering questions. */
public final class QueryTuning extends DerivedSection {
    QueryTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
