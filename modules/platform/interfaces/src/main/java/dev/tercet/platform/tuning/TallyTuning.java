package dev.tercet.platform.tuning;

/** Totals, their history and their files. */
public final class TallyTuning extends DerivedSection {
    /** How often a tally syncs, trims and retries after a failure. Slices keep the credits that are not yet synced. */
    public final long maintenanceMillis = vary(1_000, 500, 1_500);

    /** The most credits or log entries that are fetched, applied or scrubbed in one step. It bounds the heap they take. */
    public final long stepBytes = shrink(4L << 20, 1_000L);

    /** The log starts a new file at this size. A repair rewrites one file, and applies nothing meanwhile. */
    public final long segmentBytes = shrink(64L << 20, 5_000L);

    /** A snapshot is taken after this many entries, however small, since their headers stay in memory until then. */
    public final int maxEntriesSinceSnapshot = shrink(50_000, 12);

    /** A snapshot copies this many records at a time. Other tasks wait meanwhile, for well under a millisecond. */
    public final int snapshotFrameRecords = shrink(4_096, 12);

    /** Subscribers' history is kept this much longer than promised, for callers whose watermark is a little old. */
    public final long historySlackMillis = 2 * deadlines.freshMillis;

    /** A surge window that nobody has asked about for this long is dropped. Consoles ask far more often. */
    public final long windowIdleMillis = 60_000;

    /** Further queries are refused while this many wait, so that a slow disk cannot fill the heap with them. */
    public final int maxWaitingQueries = 512;

    /** How long a query waits for a replica to reach its epoch: about the usual gap between two replicas. */
    public final long catchUpWaitMillis = deadlines.lateMillis / 3;

    /** A replica that is further behind than this refuses the query at once, so that the caller tries another. */
    public final long farBehindMillis = deadlines.freshMillis / 3;

    /** How long a call from one tally to another may take. It is repeated if it fails. */
    public final long callTimeoutMillis = deadlines.freshMillis / 3;

    /** A full copy starts again from nothing, so it is given up only after twice that silence. */
    public final long copySilenceMillis = 2 * callTimeoutMillis;

    /** When both replicas lack credits, a slice that has just restarted gets this long to supply them before a recount. */
    public final long sliceGraceMillis = deadlines.lateMillis;

    /** A replica that is down gets this long to come back before a recount, which costs far more than a restart. */
    public final long replicaGraceMillis = 20_000;

    TallyTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder("only a replica that is nearly there is waited for", catchUpWaitMillis, farBehindMillis);
        requireOrder(
                "a recount waits for a retry, and longer for a restart",
                deadlines.retryMillis,
                sliceGraceMillis,
                replicaGraceMillis);
    }
}
