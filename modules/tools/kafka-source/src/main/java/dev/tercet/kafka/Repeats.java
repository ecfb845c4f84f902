package dev.tercet.kafka;

import java.util.Collection;

/**
 * The messages of a partition that may have been saved under names which the site will not recognise. A new stamp could
 * undo an erasure. Their timestamps cannot settle that, since a producer's clock may be wrong either way.
 *
 * @param before the offset before which they lie
 * @param since none of them was saved before this stamp; 0 if that is not known
 */
record Repeats(long before, long since) {
    static final Repeats NONE = new Repeats(0, Long.MAX_VALUE);

    static Repeats atAnyTime(long before) {
        return new Repeats(before, 0);
    }

    static Repeats of(Collection<Slice> slices) {
        return slices.stream()
                .map(slice -> new Repeats(slice.end(), slice.earliestStamp()))
                .reduce(NONE, Repeats::and);
    }

    Repeats and(Repeats other) {
        return new Repeats(Math.max(before, other.before), Math.min(since, other.since));
    }

    /** What is left of them for a reader who has got to this offset. */
    Repeats from(long offset) {
        return offset < before ? this : NONE;
    }
}
