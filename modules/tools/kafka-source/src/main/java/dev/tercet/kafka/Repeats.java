package dev.tercet.kafka;

/**
 * Messages of a partition that the cluster may have had already, so that saving them again could undo an erasure.
 *
 * @param before the offset after the last of them
 * @param since none of them was saved before this stamp, so earlier erasures do not concern them. It is 0 if not known
 */
record Repeats(long before, long since) {
    static final Repeats NONE = new Repeats(0, 0);

    /** Those that are left for a reader who is at this offset. */
    Repeats from(long offset) {
        return before > offset ? this : NONE;
    }

    Repeats and(Repeats other) {
        if (before == 0 || other.before == 0) {
            return before == 0 ? other : this;
        }
        return new Repeats(Math.max(before, other.before), Math.min(since, other.since));
    }
}
