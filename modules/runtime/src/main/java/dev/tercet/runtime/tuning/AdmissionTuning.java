package dev.tercet.runtime.tuning;

/** Backpressure: when batches are held back or refused. */
public final class AdmissionTuning extends DerivedSection {
    AdmissionTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
