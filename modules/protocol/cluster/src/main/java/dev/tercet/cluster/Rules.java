package dev.tercet.cluster;

import dev.tercet.model.RetentionPolicy;

/**
 * Settings that decide what an epoch's result is, and that must therefore change at the same epoch on every replica.
 * The {@link ClusterRecord} lists them, and the {@link Schedule} says from when each holds.
 *
 * @param number counts the changes since the cluster was founded
 * @param retention how long edges stay
 */
public record Rules(int number, RetentionPolicy retention) {
    public static final Rules FIRST = new Rules(0, RetentionPolicy.NONE);

    public Rules withRetention(RetentionPolicy other) {
        return new Rules(number, other);
    }

    Rules numbered(int other) {
        return new Rules(other, retention);
    }

    /** With the epoch from which they hold filled in. */
    Rules startingAt(long epoch) {
        return withRetention(retention.startingAt(epoch));
    }
}
