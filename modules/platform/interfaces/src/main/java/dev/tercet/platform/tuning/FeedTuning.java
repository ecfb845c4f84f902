package dev.tercet.platform.tuning;

/** Feeds between sites and between nodes. */
public final class FeedTuning extends DerivedSection {
    FeedTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }
}
