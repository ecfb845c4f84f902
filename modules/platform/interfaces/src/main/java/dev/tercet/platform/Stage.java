package dev.tercet.platform;

import java.util.Locale;

/** What the leader of a part's graph is doing. It is in exactly one stage at a time, and an epoch takes them in this order. */
public enum Stage {
    /** Moving its shards to the epoch at which its team starts. */
    SEEKING,
    /** Waiting for the next epoch from the lanes, or for another duty's copy. This is the leader's reserve. */
    IDLE,
    /** Looking records up, and shipping or intersecting rows. It includes waits for the disk. */
    COMPUTING,
    /** Waiting for a round of messages from its team. This and computing alternate. */
    EXCHANGING,
    /** Applying the epoch's changes to its shards. */
    APPLYING,
    /** Waiting for the team's credits to be added up. */
    CREDITING,
    /** Logging the changes, and waiting for rewrites if memory is short. */
    LOGGING;

    /** Its name in status and metrics. */
    public String id() {
        return name().toLowerCase(Locale.ROOT);
    }
}
