package dev.tercet.cluster;

/**
 * Settings that decide what an epoch's result is, and that must therefore change at the same epoch on every replica.
 * The {@link ClusterRecord} lists them, and the {@link Schedule} says from when each holds.
 *
 * @param number counts the changes since the cluster was founded
 * @param retentionS how long an edge stays after its last record, or 0 for ever
 */
public record Rules(int number, long retentionS) {
    public static final Rules FIRST = new Rules(0, 0);

    public Rules withRetention(long seconds) {
        return new Rules(number, seconds);
    }

    Rules numbered(int other) {
        return new Rules(other, retentionS);
    }
}
