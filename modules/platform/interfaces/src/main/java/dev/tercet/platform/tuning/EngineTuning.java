package dev.tercet.platform.tuning;

/** Joining, publishing T, moves and scrubbing. */
public final class EngineTuning extends DerivedSection {
    /** How long a site waits for each more central one to publish T: a few of the longest round trips. */
    public final long publisherFailoverMillis = 700;

    /** How often the publisher looks for whatever else is to be published, while T cannot move. */
    public final long publishReviewMillis = 200;

    /** The archived epoch is published by itself only once T has stood still for this long, which is over a step. */
    public final long archiveAloneMillis = 1_000;

    /**
     * How far ahead the rules of each epoch are settled, and so how long a change of rules takes. It outlasts a failover
     * of the publisher or an election in the registry, so the graphs do not stop for those.
     */
    public final long horizonMillis = shrink(deadlines.freshMillis * 2 / 3, deadlines.lateMillis);

    /** Lanes keep this much more than is safely on disk, so that a slower replica can still read it from them. */
    public final long laneSlackMillis = shrink(deadlines.freshMillis * 2 / 3, deadlines.lateMillis);

    /** How often moves are taken a step further. Each step is a write to the record, which every node then reads. */
    public final long reconcileMillis = vary(1_000, 500, 2_000);

    /** A node that is down for this long is replaced. That outlasts a restart, and is called off if the node returns. */
    public final long giveUpMillis = shrink(3 * deadlines.freshMillis, deadlines.freshMillis);

    /** How many new replicas a node fills at once. Two keep its disk busy while one is being verified. */
    public final long fillingPerNode = vary(2, 1, 3);

    /** Moves and the spills of a rewind leave this much of a disk free. It is twice the amount at which ingest is refused. */
    public final long spareDiskBytes = 1L << 30;

    /** A rewind that would otherwise stop leaves only this much, so that the logs can grow before ingest is refused. */
    public final long leastSpareDiskBytes = 640 << 20;

    /**
     * How much of its files each part reads in a second for a change of plan. That is about 150,000 edges, which is
     * meant to leave a leader most of its time for the records.
     */
    public final long transferBytesPerS = 1 << 20;

    /** A graph beyond memory starts at this pace. On small machines the full one was three times what they could do. */
    public final long cautiousTransferBytesPerS = transferBytesPerS / 8;

    /** Even the smallest transfer is spread over this long. */
    public final long leastTransferMillis = deadlines.freshMillis / 3;

    /** How often a node notes how far the registry has got. A rollback by less than this can go unnoticed. */
    public final long witnessMillis = 1_000;

    /** Each such note is a write to the registry, so a large cluster makes no more than 100 a second. */
    public final long witnessMillisPerNode = 10;

    /** How often status is checked for problems to log. Shorter ones are left to the metrics. */
    public final long statusLogMillis = 2_000;

    /** The rate and the use of resources are averaged over this time, which holds many epochs and steps of the sweep. */
    public final long headroomMillis = 30_000;

    /** Free disk and memory are noted this often. */
    public final long trendStepMillis = 120_000;

    /** They are kept for three days, so that each third holds a whole day's rise and fall. */
    public final long trendMillis = 3 * 86_400_000L;

    /** A shorter time shows no trend. */
    public final long leastTrendMillis = 15 * 60_000;

    /** The log warns when T is this old, which is later than status does, so that a failover is not reported. */
    public final long loggedLagMillis = deadlines.freshMillis / 3;

    EngineTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a new publisher takes over before T is late",
                publishReviewMillis,
                publisherFailoverMillis,
                deadlines.lateMillis,
                loggedLagMillis);
        requireOrder("a node is not replaced for a pause that T can ride out", deadlines.freshMillis, giveUpMillis);
    }
}
