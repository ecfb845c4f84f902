package dev.tercet.kafka;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What shows whether a partition's log is still the one that was read.
 *
 * @param epoch the leader's, of what was read last. By it the brokers tell that their log was cut
 * @param last the last message
 * @param first the first that was read of that epoch. It shows whether the brokers have given the epoch out twice
 * @param anchor the last message of an earlier epoch. Logs that differ unknown to the brokers part just after it
 */
record Trail(
        Optional<Integer> epoch,
        @Nullable Witness last,
        @Nullable Witness first,
        @Nullable Witness anchor) {
    static Trail of(Optional<Integer> epoch) {
        return new Trail(epoch, null, null, null);
    }

    /** @param message null if the offset that was read holds none */
    Trail to(Optional<Integer> itsEpoch, @Nullable Witness message) {
        Witness latest = message == null ? last : message;
        return itsEpoch.equals(epoch) || last == null
                ? new Trail(itsEpoch, latest, first == null ? message : first, anchor)
                : new Trail(itsEpoch, latest, message, last);
    }

    /** What is left of it once the messages from this offset on are lost. */
    Trail cutAt(long offset) {
        return new Trail(Optional.empty(), null, before(offset, first), before(offset, anchor));
    }

    private static @Nullable Witness before(long offset, @Nullable Witness witness) {
        return witness != null && witness.offset() < offset ? witness : null;
    }
}
