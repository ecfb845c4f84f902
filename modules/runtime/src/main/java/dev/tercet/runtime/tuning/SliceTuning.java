package dev.tercet.runtime.tuning;

/** Deduplication, closing triangles and the files of the graph. */
public final class SliceTuning extends DerivedSection {
    SliceTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
