package dev.tercet.platform.tuning;

/** How fast expired and erased edges leave, how erasures are listed, and how their bytes leave the disks. */
public final class ForgettingTuning extends DerivedSection {
    /** One erasure gets this much of each half second. That leaves room for ingest, and for a price that is too low. */
    public final long erasureShareMillis = 100;

    /** So many edges leave in that time if their far ends have no other contacts. No step has more. */
    public final int erasedPerStep = shrink(25_000, 4);

    /**
     * An erasure may run so many steps ahead of its share, so that an ordinary number leaves at once. Its booking outlasts
     * it by as many, which is less than a client goes on trying.
     */
    public final int erasureBurstSteps = 10;

    /** One that costs no more than this needs no booking. Its calls to the registry take longer than its work. */
    public final long unbookedErasureMillis = 10;

    /** So few contacts cannot cost more than that, so their rows are not sampled. */
    public final int unsampledContacts = shrink(100, 4);

    /** Each contact is taken to have this many, if the sample fails. */
    public final int assumedContacts = 100;

    /** What an intersection takes to search a hub's row for a number, to read one, and to debit a triangle (journal/erasure-price.md). */
    public final long searchNanos = 1_000;

    public final long readNanos = 10;
    public final long triangleNanos = 100;

    /** While counting stands still, it takes a step for this much of the lanes, which a small heap can remove at once. */
    public final long uncountedBytesPerStep = 4 << 20;

    /** Expiry is paced if more of one subscriber's edges would leave in one step. That is about a second's work. */
    public final int expiredPerRow = 1 << 17;

    /** Up to this many edges of a duty may fall due together, whatever they cost. */
    public final int unpacedEdges = shrink(10_000, 20);

    /** Edges that fall due under a running window were counted about as fast when they came, so more of them may. */
    public final int unpacedRunningEdges = shrink(1_000_000, 20);

    /** What removing one of an edge's two entries is taken to cost, until a leader has measured it. */
    public final int assumedMicrosPerEntry = shrink(4, 200_000);

    /** Paced departures take this share of a leader's time, which leaves room for ingest and for a wrong estimate. */
    public final int pacedOneIn = 3;

    /** Departures may take this much longer than their share of a period, since T has that much slack. */
    public final long toleratedWorkMillis = 2 * deadlines.refusalMillis;

    /** A paced period has more laps than this only for hubs. The simulation's are too small for that, so it varies this. */
    public final long leastPacedLaps = vary(1, 1, 3);

    /** A lap may read the whole graph. A paced one lasts this long, and a millisecond more for so many entries of a part. */
    public final long leastPacedLapMillis = 5_000;

    /** A node that is short of cores reads twice as many. A lap that would need more than that is paced. */
    public final int sweptPerMilli = 500;

    /** The ages are surveyed this many times in a period, or in a window if that is shorter, but not beyond a limit. */
    public final int surveysPerPeriod = 8;

    public final long leastSurveyMillis = 2_000;

    /** While T is late they are surveyed at least this often, since the cause may be edges that cost more than assumed. */
    public final long lateSurveyMillis = deadlines.freshMillis;

    /** Expiry is put off if T would need longer to cross a stop. It must be fresh within three times as long. */
    public final long crossingMillis = shrink(100_000, 2_000);

    /** What a step of the sweep is taken to cost in rounds and reports. It has taken this long on 0.7 of a core. */
    public final long assumedStepMillis = 100;

    /** The same for a step that a lull only tries. It has taken half as long with two million edges. */
    public final long assumedLullStepMillis = 1;

    /** After a long stop, T waits for a survey for up to this long, and a survey that failed is tried again as soon. */
    public final long pacerPollMillis = 500;

    /** A page of the list of erasures is full at about this many, which is 30 kB in the registry. */
    public final int erasuresPerPage = shrink(1_000, 8);

    /** The list keeps this many pages: 170,000 single erasures, or half a million that came in files. */
    public final int erasurePages = 512;

    /** Shards are rewritten this often within {@code erasure_s}. Erased entries need two, and the rest is for outages. */
    public final int rewritesPerBound = 4;

    /** A bookie replaces its files this often within {@code erasure_s}. Trimmed records need three, and each writes 140 MB. */
    private static final int PURGES_PER_BOUND = 24;

    /** A replay's batch has this long from its check against the erasures to its stamp. A lane decides within that. */
    public final long replayLeaseMillis = deadlines.refusalMillis;

    /** The lease is written only this often. An erasure during a replay waits for both together at most. */
    public final long renewLeaseMillis = 2_000;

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
