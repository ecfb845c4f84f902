package dev.tercet.platform.tuning;

/** The replicated log that holds a lane. */
public final class LogTuning extends DerivedSection {
    /** Bookies that confirm or return nothing for this long are left. It doubles while the next ones are slow too. */
    public final long slowMillis = deadlines.nodeSilenceMillis;

    /** One of a site's two copies is left after this long, if the other and the partner have confirmed. No link is to blame then. */
    public final long slowAtHomeMillis = slowMillis / 3;

    /** A bookie lags if it alone keeps an entry waiting for this long beyond the round trip. One calm seal in a hundred does. */
    public final long lagMillis = 100;

    /** A move to another bookie begins on a cold connection, and costs up to this. A lag must have cost as much first. */
    public final long moveCostMillis = 500;

    /** A bookie that costs that much at once has stalled. Stalls that lie further apart than this are taken for chance. */
    public final long stallMemoryMillis = 120_000;

    /** A healthy log waits this long at most for a moment at which its move delays no new mark. */
    public final long quietMoveMillis = slowMillis / 3;

    /**
     * Bookies that keep confirming get this much longer for any one append. On a lossy link the odd append is slow, and
     * a failover, which starts on cold connections, costs far more.
     */
    public final long progressGraceMillis = 1_000;

    /** A takeover that waits this long for bookies says so in the log. */
    public final long takeoverWarningMillis = 10_000;

    /** The most that it doubles to. Beyond this T is no longer fresh anyway. */
    public final long maxSlowMillis = 8 * slowMillis;

    /** Failures of bookies that lie further apart than this are taken to have different causes. */
    public final long failureMemoryMillis = 20_000;

    /** The copies on a node that has been down for this long are made again elsewhere. Most restarts are quicker. */
    public final long replaceAfterMillis = deadlines.freshMillis;

    /** How often a writer repairs segments and deletes unused ledgers. Neither is urgent. */
    public final long upkeepMillis = vary(1_000, 500, 2_000);

    /** How often a writer notes in the registry how far it has got. Disks that go back by less may pass unnoticed. */
    public final long bookmarkMillis = 1_000;

    /** The same, for each node of a cluster with more than a hundred, so that the registry's load stays bounded. */
    public final long bookmarkMillisPerNode = 10;

    /** A new writer waits this long before it lists stray ledgers, so that the last one's requests have all ended. */
    public final long sweepAfterMillis = 20_000;

    /** The most that one log has in flight, which fills 1.5 Gbit/s at a round trip of 250 ms. */
    public final long maxWindowBytes = 48 << 20;

    /** A record is cut into entries of this size, so that a narrow link still confirms something now and then. */
    public final int entryBytes = shrink(256 << 10, 300);

    /** A bookie with less free disk than this gets no new ledgers. */
    public final long minFreeBytes = 64 << 20;

    /** What a reader has in flight, which fills 250 Mbit/s at a round trip of 250 ms. */
    public final long readAheadBytes = shrink(8 << 20, 2_000);

    /** How much of a small log's repair is on its way at once, in each direction. Its readers begin with as much. */
    public final long gentleCopyBytes = 128 << 10;

    /** They ask for more at once while replies take less than this, which is twice the longest round trip. */
    public final long promptReadMillis = slowMillis / 3;

    LogTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a slow bookie is replaced before T is late",
                slowMillis + progressGraceMillis + deadlines.pollMillis,
                deadlines.lateMillis);
        requireOrder("a slow bookie is left before its copies are", maxSlowMillis, replaceAfterMillis);
    }
}
