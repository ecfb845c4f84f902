package dev.tercet.platform.tuning;

/** Lanes: stamping, saving and failing over. */
public final class IngestTuning extends DerivedSection {
    /** The time for a request or its reply to pass between two nodes of a site, or between a node and a producer. */
    public final long hopMillis = deadlines.refusalMillis / 50;

    /** A batch's whole time, two hops short of the promise. Every wait draws on it, so the waits cannot add up to more. */
    public final long replyMillis = deadlines.refusalMillis - 2 * hopMillis;

    /** If a node is so busy that the batch's task has not ended by now, the thread that has read it replies instead. */
    public final long lastReplyMillis = deadlines.refusalMillis - hopMillis / 2;

    /** The longest that a healthy log takes to confirm a batch. */
    public final long confirmMillis = deadlines.refusalMillis / 5;

    /** Over a narrow link it takes up to this long: a full window, and the batch that has overdrawn it. */
    public final long slowConfirmMillis = 2 * confirmMillis;

    /** The node's log says where a batch spent its time if it took longer than this, which is twice the longest round trip. */
    public final long slowBatchMillis = confirmMillis / 2;

    /** It does so at most this often, since all batches are slow in an overload. */
    public final long slowBatchLineMillis = deadlines.refusalMillis;

    /** No attempt is started with less time left than this, since it could only end in doubt. */
    public final long lastAttemptMillis = confirmMillis / 2;

    /** A log that has confirmed nothing for this long has failed to find a new partner, and refuses batches at once. */
    public final long logStuckMillis = 2 * deadlines.lateMillis;

    /** How long an overloaded node waits for a lane's leader to say whether a large batch is worth reading. */
    public final long roomCheckMillis = 1_000;

    /** For this long a leader remembers which batch a look-up has denied. Gossip has spread a later seal long before. */
    public final long keepDenialsMillis = 2 * deadlines.refusalMillis;

    /** A node whose batch was turned away after a denial gets this long to hear of a later seal, and to try again. */
    public final long passOnAgainMillis = replyMillis / 2;

    /** A deposed leader waits from once to twice this long, so that gossip can name its successor first. */
    public final long deposedMillis = vary(2_000, 1_500, 3_000);

    /** A node whose takeover was fenced gives its rival as long as it took itself, but no more than this. */
    public final long rivalMillis = deadlines.freshMillis;

    /** A node leaves a failover to each better candidate for this long. The second must still keep T fresh. */
    public final long nextCandidateMillis = deadlines.freshMillis * 2 / 3;

    /** Lanes are spread evenly again only after this long without a change, since each move is a short pause. */
    public final long rebalanceMillis = vary(30_000, 20_000, 40_000);

    /** A node that leads no lane reviews the cluster's health after this long for each node, up to gossip's own pace. */
    public final long reviewMillisPerNode = 4;

    /** A lane's successor waits this long before it prepares its log, so that readers hear of it and connect. */
    public final long announceMillis = confirmMillis;

    /** It waits up to this long for the takeover of the receipts' log, which takes five round trips. */
    public final long prepareMillis = 2 * confirmMillis;

    /** A leader that has lost that log goes on for this long, since a successor is about to ask for the lane. */
    public final long successorMillis = prepareMillis + 3 * confirmMillis;

    /** In a new cluster, a node waits this long for its neighbours to start before it takes their lanes. */
    public final long foundingMillis = 8_000;

    /** A batch is stamped only if its lane's link can carry it in this time. The feeds then carry it once more. */
    public final long carryMillis = deadlines.lateMillis;

    /** For this long a lane goes by what it has measured of that link. */
    public final long uplinkMemoryMillis = deadlines.freshMillis * 2 / 3;

    /** Every link is taken to carry this much, which is 0.5 Mbit/s, so that small batches need no measurement. */
    public final long leastUplinkBytesPerS = 64 << 10;

    /** So the lanes of a site may together have this much on their way, whatever becomes of the link. */
    public final long safeUplinkBytes = leastUplinkBytesPerS * carryMillis / 1_000;

    /** While an operator accepts a loss, no node leads that lane for at most this long. It takes a dozen round trips. */
    public final long standBackMillis = deadlines.freshMillis;

    /** The lanes of a site that is out of reach go to its partner after this long. A short cut is not worth two moves. */
    public final long siteAwayMillis = shrink(12_000, 1_000);

    /** Once T is this old, lanes stamp only one epoch in each step. By then, moves have already given way. */
    public final long coarseFromMillis = deadlines.freshMillis / 6;

    /** So they do once a team is busy for more than this share of its time, since it then works any delay off slowly. */
    public final int coarseFromBusyPercent = 60;

    /** They go on doing so until neither has held for this long. */
    public final long coarseForMillis = deadlines.freshMillis * 2 / 3;

    /** Once no lane has had a record for this long, each seals a whole step of epochs at a time. */
    public final long idleAfterMillis = shrink(2 * deadlines.freshMillis, 2_000);

    /** A lane starts a new ledger this often, since only whole ledgers can be trimmed. */
    public final long ledgerMillis = shrink(30_000, 3_000);

    /** Or at this size, which bounds what a repair has to copy at once. */
    public final long maxLedgerBytes = 256 << 20;

    /** A lane serves this much of its past from memory, which covers every reader while T is fresh. */
    public final long feedCacheMillis = shrink(deadlines.freshMillis * 4 / 3, 3_000);

    /** Bounds that memory. It is about half a minute of a lane at full rate. */
    public final long feedCacheBytes = shrink(32 << 20, 2_000);

    /** Chunks are small, so that a reader on a starved link gets one before it gives up and asks again. */
    public final int chunkBytes = shrink(128 << 10, 1_000);

    /** The readers of old epochs whose read-ahead is kept: two or three for each site. */
    public final int maxReplays = 12;

    /** A reader's read-ahead is dropped when it has not come back for this long. */
    public final long replayIdleMillis = 10_000;

    /** A read from a bookie of the same site gets this long, before the edges are fetched across the WAN instead. */
    public final long localReadMillis = 1_000;

    /** The planner sees about the last twenty minutes of a lane's traffic. */
    public final long trafficHalfLifeMillis = 600_000;

    /** New receipts are copied to their log this often. Fewer records make a failover faster. */
    public final long saveReceiptsMillis = vary(2_000, 1_000, 3_000);

    /** Without new receipts their log is still written this often, since the lane is trimmed only behind it. */
    public final long idleReceiptsMillis = 5_000;

    /** Receipts are small and live for hours, so their ledgers are long. */
    public final long receiptLedgerMillis = 1_800_000;

    /** A ledger of receipts is closed sooner at this size, which is 210,000 receipts. */
    public final long receiptLedgerBytes = 8 << 20;

    /** Resends keep their stamp for at least an hour. Receipts are kept until T has passed them by twice that. */
    public final long keepReceiptsMillis = 2 * 3_600_000;

    /** The receipts' log is trimmed in steps of this length, since each costs up to 2 MB of records. */
    public final long trimReceiptsMillis = 600_000;

    /** No stop or outage keeps a receipt for longer, so that nothing stays for ever in a cluster that seldom runs. */
    public final long maxReceiptAgeMillis = 90 * 86_400_000L;

    /** A longer time between two records of receipts does not count towards their age. A failover is much shorter. */
    public final long receiptsPauseMillis = 12 * idleReceiptsMillis;

    /** The receipts that one lane keeps: about 120 MB, or 270 batches a second. */
    public final int maxReceipts = 2_000_000;

    /** A lane keeps this many offsets for one token's name. A new one then replaces that name's longest unmoved. */
    public final int maxOffsets = 20_000;

    /** And this many for all names, in about 24 MB. A name that has used up its share of them is refused. */
    public final int maxOffsetsOfAll = 3 * maxOffsets;

    /** One name's offsets may add this to a lane's log of receipts: 170 MB in two hours, or 1,000 partitions a second. */
    public final long offsetBytesPerS = 24_000;

    /** An answer with more offsets than this takes milliseconds of a node's turn, and so waits for the ones before it. */
    public final int fewOffsets = 1_000;

    /** At this pace, such answers take about a fifth of the turn. */
    public final int offsetsToldPerS = 100_000;

    /** The heap that a record takes while it is encoded: itself, two copies for the sort, and the output. */
    public final long encodingBytesPerRecord = 64;

    /** Large batches that are being encoded share this part of the heap. On a small heap, they go one at a time. */
    public final int encodingHeapDivisor = 8;

    /** A batch of up to this size takes half a megabyte to encode, and never waits for larger ones. */
    public final int smallEncodingRecords = 10_000;

    IngestTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a batch can outwait the failover of its lane",
                deadlines.nodeSilenceMillis + 2 * confirmMillis,
                replyMillis);
        requireOrder(
                "a failover is left to the best candidate while it can still succeed",
                replyMillis,
                nextCandidateMillis,
                deadlines.freshMillis - deadlines.nodeSilenceMillis - confirmMillis);
        requireOrder("receipts are saved before their lane needs trimming", saveReceiptsMillis, idleReceiptsMillis);
    }
}
