package dev.tercet.platform.tuning;

/** How long I/O errors are retried before the node halts, and how fast stored data is scrubbed. */
public final class DiskTuning extends DerivedSection {
    /** Long enough for a burst of connections to pass, or for a storage path to fail over. */
    public final long retryTimeoutMillis = 2 * deadlines.freshMillis;

    /** Most errors pass at once, so the first retry comes soon. The pause then doubles. */
    public final long firstPauseMillis = 10;

    /** A disk that works again is noticed before T is late. */
    public final long longestPauseMillis = deadlines.lateMillis / 6;

    /** This many attempts are made however long they take, since one can take longer than the whole timeout. */
    public final int leastAttempts = 5;

    /** The rate of all routine checks of a node together. It is gentle, since the lanes' fsyncs share the disk. */
    public final long routineScrubBytesPerMilli = 16_000;

    /** The rate for data that is not verified. An operator may be waiting for it before restarting the next node. */
    public final long urgentScrubBytesPerMilli;

    /** Data rests this many times as long as a routine check of it takes, so the disk is idle most of the time. */
    public final int scrubRestFactor = 9;

    /** Small data is checked this often, since that costs almost nothing. */
    public final long minScrubRestMillis = 30_000;

    /** Even the largest data is checked again after a day. */
    public final long maxScrubRestMillis = 86_400_000;

    /** The longest rest, and two days for the check itself, which is enough for 2.7 TB a node. */
    public final long scrubOverdueMillis = 3 * maxScrubRestMillis;

    /** The pause before a failed check runs again. Redundancy is not whole until one succeeds, so it is short. */
    public final long scrubRetryMillis = 1_000;

    DiskTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        urgentScrubBytesPerMilli = draw.readBackRate(128_000);
        requireOrder("pauses grow within the timeout", firstPauseMillis, longestPauseMillis, retryTimeoutMillis);
        requireOrder(
                "a check is not overdue while it rests",
                scrubRetryMillis,
                minScrubRestMillis,
                maxScrubRestMillis,
                scrubOverdueMillis);
    }
}
