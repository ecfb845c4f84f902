package dev.tercet.platform;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A point on an epoch's way to T, in the order in which it passes them.
 *
 * <p>With {@code TERCET_MILESTONE_LOG=DEBUG} a node logs each as it passes, which shows who holds T back. It is off
 * because that is some twenty lines a second, so turn it on only for a measurement. See journal/where-time-goes.md.
 */
public enum Milestone {
    /** A lane has saved all of the epoch's batches. */
    SEALED,
    /** A part's graph has its share of every lane, and begins to compute. */
    BEGUN,
    /** That graph has the epoch's credits. */
    CLOSED,
    /** A tally has added up the credits of every duty. */
    TALLIED,
    /** T has reached the epoch in the registry. */
    PUBLISHED;

    private static final Logger LOG = LoggerFactory.getLogger(Milestone.class);

    /** Earlier epochs have passed it too. */
    public void pass(long epoch, Object who) {
        pass(epoch, who, 0, 0);
    }

    /** @param ownMillis how long it worked on those records, without its waits for others */
    public void pass(long epoch, Object who, long records, long ownMillis) {
        if (LOG.isDebugEnabled()) {
            LOG.debug("{} {} {} {} {}", this, epoch, records, ownMillis, who);
        }
    }
}
