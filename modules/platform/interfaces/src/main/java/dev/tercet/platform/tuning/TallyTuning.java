package dev.tercet.platform.tuning;

/** Totals, their history and their files. */
public final class TallyTuning extends DerivedSection {
    /** How often a tally syncs, trims and retries after a failure. Graphs keep the credits that are not yet synced. */
    public final long maintenanceMillis = vary(1_000, 500, 1_500);

    /** The most credits or log entries that are fetched, applied or scrubbed in one step. It bounds the heap they take. */
    public final long stepBytes = shrink(4L << 20, 1_000L);

    /** The log starts a new file at this size. A repair rewrites one file, and applies nothing meanwhile. */
    public final long segmentBytes = shrink(64L << 20, 5_000L);

    /** A snapshot is taken after this many entries, however small, since their headers stay in memory until then. */
    public final int maxEntriesSinceSnapshot = shrink(50_000, 12);

    /** A node's tallies keep at most its memory divided by this. The graphs need the rest for deltas and pages. */
    public final int memoryDivisor = shrink(2, 4_096);

    /** A smaller piece of a tally is not worth a scratch file, and stays in memory. */
    public final long spillsFromBytes = shrink(128L << 10, 1L);

    /** The headers of a long log leave the heap in pages of this many, which is enough for one to spill. */
    public final int pageEntries = shrink(1_200, 2);

    /** A snapshot copies this many records at a time. Other tasks wait meanwhile, for well under a millisecond. */
    public final int snapshotFrameRecords = shrink(4_096, 12);

    /** Subscribers' history is kept this much longer than promised, for callers whose watermark is a little old. */
    public final long historySlackMillis = 2 * deadlines.freshMillis;

    /** A surge window that nobody has asked about for this long is dropped. Consoles ask far more often. */
    public final long windowIdleMillis = 60_000;

    /** The log is folded into the days at most this often, if the history allows. Each fold syncs up to 17 files. */
    public final long leastFoldMillis = deadlines.refusalMillis;

    /** A ranking over days begins with so many candidates from the files, and as many from the log. */
    public final int leastDayDepth = shrink(1_024, 1);

    /** Further queries are refused while this many wait, so that a slow disk cannot fill the heap with them. */
    public final int maxWaitingQueries = 512;

    /** How long a query waits for a replica to reach its epoch: about the usual gap between two replicas. */
    public final long catchUpWaitMillis = deadlines.lateMillis / 3;

    /** A replica that is further behind than this refuses the query at once, so that the caller tries another. */
    public final long farBehindMillis = deadlines.freshMillis / 3;

    /** How long a call from one tally to another may take. It is repeated if it fails. */
    public final long callTimeoutMillis = deadlines.freshMillis / 3;

    /** The log is not trimmed for this long after another replica has asked for a piece, since it will ask for more. */
    public final long lingerMillis = 2 * callTimeoutMillis;

    /** The most that one replica sends to another in one message, so that even a slow link is never silent for long. */
    public final int copyBytes = shrink(256 << 10, 500);

    /** A larger entry goes from replica to replica in pieces, and by way of the disk. */
    public final int largeEntryBytes = shrink(4 << 20, 2_000);

    /** A copy asks this often for one piece before it is given up. With the pauses, that outlasts a reroute. */
    public final int copyAttempts = 4;

    /** A replica that gets no credits for this long, and needs some that may have been dropped, turns to the others. */
    public final long creditsLateMillis = deadlines.lateMillis / 3;

    /** A second replica that has left its twin works for itself for this long, since each turn opens every feed again. */
    public final long aloneMillis = deadlines.refusalMillis;

    /** A replica that nobody could help for this long says so. Nodes that are merely restarting take less. */
    public final long stuckMillis = deadlines.freshMillis / 3;

    /** How often a tally in which nothing changes notes that on disk. Logs that are kept meanwhile hold nothing. */
    public final long quietMarkMillis = vary(5_000, 1_000, 5_000);

    TallyTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder("only a replica that is nearly there is waited for", catchUpWaitMillis, farBehindMillis);
        requireOrder("a replica is stuck only after a retry", creditsLateMillis + maintenanceMillis, stuckMillis);
    }
}
