package dev.tercet.platform.tuning;

/** How long I/O errors are retried before the node halts. */
public final class DiskTuning extends DerivedSection {
    /** Long enough for a burst of connections to pass, or for a storage path to fail over. */
    public final long patienceMillis = 2 * deadlines.freshMillis;

    /** Most errors pass at once, so the first retry comes soon. The pause then doubles. */
    public final long firstPauseMillis = 10;

    /** A disk that works again is noticed before T is late. */
    public final long longestPauseMillis = deadlines.lateMillis / 6;

    /** This many attempts are made however long they take, since one can outlast all the patience. */
    public final int leastAttempts = 5;

    DiskTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder("pauses grow within the patience", firstPauseMillis, longestPauseMillis, patienceMillis);
    }
}
