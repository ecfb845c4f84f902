package dev.tercet.platform.tuning;

/** The graph's files and change logs: when they are rewritten, and how they are copied. */
public final class StoreTuning extends DerivedSection {
    /** How often a change log is synced. The lanes keep everything newer, so this only delays their trimming. */
    public final long syncMillis = vary(1_000, 500, 1_500);

    /** How much of a change log stays in memory, so that followers near the present never touch the disk. */
    public final long recentBytes = shrink(4L << 20, 2_000L);

    /** It is at most one byte in this many of the node's memory, since a node holds a dozen logs or so. */
    public final int recentDivisor = 128;

    /** Under load that is hardly one epoch, and every reader would go to the disk. So the latest few may take more. */
    public final long latestBytes = shrink(24L << 20, 2_000L);

    public final long latestEpochs = 8;

    /** The first limit in epochs, for a log that grows slowly. */
    public final long recentEpochs = shrink(200, 8);

    /** Every shard is rewritten at least this often, which bounds the change log and the life of an erased entry. */
    public final long rewriteMillis = shrink(6 * 3_600_000L, 20_000L);

    /** A change log starts this many files from one scheduled rewrite to the next, so that an idle log is trimmed too. */
    public final int logFilesPerRewrite = 6;

    /** Fewer changed entries are not worth a rewrite unless memory is short, since a delta is faster than a file. */
    public final long leastRewriteEntries = shrink(2_000_000, 150);

    /** A shard is rewritten once one entry in this many has changed, so each entry is written about three times. */
    public final int rewriteDivisor = 2;

    /** It is rewritten sooner if a restart would have to replay this many entries, about a second's work. */
    public final long replayEntries = 4_000_000;

    /** But not before one entry in this many has changed, which bounds the cost of rewriting a very large shard. */
    public final int largeRewriteDivisor = 25;

    /**
     * A node saves layers so that a restart or a waking replays at most this many changes on each thread. That takes 2 to
     * 5 s, or twice as long on a node that is half busy, and after two deaths T waits for it.
     */
    public final long unsavedEntriesPerThread = shrink(8_000_000L, 40L);

    /** When memory is short, a shard is packed once its loose changes take this share of its deltas' bytes. */
    public final double looseShare = 0.3;

    /** They must also take this much, since even an empty delta takes a little. */
    public final long leastPackedBytes = shrink(64 << 10, 2 << 10);

    /** The deltas' share of the graph's memory, at which new epochs wait for rewrites. The caches get the rest. */
    public final double deltaShare = 0.5;

    /** Rewrites begin at this share, so that epochs seldom have to wait. */
    public final double rewriteShare = 0.35;

    /** The caches may take what the deltas do not use of their share, except this much, which outlasts a few epochs. */
    public final double deltaSlackShare = 0.025;

    /** They leave at least this much, since an epoch's changes are no fewer on a small node. */
    public final long deltaSlackBytes = shrink(32 << 20, 32 << 10);

    /** Deltas that have filled their share are still left that slack, up to this share of the graph's memory. */
    public final double deltaHeadroomShare = 0.15;

    /** Both shares may grow by this much, as long as the caches keep enough to read ahead. */
    public final double extraDeltaShare = 0.3;

    /** They may shrink by this much while the caches are too small. */
    public final double spareDeltaShare = 0.15;

    /** They grow while rewrites for lack of memory go on for more than this much of the time, and otherwise shrink. */
    public final double rewritingShare = 0.1;

    /** At their fastest, they would grow by all of the memory in about this long. */
    public final long extraDeltaMillis = 30_000;

    /** A cache with room for less than this much of its files may hold half pages. */
    public final double halvedBelowShare = 0.9;

    /** It keeps from half of this to all of it for whole pages, if it can, so that every strand can read ahead. */
    public final long wholePageBytes = shrink(16 << 20, 16 << 10);

    /** A large cache keeps one part in this many for them, which holds what the next few epochs will read. */
    public final int wholePageDivisor = 32;

    /** So many pages are halved at a time in the background, which takes about 15 ms. */
    public final int halvedPages = shrink(512, 2);

    /** A leader reads this far ahead of its epochs, which is two full ones at their usual length. */
    public final long scoutedMillis = 1_000;

    /** It remembers what to read for this many times as far, in case it is late. */
    public final int scoutedLags = 8;

    /** Of each epoch it looks at this many bytes of records and hints, which is about two passes. */
    public final long scoutedBytes = shrink(2 << 20, 2_000);

    /** With less room for whole pages, most would be evicted before their turn. */
    public final long leastScoutedCacheBytes = shrink(32 << 20, 16 << 10);

    /** Beyond this load of the processors, no record is looked up twice to read early, and no follower fills half pages. */
    public final double mostEarlyLoad = 0.75;

    /** A call to a team mate costs about as much as reading this many rows. */
    public final int leastHintedRows = shrink(8, 1);

    /** When memory is short, a follower's files get this fraction of the cache that a leader's do. A sample must read ahead in it. */
    public final double followerCacheWeight = 0.03;

    /** A replica gives up its cache only once it has followed for this long, which outlasts a team's new start. */
    public final long settledFollowerMillis = deadlines.refusalMillis;

    /** The graph counts on this share of the node's budget, however large the tallies are. */
    public final double leastGraphShare = 0.25;

    /** Rewound shards are spilled to disk once they and the tallies take this share, well before the graph is down to its least. */
    public final double spillShare = 0.6;

    /** A replay takes at most this fraction of the budget from the log at a time. It grows a few times in a delta. */
    public final int replayDivisor = 256;

    /** A rewind takes this fraction at a time. It sizes the caches after each step, so its steps are larger. */
    public final int undoDivisor = 64;

    /** A node runs one rewrite at a time for this many of its threads, and leaves the others to new epochs. */
    public final int threadsPerRewrite = 2;

    /** A rewrite begins only if it will leave as many bytes free as it writes, or this many. */
    public final long spareDiskBytes = 256 << 20;

    /** Few copies run at a time, so that each ends before its source has been rewritten. */
    public final int concurrentCopies = 2;

    /** A copy asks for this many pages at a time, which is enough to fill a long link. */
    public final int copyPages = shrink(2_048, 2);

    /** Pages travel in messages of this many, because on a narrow link a large message looks like silence. */
    public final int messagePages = shrink(16, 1);

    /** The rate of all of a node's copies together. The lanes' fsyncs share its disk and its network. */
    public final long copyBytesPerMilli = 150_000;

    /** Copies from another site take this share of the link, divided among this site's nodes. */
    public final double copyLinkShare = 0.4;

    /** A move that restores redundancy may take this share instead, since it chases logs that grow with the load. */
    public final double urgentCopyLinkShare = 0.8;

    /** A copy from another site asks for this long's worth of its share at a time. That is over a round trip. */
    public final long copyBurstMillis = 300;

    /** A move keeps this fraction of its share when T is late, so that it ends even under a lasting overload. */
    public final double leastCopyPace = 0.125;

    /** A replica that is silent for this long is left for the next one. */
    public final long silenceMillis = deadlines.refusalMillis;

    /** The time allowed for a piece of a log doubles up to this, so that a large epoch can cross a narrow link. */
    public final long maxPatchMillis = 4 * deadlines.freshMillis;

    /** A replaced file stays readable for this long after another replica last asked for its pages. */
    public final long lingerMillis = 2 * silenceMillis;

    /** The pause before a repair, a copy or a rewrite that failed is tried again. */
    public final long retryMillis = vary(1_000, 500, 1_500);

    /** The pause before loading goes on after it has met damage or a full disk. */
    public final long interruptedMillis = deadlines.retryMillis;

    /** A follower whose feed has been quiet for this long asks the replicas what they have. */
    public final long quietMillis = deadlines.lateMillis;

    /** How soon a follower notices that it should stop. */
    public final long followLookMillis = 50;

    /** How often a storing replica asks its twin for new files. What changes meanwhile adds to its waking. */
    public final long mirrorMillis = vary(2_000, 1_000, 2_500);

    /** It wakes and writes its own files once it has failed to take one for this long. */
    public final long mirrorPatienceMillis = deadlines.freshMillis;

    /** A larger epoch is patched in pieces. They are large, since the other replica reads the whole epoch for each. */
    public final int patchPieceBytes = shrink(32 << 20, 4 << 10);

    /** How often replicas compare their content. */
    public final long compareMillis = shrink(10_000, 3_000);

    /** How often they also take a sample of the dates, which no checksum covers. That holds counting up for some milliseconds. */
    public final long dateSampleMillis = shrink(300_000, 5_000);

    /** A replica remembers its checksum at this many epochs, for replicas that are behind it. */
    public final int rememberedChecksums = 600;

    /** A longer row is not shipped unasked. Up to about a page, shipping costs less than reading it again later. */
    public final int longRow = shrink(1_024, 6);

    /**
     * A longer row is sliced over all parts. Shipping a shorter one takes well under a millisecond. This value and its two
     * neighbours shape the changes and messages that replicas compare, so a release that alters them needs a new format.
     */
    public final int hubRow = shrink(1 << 16, 24);

    /** How much one part ships in a round, which bounds its heap: the rows of about 10,000 new edges at degree 200. */
    public final int roundBytes = shrink(8 << 20, 2_000);

    /** Of an epoch's changes, this many entries are kept at 16 bytes each, as one pass makes them. The rest stay packed. */
    public final long looseEntries = shrink(1L << 19, 100L);

    StoreTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder("a larger shard waits for more changes", leastRewriteEntries, replayEntries);
    }
}
