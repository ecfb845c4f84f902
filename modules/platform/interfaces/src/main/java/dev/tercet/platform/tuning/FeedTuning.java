package dev.tercet.platform.tuning;

/** Feeds between sites and between nodes. */
public final class FeedTuning extends DerivedSection {
    /**
     * A source with nothing new sends an empty chunk this often, so that silence always means a fault. It is longer than a
     * step of coarse epochs, or it would double their messages.
     */
    public final long heartbeatMillis = 650;

    /** How often a reader looks for a better route while its stream is silent or loses ground. */
    public final long reviewMillis = vary(250, 200, 300);

    /** How often while the stream keeps pace with the clock. Nothing waits for that, and a review is costly. */
    public final long calmReviewMillis = 4 * reviewMillis;

    /** A neighbour whose next message is this much later than usual is asked whether it still runs. */
    public final long overdueMillis = 50;

    /** A silence is looked into after this long. Neither a death nor a slow link would be known sooner. */
    public final long suspectSilenceMillis = 3 * reviewMillis;

    /** A replica or a reader that trails the newest epoch by more than this is behind. */
    public final long behindMillis = 1_000;

    /** A reader returns to a nearer site only once that has kept up for this long. In an overload, sites take the lead in turn. */
    public final long keepUpMillis = deadlines.freshMillis / 3;

    /** The silence after which a reader leaves a link that is already known to be slow. */
    public final long slowLinkSilenceMillis = 1_000;

    /** The silence after which a reader leaves a stream from another site. It allows for TCP's first resends. */
    public final long wanSilenceMillis = deadlines.freshMillis / 6;

    /** The silence timeouts double up to this factor, so that a chunk gets through even if every route is narrow. */
    public final int maxSilenceFactor = 16;

    /** Throughput is judged over two such spells. Three stages may reroute in turn, and T must stay fresh. */
    public final long throughputMillis = deadlines.freshMillis / 10;

    /** The spells double up to this, since each change of route wastes what was in flight. */
    public final long maxThroughputMillis = 4 * throughputMillis;

    /** How long a reader avoids a node that fell silent or stalled. By then gossip knows whether it is down. */
    public final long avoidSilentNodeMillis = deadlines.nodeSilenceMillis + 500;

    /** How long a reader avoids a node that refused it, most likely because its role is just starting. */
    public final long avoidRefusingNodeMillis = 500;

    /** How long edges are fetched in full after this site's own copy of a lane could not be read. */
    public final long inlineMillis = vary(5_000, 2_000, 10_000);

    /** A reader's steps are sized to take this long. T moves only between steps. */
    public final long stepMillis = 500;

    /** A smaller step would be mostly overhead. */
    public final long minStepBytes = shrink(64 << 10, 1_000);

    /**
     * A part that credits more subscribers than this in a half-epoch sends its rows <i>in bulk</i>, beside the feed. Up to
     * here they take about 100 MB of heap on their way. All replicas must agree on it.
     */
    public final int mostCreditRows = shrink(1 << 22, 1_500);

    /** Rows in bulk are stored and sent in pieces of this many, which is about 100 kB. */
    public final int bulkPieceRows = shrink(1 << 15, 20);

    /** A chunk ends with the epoch that takes it past this size. */
    public final int chunkBytes = shrink(1 << 20, 1_000);

    /** Within a site, a larger chunk goes in pieces. A stream decodes several messages ahead, whatever their size. */
    public final int localPieceBytes = 2 << 20;

    /** Chunks cross a link in pieces of this size, because on a narrow link a large message looks like silence. */
    public final int pieceBytes = shrink(32 << 10, 200);

    /** The same on a link that is known to be slow, where a dozen feeds may share a tenth of a megabit. */
    public final int slowLinkPieceBytes = Math.min(pieceBytes, 2 << 10);

    /** What a merge buffers of each feed: one chunk to work on and one on its way. A gateway buffers twice that. */
    public final long readAheadBytes = 2L * chunkBytes;

    /** A gateway keeps what was read, up to this size, for readers at its site that are a little behind. */
    public final long cacheBytes = shrink(24 << 20, 2_000);

    /** It also keeps it for at least this long, which covers any reader while T is fresh. */
    public final long cacheMillis = shrink(deadlines.freshMillis, 3_000);

    /** A reader this little ahead of a gateway's fetch waits for it, and does not start a second one. */
    public final long joinAheadMillis = 2_000;

    /** A fetch without readers goes on this long, since they may be just reconnecting. */
    public final long idleFetchMillis = deadlines.refusalMillis;

    /** A log on disk starts a new file at this size. A restart reads one file, and a repair rewrites one. */
    public final long logFileBytes = shrink(64L << 20, 1_500L);

    /** How many files' indexes a log keeps in memory: enough for several readers at different places. */
    public final int cachedLogIndexes = shrink(8, 3);

    FeedTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a healthy stream is never silent for long enough to be left",
                heartbeatMillis,
                slowLinkSilenceMillis,
                2 * heartbeatMillis,
                deadlines.nodeSilenceMillis,
                wanSilenceMillis,
                deadlines.lateMillis);
    }
}
