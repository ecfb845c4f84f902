package dev.tercet.cluster;

import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of all that a replica held at the end of an epoch. It is given during a dispute too. A replica that cannot
 * tell fails with NOT_READY, so that its silence is never taken for a match.
 *
 * @param dates the sample of a graph's dates that has differed from another replica's, if any
 */
public record Digest(long epoch, long checksum, @Nullable Digest dates) {
    /** A replica that has not got that far answers for its newest epoch. */
    public record Ask(Part part, long epoch) {}

    /** Of a replica that holds nothing, and so can differ from none. */
    public static final Digest EMPTY = new Digest(Long.MIN_VALUE, 0, null);

    public static final Rpc<Ask, Digest> OF_GRAPH = new Rpc<>("store.digest", Ask.class, Digest.class);
    public static final Rpc<Ask, Digest> OF_TALLY = new Rpc<>("tally.digest", Ask.class, Digest.class);

    /** Samples of different epochs are of different stretches, and say nothing about each other. */
    public boolean hasOtherDatesThan(Digest other) {
        return dates != null && other.dates != null && dates.epoch == other.dates.epoch && !dates.equals(other.dates);
    }
}
