package dev.tercet.platform.tuning;

/** The times that several modules must agree on. Each deadline is a share of the promised freshness. */
public final class Deadlines extends Section {
    /** The promise: with all sites present, T is at most this old. */
    public final long freshMillis = 15_000;

    /** The promise: a batch that cannot be saved is refused or redirected within this time. */
    public final long refusalMillis = freshMillis / 3;

    /** T normally trails by about a second. Beyond this it is late, and background work gives way. */
    public final long lateMillis = freshMillis / 5;

    /** A node that is silent for this long counts as down. Fencing makes a wrong guess safe, so this can be short. */
    public final long nodeSilenceMillis = freshMillis / 10;

    /** A site that is silent for this long counts as out of reach. It leaves time to route round one dead node. */
    public final long siteSilenceMillis = 3 * nodeSilenceMillis;

    /** The pause before a failed call is tried again: about one round trip between distant sites. */
    public final long retryMillis = vary(200, 100, 300);

    /** How often a condition that no signal announces is checked: about once an epoch. */
    public final long pollMillis = vary(100, 50, 150);

    Deadlines(Draw draw) {
        super(draw);
        requireOrder("a dead node is noticed before T is late", retryMillis, nodeSilenceMillis, lateMillis);
        requireOrder(
                "a lost site is noticed in time to refuse a batch",
                lateMillis,
                siteSilenceMillis,
                refusalMillis,
                freshMillis);
    }
}
