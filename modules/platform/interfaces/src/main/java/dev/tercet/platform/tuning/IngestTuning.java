package dev.tercet.platform.tuning;

/** Lanes: stamping, saving and failing over. */
public final class IngestTuning extends DerivedSection {
    /** The time for a request or its reply to pass between two nodes of a site, or between a node and a producer. */
    public final long hopMillis = deadlines.refusalMillis / 50;

    /** A batch's whole time, two hops short of the promise. Every wait draws on it, so the waits cannot add up to more. */
    public final long replyMillis = deadlines.refusalMillis - 2 * hopMillis;

    /** The longest that a healthy log takes to confirm a batch. */
    public final long confirmMillis = deadlines.refusalMillis / 5;

    /** No attempt is started with less time left than this, since it could only end in doubt. */
    public final long lastAttemptMillis = confirmMillis / 2;

    /** A log that has confirmed nothing for this long has failed to find a new partner, and refuses batches at once. */
    public final long logStuckMillis = 2 * deadlines.lateMillis;

    /** Resends keep their stamp for at least an hour. Receipts are kept until T has passed them by twice that. */
    public final long keepReceiptsMillis = 2 * 3_600_000;

    /** The receipts that one lane keeps: about 100 MB, or 270 batches a second. */
    public final int maxReceipts = 2_000_000;

    IngestTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a batch can outwait the failover of its lane",
                deadlines.nodeSilenceMillis + 2 * confirmMillis,
                replyMillis);
    }
}
