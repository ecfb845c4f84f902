package dev.tercet.platform.tuning;

/** Deduplication, closing triangles and the files of the graph. */
public final class SliceTuning extends DerivedSection {
    /** A log starts a new file at this size and for no other reason. A restart reads one file, and a repair rewrites one. */
    public final long logFileBytes = shrink(64L << 20, 1_500L);

    /** How many files' indexes a log keeps in memory: enough for several readers at different places. */
    public final int cachedLogIndexes = shrink(8, 3);

    /** How often a first-seen log is synced. The lanes keep everything newer, so this only delays their trimming. */
    public final long syncMillis = vary(1_000, 500, 1_500);

    /** How much of a first-seen log stays in memory, so that readers near the present never touch the disk. */
    public final long recentBytes = shrink(16L << 20, 2_000L);

    /** The same limit in epochs, for a log that grows slowly. */
    public final long recentEpochs = shrink(200, 8);

    /** The most packed edges that enter the graph at once. Larger steps are cheaper by the edge, but make T leap. */
    public final long stepBytes = shrink(2L << 20, 1_000L);

    /** How far deduplication may run ahead of counting: one step in hand while the next is made. */
    public final long aheadBytes = 2 * stepBytes;

    /** The pause between attempts to fill the gaps in a log, each of which asks every replica. */
    public final long repairRetryMillis = vary(1_000, 500, 1_500);

    /** How long a replica gets to send a patch at first. A silent one holds up the repair for this long. */
    public final long patchTimeoutMillis = deadlines.refusalMillis;

    /** What that timeout grows to, so that a large epoch can cross a narrow link. */
    public final long maxPatchTimeoutMillis = 4 * deadlines.freshMillis;

    /** While a gap cannot be filled, the pause before the whole log is read again in search of others. */
    public final long rescrubMillis = 4 * deadlines.freshMillis;

    /** A log of another replica that sends nothing for this long is given up, and the lanes get as long a turn. */
    public final long archiveSilenceMillis = 8_000;

    /** Other logs that are this far ahead are read instead of the lanes, since they have no repeats. */
    public final long farAheadMillis = shrink(25_000, 3_000);

    /** They are read until they are only this far ahead, so that the reader does not switch back and forth. */
    public final long stillAheadMillis = shrink(5_000, 1_000);

    /** How long a recount pauses before each step while T is late, to leave the processors to the answers. */
    public final long giveWayMillis = 2_000;

    /** Credits are kept this much longer than the tallies need, so that a slower replica need not copy from a faster. */
    public final long creditSlackMillis = 5_000;

    /** Credits beyond this size move from memory to disk. */
    public final long creditMemoryBytes = shrink(96L << 20, 8_000L);

    /** So do credits that have waited this long, which happens only while a site is away. */
    public final long creditMemoryMillis = shrink(20_000, 1_000);

    /** Snapshots and credits leave this much of the disk free: twice what ingest needs to find. */
    public final long spareDiskBytes = 1L << 30;

    /** How often a slice considers taking a snapshot. */
    public final long snapshotLookMillis = shrink(10_000, 1_000);

    /** A snapshot is written in pieces of this size. */
    public final int snapshotPieceBytes = shrink(2 << 20, 1_000);

    /** The pause between pieces. It limits a snapshot to 20 MB/s, since the lanes' fsyncs share the disk. */
    public final long snapshotPieceMillis = shrink(100, 10);

    /** A slice that is this far behind the present pauses its snapshot, well before T is late. */
    public final long busyLagMillis = deadlines.lateMillis * 2 / 3;

    /** A search through at most this many epochs of the log runs at once. Longer ones queue, and share one scan. */
    public final long shortScanEpochs = shrink(100, 8);

    /** How long a question waits for a replica to reach the epoch asked about, before the other replica is tried. */
    public final long epochWaitMillis = 1_000;

    /** How long a replica has to list some neighbours, that wait included. */
    public final long lookupMillis = epochWaitMillis + deadlines.nodeSilenceMillis;

    /** How long a replica has to find when some edges were first seen, which reads up to 15 minutes of its log. */
    public final long scanMillis = deadlines.freshMillis;

    /** One step of a listing looks at this many neighbours, which bounds its work however few triangles they give. */
    public final int neighboursPerPage = shrink(4_096, 3);

    SliceTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder("a shortcut is not left as soon as it is taken", stillAheadMillis, farAheadMillis);
    }
}
