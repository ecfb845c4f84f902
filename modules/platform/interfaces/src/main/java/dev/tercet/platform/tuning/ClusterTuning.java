package dev.tercet.platform.tuning;

/** Gossip, failure detection and the agreed clock. */
public final class ClusterTuning extends DerivedSection {
    /** A round of gossip starts as soon as there is news that T waits for, but no sooner than this after the last. */
    public final long shortestRoundMillis = 40;

    /** Without such news it starts after this long, since the failure detector needs several rounds a second. */
    public final long longestRoundMillis = deadlines.nodeSilenceMillis / 6;

    /** Nodes tell their site leader in every round, and other neighbours after a pause of this much for each node of the cluster. */
    public final long broadcastMillisPerNode = 10;

    /** That pause is at least this, so that a small cluster does not broadcast in rounds that come early. */
    public final long shortestBroadcastMillis = 200;

    /** It is at most this. The broadcast may then wait for one more round. */
    public final long longestBroadcastMillis = 2 * longestRoundMillis;

    /** So many nodes of a site gossip with all the others. If all of them die at once, the rest seem dead for a round. */
    public final int gossipSeeds = 4;

    /** So many reports in one message travel as changes. For fewer, that would cost more time than their bytes do. */
    public final int leastReportsAsChanges = shrink(12, 2);

    /** How often a site leader forwards third sites' reports. That matters only while a link is dead. */
    public final long forwardingMillis = 2 * longestRoundMillis;

    /** A reply to gossip that takes longer than this is too old to be of use. */
    public final long gossipTimeoutMillis = 2_000;

    /** A neighbour has stalled once its reply is this late. Most pauses of the collector are shorter. */
    public final long stallMillis = 100;

    /** It also gets this many times as long as the neighbours' replies usually take. */
    public final int stallFactor = 4;

    /** A neighbour that stalls for so many of those times in a row is dead. A failover takes about as long. */
    public final int waitsUntilDead = 4;

    /** One that refuses a call is dead once it has also been silent for this long, and so has missed a round. */
    public final long missedReportMillis = longestRoundMillis + 50;

    /** It counts as dead for at least this long, since another node may still forward its last report. */
    public final long verdictMillis = longestBroadcastMillis + longestRoundMillis;

    /** For this long after a neighbour has been slow to answer, a stall does not make it dead. */
    public final long excuseMillis = 4 * deadlines.freshMillis;

    /** How often a node compares its machine's delay in waking threads with its neighbours'. */
    public final long pulseMillis = 500;

    /** It must be far slower so many times in a row, which outlasts a burst of work. */
    public final int slowPulses = 3;

    /** Far slower is this many times as late as the promptest third of its neighbours. */
    public final int crawlFactor = 3;

    /** It must also be later by this much. Calm rented machines had about 100 µs, and crowded ones ten times that. */
    public final long crawlMicros = 400;

    /** It gives its roles away only if it is later by this much. Moving a lane costs a second, and mild crowding wanders. */
    public final long sheddingMicros = 2_000;

    /** Either verdict lasts for at least this long. */
    public final long crawlMillis = 2 * deadlines.freshMillis;

    /** That time doubles with each relapse, up to this. */
    public final long maxCrawlMillis = 16 * crawlMillis;

    /** At most one of so many nodes at a site counts as crawling. */
    public final int nodesPerCrawler = 2;

    /** After this much silence from another site's leader, gossip tries the next node there. */
    public final long retargetMillis = deadlines.nodeSilenceMillis * 2 / 3;

    /** A link counts as down after this much silence, which leaves time to try several nodes at its other end. */
    public final long linkSilenceMillis = 4 * retargetMillis;

    /** After a start or a pause, a node listens for this long before it concludes anything from silence. */
    public final long settleMillis = deadlines.nodeSilenceMillis * 4 / 3;

    /** Gossip announces a new cluster record. Reading it this often anyway serves a node that hears no gossip. */
    public final long recordRefreshMillis = 2 * deadlines.freshMillis;

    /** How often free disk space is measured. Ingest is refused while there are still seconds of space left. */
    public final long diskCheckMillis = longestRoundMillis;

    /** Replicas with less disk than this can no longer be expected to append to their logs. */
    public final long fullDiskBytes = 64 << 20;

    /** T follows the counts within a few round trips. A larger gap shows a missing replica, or a missing quorum. */
    public final long publishingGapMillis = deadlines.lateMillis / 2;

    /** When T is late, a stage that is this far behind is blamed. The rest is left for the stages after it. */
    public final long stageBehindMillis = deadlines.lateMillis * 2 / 3;

    /** Status calls a link congested when a round trip takes twice the configured time, and this much for jitter. */
    public final long congestedExtraMillis = 200;

    /** The pause before a failed graph or tally starts again, so that a lasting fault does not make it spin. */
    public final long partRestartMillis = vary(1_000, 500, 1_500);

    /** A clock that is read over a slower round trip is ignored. A reading may be off by half of this. */
    public final long clockRoundTripMillis = 1_500;

    /** The time is first set only when a quorum of clocks lies this close together. */
    public final long clockAgreementMillis = 1_000;

    /** The largest error that a stamp may have. Slow readings can explain this much, and the promise is 2 s. */
    public final long clockErrorMillis = clockRoundTripMillis;

    /** How long a reading of a clock counts. It outlasts a few lost rounds of gossip. */
    public final long clockReadingLifeMillis = 3_000;

    /** A step waits until every older reading has expired: at its own site, on the way, and at the site that heard it. */
    public final long clockStepDelayMillis = 2 * clockReadingLifeMillis + clockRoundTripMillis;

    /** A step ahead that no node has seen pass also waits for one part in this many of its size, so 36 s for an hour. */
    public final long clockStepPerWait = 100;

    /** Running nodes never take a larger one. It allows for a wrong hour of summer time. */
    public final long largestClockStepMillis = 2 * 3_600_000;

    /** Tallies gossip their fingerprints from this far before T, so that a replica a little behind is still compared. */
    public final int comparedEpochsBeforeT = 4;

    ClusterTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "one lost broadcast does not make a node seem dead, and a settled node has heard all that live",
                2 * (longestBroadcastMillis + longestRoundMillis),
                deadlines.nodeSilenceMillis,
                settleMillis);
        requireOrder(
                "a dead link is noticed before the site behind it is given up",
                forwardingMillis + longestRoundMillis,
                gossipTimeoutMillis,
                linkSilenceMillis,
                deadlines.siteSilenceMillis);
        requireOrder(
                "a step of the time ends before T is stale",
                clockAgreementMillis,
                clockErrorMillis,
                clockStepDelayMillis,
                deadlines.freshMillis);
    }
}
