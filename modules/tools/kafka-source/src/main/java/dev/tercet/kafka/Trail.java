package dev.tercet.kafka;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What shows whether a partition's log is still the one that was read.
 *
 * @param epoch the leader's, of what was read last. By it the brokers tell that their log was cut
 * @param last the last message
 * @param anchor the last message of an earlier epoch. Logs that differ unknown to the brokers part just after it
 */
record Trail(
        Optional<Integer> epoch,
        @Nullable Witness last,
        @Nullable Witness anchor) {
    static Trail of(Optional<Integer> epoch) {
        return new Trail(epoch, null, null);
    }

    /** @param message null if the offset that was read holds none */
    Trail to(Optional<Integer> itsEpoch, @Nullable Witness message) {
        return new Trail(
                itsEpoch, message == null ? last : message, itsEpoch.equals(epoch) || last == null ? anchor : last);
    }

    /** What is left of it once the messages from this offset on are lost. */
    Trail cutAt(long offset) {
        return new Trail(Optional.empty(), null, anchor != null && anchor.offset() < offset ? anchor : null);
    }
}
