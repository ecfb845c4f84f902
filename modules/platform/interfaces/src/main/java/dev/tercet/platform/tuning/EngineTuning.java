package dev.tercet.platform.tuning;

/** Joining, publishing T, changes of plan and scrubbing. */
public final class EngineTuning extends DerivedSection {
    /** How long a site waits for each more central one to publish T: a few of the longest round trips. */
    public final long publisherFailoverMillis = 700;

    /** How often the publisher looks for progress. This adds to the age of every answer, so it is short. */
    public final long publishPollMillis = 20;

    /** Lanes keep this much more than is safely on disk, so that a slower replica can still read it from them. */
    public final long laneSlackMillis = shrink(deadlines.freshMillis * 2 / 3, deadlines.lateMillis);

    /** A new generation waits until even its slower replicas are this near to T, unless the old one has stopped. */
    public final long replicaSlackMillis = laneSlackMillis / 2;

    /** How often replaced generations are dropped. Queries that are still using one get this long to finish. */
    public final long housekeepingMillis = 2_000;

    /** How often status is checked for problems to log. Shorter ones are left to the metrics. */
    public final long statusLogMillis = 2_000;

    /** The log warns when T is this old, which is later than status does, so that a failover is not reported. */
    public final long loggedLagMillis = deadlines.freshMillis / 3;

    /** How fast a recount is assumed to build a graph, per thread. It is half of what was measured under full load. */
    public final long recountBytesPerThreadS = 1 << 20;

    /** The graph's growth during a recount is forecast from this much of its latest history. */
    public final int growthWindowS = 20;

    EngineTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a new publisher takes over before T is late",
                publishPollMillis,
                publisherFailoverMillis,
                deadlines.lateMillis,
                loggedLagMillis);
        requireOrder(
                "the slower replicas of a new generation can still read the lanes",
                replicaSlackMillis,
                laneSlackMillis);
    }
}
