package dev.tercet.platform.tuning;

/** A section whose values may be derived from the shared deadlines. */
abstract class DerivedSection extends Section {
    final Deadlines deadlines;

    DerivedSection(Draw draw, Deadlines deadlines) {
        super(draw);
        this.deadlines = deadlines;
    }
}
