package dev.tercet.platform.tuning;

/** The replicated log that holds a lane. */
public final class LogTuning extends DerivedSection {
    LogTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
