package dev.tercet.platform.tuning;

/** The health of links, relays and backoff. */
public final class LinkTuning extends DerivedSection {
    /** How often a peer in use is pinged, unless a call to it has just been answered. */
    public final long pingMillis = vary(400, 300, 500);

    /** How often while a stream from it is flowing, which shows that at least the way back works. */
    public final long streamingPingMillis = 2_000;

    /** A stream is waited for this long before its sender is pinged. A heartbeat comes sooner. */
    public final long streamSilenceMillis = 700;

    /** Pings that nobody is waiting for come at most this often in all, so they do not grow with the peers. */
    public final long sparePingMillis = 150;

    /** What a ping or a probe may take beyond its round trips, for queues and a busy processor. */
    public final long graceMillis = vary(300, 250, 400);

    /** A peer that has not been used for this long is no longer pinged, so that idle pairs cost nothing. */
    public final long idlePeerMillis = vary(10_000, 5_000, 20_000);

    /** The longest pause between searches for a relay. A peer that no search reaches is probably just dead. */
    public final long maxSearchPauseMillis = 2_000;

    /** A round trip that is this much longer than configured means that the link has a queue, which calls avoid. */
    public final long congestedMillis = 1_000;

    /** Every report repeats its node's slow links, so one that has not been heard for this long has been withdrawn. */
    public final long slowReportMillis = 2 * deadlines.nodeSilenceMillis;

    /** How long a failed route is left alone at first. Leaving a route wastes what is in flight, so it must be rare. */
    public final long firstBackoffMillis = vary(20_000, 10_000, 30_000);

    /** However long a link was bad, traffic returns to it within this time of its repair. */
    public final long maxBackoffMillis = 300_000;

    /** A route that fails again within this time of being readmitted is left alone for twice as long. */
    public final long relapseMillis = 3 * firstBackoffMillis;

    /** A probe sends, each way and at once, what the busier end sends to all other sites in this time. */
    public final long probeLoadMillis = 300;

    /** Long enough for several reports to show how much a site sends. */
    public final long demandSampleMillis = deadlines.nodeSilenceMillis;

    /** A link is slow for everybody once one in so many of a site's nodes says so. Among dozens, one is always slow itself. */
    public final int nodesPerComplaint = 6;

    LinkTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a broken path is noticed before its peer counts as down",
                pingMillis + graceMillis,
                deadlines.nodeSilenceMillis);
        requireOrder("a slow link is reported for longer than a report lasts", slowReportMillis, firstBackoffMillis);
    }
}
