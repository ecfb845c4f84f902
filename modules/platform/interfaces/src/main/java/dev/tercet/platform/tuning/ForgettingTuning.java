package dev.tercet.platform.tuning;

/** Erasures: how fast their edges leave, how they are listed, and how their bytes leave the disks. */
public final class ForgettingTuning extends DerivedSection {
    /** An erasure takes a step for this many contacts. That is about a quarter of a second's work for one core. */
    public final int erasedPerStep = shrink(25_000, 4);

    /** A page of the list of erasures is full at about this many, which is 30 kB in the registry. */
    public final int erasuresPerPage = shrink(1_000, 8);

    /** The list keeps this many pages: 170,000 single erasures, or half a million that came in files. */
    public final int erasurePages = 512;

    /** Shards are rewritten this often within {@code erasure_s}. Erased entries need two, and the rest is for outages. */
    public final int rewritesPerBound = 4;

    /** A bookie replaces its files this often within {@code erasure_s}. Trimmed records need three, and each writes 140 MB. */
    private static final int PURGES_PER_BOUND = 24;

    /** The node that takes an erasure has this long to list it, before the lane's leader does. */
    public final long listingGraceMillis = deadlines.refusalMillis;

    /** A new cluster's horizon takes a step or two from its first epoch before the lanes have heard the time. */
    public final long foundingMillis = 60_000;

    ForgettingTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
    }

    /** The pause between two replacements of a bookie's files, and the least time that a file stays set aside. */
    public long purgeMillis(long erasureS) {
        return 1_000 * erasureS / PURGES_PER_BOUND;
    }
}
