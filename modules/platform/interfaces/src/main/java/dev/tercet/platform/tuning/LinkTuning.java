package dev.tercet.platform.tuning;

/** The health of links, relays and backoff. */
public final class LinkTuning extends DerivedSection {
    LinkTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
