package dev.tercet.platform.tuning;

/** Looking for rings, and keeping and delivering alerts. */
public final class AlertTuning extends DerivedSection {
    private static final long DAY_MILLIS = 86_400_000;

    /** Each scan starts from those who closed triangles in this window. In a short one, few do so by chance. */
    public final int windowS = 10;

    /** Half a window, so that a ring on the border of one window lies inside the next. */
    public final long stepMillis = windowS * 500L;

    /** A scan for slow rings may cost as much as any other, and they take at most one part in this many of the time. */
    public final int slowScansOneIn = 6;

    /** After a scan with this many, more rings are probably waiting. So the scans take up to half of the time, with no step. */
    public final int manySlowRings = 10;

    public final long slowStepMillis = slowScansOneIn * stepMillis;

    /** Scans stay this far behind T, so that they seldom wait for a replica that is a little behind. */
    public final long trailMillis = deadlines.lateMillis;

    /** Once T has stood still for this long, it is scanned itself. A failover holds it for less. */
    public final long stillMillis = deadlines.freshMillis;

    /** A history of this length holds a window, a step and the trail. With a shorter one, all three shrink. */
    public final long fullHistoryMillis = 2 * windowS * 1000L;

    /** A scan that is further behind T than this does without past counts, whose cost grows with their age. */
    public final long behindMillis = 3 * windowS * 1000L;

    /** A late window is given up once it has cost too much this often in a row, since it only grows costlier. */
    public final int costlyAttempts = 3;

    /** The scans are reported as late when they are this far behind T. */
    public final long lateMillis = 120_000;

    /** The graph knows the stamps of edges for this long. */
    public final int lookBackS = 900;

    /** Finding an edge's stamp reads the log of all newer ones, so a scan looks back over no more than this many. */
    public final long lookBackEdges = 1_000_000;

    /** A scan checks this many of the passes' clues. At 100,000 new edges a second, that is one edge in 250. */
    public final int clues = 2_000;

    /** A group that falls just short is looked at again, at the soonest after this long. */
    public final long secondLookMillis = 45_000;

    /** The pace of the network is judged by this many edges of each duty. */
    public final int sampledEdges = 1_000;

    /** A scan ranks this many of the top surgers against their own past. With 2,000, busy people crowded rings out. */
    public final int surgers = 10_000;

    /** It reads the contacts of this many of them. Two members show a whole ring. */
    public final int suspects = 200;

    /** A number with more contacts is a hub, and never a member of a ring. */
    public final int hubContacts = 4_096;

    /** Each number is sure of room for this many contacts, so that busy ones cannot hide the others. */
    public final int usualContacts = 250;

    /** One read has room for this many more, which is enough for several rings whose members call widely. */
    public final int extraContacts = 100_000;

    /** For watched numbers, a scan reads a hub's worth of further numbers this often. More would make all scans late. */
    public final int watchedRounds = 4;

    /** Unused ones are saved up to this many, which is half a million rows. That makes the scans late for a while. */
    public final int savedWatchedRounds = 128;

    /** A scan lists this many lowered dates. If there are more, it checks all open alerts in turn. */
    public final int listedLowerings = shrink(200_000, 12);

    /** It has each part search the triangles of at most this many, which is more than fit in its time. */
    public final int searchedLowerings = shrink(50_000, 8);

    /** It checks the dates in this many open alerts, and so in 6,000 within a minute. */
    public final int followedAlerts = 500;

    /** It takes no further alert once they have this many links, so that the next scan is not late. */
    public final int followedLinks = 30_000;

    /** An alert that has been quiet for this long takes nothing more in. */
    public final long quietMillis = DAY_MILLIS;

    /** A batch's stamp and the agreed time at another node differ by less than this. */
    public final long stampErrorMillis = 2_000;

    /** The promise: an alert is kept for 90 days after it formed. */
    public final long keepMillis = shrink(90 * DAY_MILLIS, 180_000L);

    /** The time that has been seen to pass is written to the registry this often, and alerts expire as often. */
    public final long ageingStepMillis = shrink(60_000L, 5_000L);

    /** T may get this far ahead of a monotonic clock before that counts as a leap. A failover loses up to one step. */
    public final long unseenMillis = 2 * ageingStepMillis;

    /** Each change copies one page to every site, so pages are small. */
    public final int alertsPerPage = shrink(32, 2);

    /** A scan's rings are saved this many at a time, which fills about sixteen pages. */
    public final int ringsPerChange = 500;

    /** Their outlines take about 80 MB of a node's heap, and their pages' names 130 kB in the registry. More go to files. */
    public final int alertsInMemory = shrink(128_000, 8);

    public final int pagesInMemory = Math.ceilDiv(alertsInMemory, alertsPerPage);

    /** A change to an older alert copies a file with this many names of pages, which is 30 kB. */
    public final int pagesPerShelf = Math.max(2, pagesInMemory / 4);

    /** A question reads this many pages' outlines at a time, which is about 5 MB. */
    public final int outlinesAtOnce = Math.max(2, pagesInMemory / 16);

    /** How often a node fetches the pages that it lacks, deletes replaced ones, and checks one for damage. */
    public final long upkeepMillis = 10_000;

    /** The first site's leader takes over scans that have stood still for this many of those rounds. */
    public final int standInRounds = 2;

    /** A page is tens of kilobytes, so a copy that takes this long has failed. */
    public final long copyTimeoutMillis = deadlines.lateMillis;

    /** A request that other changes keep overtaking gives up after this long. */
    public final long patienceMillis = 2 * deadlines.refusalMillis;

    /** How often the webhook's sender looks for new alerts, and its first pause after a failure. */
    public final long webhookPollMillis = 1_000;

    /** Its longest pause, which bounds how late alerts are once the receiver is back. */
    public final long webhookMaxPauseMillis = 60_000;

    /** How many numbers' contacts a scan reads in all. The most take about 50 MB, which a small network's nodes may lack. */
    public int rowsPerScan(long edges) {
        return Math.clamp(edges / 50_000, 1_600, 4_000);
    }

    AlertTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder("a request outlasts a failed copy", copyTimeoutMillis, patienceMillis);
    }
}
