package dev.tercet.cluster;

import dev.tercet.model.Assignment;
import dev.tercet.model.RetentionPolicy;

/**
 * Settings that decide what an epoch's result is, and that must therefore change at the same epoch on every replica.
 * The {@link ClusterRecord} lists them, and the {@link Schedule} says from when each holds.
 *
 * @param number counts the changes since the cluster was founded
 * @param retention how long edges stay
 * @param assignment which duty holds and counts what
 * @param sites the lanes of the first so many sites are read
 * @param format that of whatever replicas compute from the epoch and compare; 0 in rules from before format 9
 */
public record Rules(int number, RetentionPolicy retention, Assignment assignment, int sites, int format) {
    public Rules withRetention(RetentionPolicy other) {
        RetentionPolicy next = format >= RetentionPolicy.STAGGERED_FORMAT ? other.staggered() : other;
        return new Rules(number, next, assignment, sites, format);
    }

    public Rules with(Assignment other) {
        return new Rules(number, retention, other, sites, format);
    }

    public Rules withSites(int more) {
        return new Rules(number, retention, assignment, more, format);
    }

    public Rules withFormat(int newer) {
        return new Rules(number, retention, assignment, sites, newer);
    }

    boolean lacksStart() {
        return retention.lacksStart() || assignment.lacksStart();
    }

    Rules numbered(int other) {
        return new Rules(other, retention, assignment, sites, format);
    }

    /** With the epoch from which they hold filled in. */
    Rules startingAt(long epoch) {
        return new Rules(number, retention.startingAt(epoch), assignment.startingAt(epoch), sites, format);
    }
}
