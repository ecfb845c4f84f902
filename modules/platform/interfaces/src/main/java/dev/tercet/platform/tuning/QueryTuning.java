package dev.tercet.platform.tuning;

/** Answering queries. */
public final class QueryTuning extends DerivedSection {
    /** The least time between two quorum reads of T. Queries that arrive in between share the next one. */
    public final long readSpacingMillis = vary(20, 10, 40);

    /** A quorum read that takes this long is backed up by another, in case its reply was lost. */
    public final long readRetryMillis = 2 * deadlines.retryMillis;

    /** After this long without a quorum a query fails, so that its client can fall back to a local answer. */
    public final long quorumTimeoutMillis = deadlines.refusalMillis * 4 / 5;

    /** How often a query that waits for a later T reads the quorum: twice an epoch. */
    public final long watermarkPollMillis = deadlines.pollMillis / 2;

    /** Once T has stood still for this long, such queries stop polling and wait for gossip. */
    public final long watermarkStillMillis = deadlines.lateMillis / 3;

    /** A second replica is asked when the first has taken this much longer than the round trip. */
    public final long hedgeDelayMillis = vary(100, 50, 150);

    /** Reports are a few hundred milliseconds old, so only a replica that seems further behind than this is asked last. */
    public final long replicaBehindMillis = deadlines.lateMillis / 3;

    /** A lookup of counts takes milliseconds, so one that takes this long has failed. */
    public final long lookupTimeoutMillis = deadlines.lateMillis;

    /** How long a page of an export keeps the logs at its T. The commands give up on a page after two minutes. */
    public final long holdMillis = 180_000;

    /** An export's pages renew that at most this often, since it takes a message to every node. */
    public final long holdRenewalMillis = 1_000;

    /** Listing triangles or edges may scan a log. The answer must still arrive while its T is fresh. */
    public final long graphTimeoutMillis = deadlines.freshMillis * 2 / 3;

    /** Reading the graph is costly, so a second replica is asked only when the first is dead, or has taken this long. */
    public final long graphSlowMillis = deadlines.lateMillis;

    /** A search for triangles or a scan of edges stops after this long. Its page is then short, rather than late. */
    public final long searchMillis = deadlines.lateMillis / 6;

    /** So many of a subscriber's neighbours are read at once. Nearly everybody has fewer. */
    public final int rowWindow = shrink(4_096, 24);

    /** One step of a search for triangles intersects at most this many rows, and fetches none that is longer. */
    public final int neighboursPerStep = shrink(1_024, 16);

    /** A reader takes this many rows in one turn at a part's lock: one batch of reads from the disk. */
    public final int rowsPerTurn = shrink(64, 5);

    /** The same for the entries of long rows, which take a millisecond or two to unpack or look up. */
    public final int entriesPerTurn = shrink(32_768, 48);

    /** A page of an export that is moved on has at most so many changed edges. They take 6 MB of the heap. */
    public final int changesPerPage = entriesPerTurn;

    /** A subscriber's days are refused if it has more contacts. Each costs a row's read at up to five duties. */
    public final int datedContacts = 20_000;

    /** The same for its triangles, and for the edges within a group. Each takes a look-up of its date. */
    public final int datedRows = 200_000;

    /** A duty dates this many of one subscriber's triangles for one call. */
    public final int datedTrianglesAtOnce = shrink(10_000, 40);

    /** A search for neighbours reads the contacts of at most this many numbers, which a ring of 100 people has. */
    public final int nearRows = 30_000;

    /** They may have this many contacts in all, if the heap has {@link #heapBytesPerNearEntry} for each. */
    public final int nearEntries = 4_000_000;

    public final long heapBytesPerNearEntry = 128;

    /** It fetches about this many contacts at a time, which are 5 MB between sites. */
    public final int nearEntriesAtOnce = shrink(500_000, 2_000);

    /** A change log is indexed in blocks of this many epochs, for readers who go back further than two of them. */
    public final long indexBlockEpochs = shrink(128L, 8L);

    /** A block of that index is dropped after this long without a reader. Clients fetch their next page far sooner. */
    public final long indexIdleMillis = shrink(120_000L, 10_000L);

    /** Further readers of a part are refused, so that a slow disk cannot fill the heap with them. */
    public final int maxGraphReaders = 256;

    /** The first query about a long surge window reads all of that window's history from disk. */
    public final long surgesTimeoutMillis = 20_000;

    /** A read ends this long before its caller gives up. That covers a backed-up call and the way back. */
    public final long replyMillis = deadlines.lateMillis * 2 / 5;

    /** Shared work goes on this long without a question. That is time for a client that was told to ask again. */
    public final long unwantedMillis = deadlines.freshMillis;

    /** Pages of exports and searches for rings share one part in this many of the heap. */
    public final int readsHeapDivisor = 3;

    /** A duty's list of edges among suspects, or a page of an export, has one edge, entry or row for this much of the heap. */
    public final long heapBytesPerListedEdge = 2_048;

    /** What an edge among suspects takes on its way. The node that asked holds those of all duties. */
    public final long bytesPerSuspectsEdge = 100;

    /** What an entry of a page takes with a change since the page's T, or a row on its way to the client. */
    public final long bytesPerExportedEntry = 240;

    /** Rows are read in lots that fill that room if each has this many. None has more than eight times as many. */
    public final int listedEdgesPerRow = 512;

    /** A slice of a read goes through about this much data on each thread, which takes a few milliseconds. */
    public final long sliceBytes = shrink(1L << 20, 64L << 10);

    /** A read that needs more slices than this is costly. A usual look-up, or the next step of a surge window, needs one. */
    public final int ordinarySlices = 4;

    /** A slice computes for some milliseconds. One that lasts this long waits for a failing disk, and uses no processor. */
    public final long stuckSliceMillis = deadlines.lateMillis * 2 / 3;

    /** So many stuck slices make way for other reads. Each keeps its memory, so further ones do not. */
    public final int mostStuckSlices = 16;

    /** For each slice that it has had, a read lets those go first that come this much later. */
    public final long yieldMillisPerSlice = 10;

    /** It never yields for longer than this, so a long read slows down under load but does not stop. */
    public final long maxYieldMillis = deadlines.lateMillis / 10;

    QueryTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder("a lost read is repeated in time", readSpacingMillis, readRetryMillis, quorumTimeoutMillis);
        requireOrder("a look-up has most of its caller's time", 2 * replyMillis, lookupTimeoutMillis);
        requireOrder("a second replica is asked before the first times out", hedgeDelayMillis, lookupTimeoutMillis);
        requireOrder(
                "a slow lookup still gives a fresh answer",
                quorumTimeoutMillis + lookupTimeoutMillis,
                deadlines.freshMillis - deadlines.lateMillis);
    }
}
