package dev.tercet.model;

import java.util.List;

/**
 * A sweep through the subscribers, in steps at agreed epochs. It either copies classes of edges from one duty to others,
 * or drops those that duties no longer hold. Every part goes through its own range of keys, which is divided into
 * {@link #PLACES}.
 *
 * @param source the duty that is copied from, or {@link #DROP}
 * @param gains by duty: a bit for each class that it gets
 * @param since the epoch of the first step, which is the first of the rules that carry it
 * @param first the place at which that step begins
 * @param stride places a step, or 0 while it is paused
 */
public record Transfer(int source, List<Long> gains, long since, int first, int stride) {
    public static final int DROP = -1;
    public static final int PLACE_BITS = 30;
    public static final int PLACES = 1 << PLACE_BITS;

    private static final long NOT_YET_KNOWN = -1;

    /** It is paused until it is given a stride. */
    public static Transfer of(int source, List<Long> gains) {
        return new Transfer(source, gains, NOT_YET_KNOWN, 0, 0);
    }

    /** Of the section of the source's credits that has the edges for this duty. The lower tags are the regions'. */
    public static int tagFor(int duty) {
        return Regions.MAX + duty;
    }

    public boolean drops() {
        return source == DROP;
    }

    public boolean copiesTo(int duty) {
        return gains.get(duty) != 0;
    }

    /** The places before this one have been swept at the end of the epoch. */
    public int placeAfter(long epoch, long stepEpochs) {
        long steps = lacksStart() || epoch < since ? 0 : (epoch - since) / stepEpochs + 1;
        return (int) Math.min(PLACES, first + Math.min(PLACES, steps) * stride);
    }

    /**
     * The first epoch after the given one that has a step, or the largest long. A sweep that pauses midway still takes
     * steps, of no places. They take the rows that have just become hubs, before those can grow any further.
     */
    public long nextStep(long after, long stepEpochs) {
        if (stride == 0 && first == 0 || placeAfter(after, stepEpochs) == PLACES) {
            return Long.MAX_VALUE;
        }
        return after < since ? since : after + 1 + Math.floorMod(since - after - 1, stepEpochs);
    }

    /** What is left after the epoch, for later rules to go on with. If these rules last longer, a step is repeated. */
    public Transfer restAfter(long epoch, long stepEpochs) {
        return new Transfer(source, gains, NOT_YET_KNOWN, placeAfter(epoch, stepEpochs), stride);
    }

    public Transfer withStride(int other) {
        return new Transfer(source, gains, since, first, other);
    }

    public Transfer withGains(List<Long> others) {
        return new Transfer(source, others, since, first, stride);
    }

    public boolean lacksStart() {
        return since == NOT_YET_KNOWN;
    }

    public Transfer startingAt(long epoch) {
        return lacksStart() ? new Transfer(source, gains, epoch, first, stride) : this;
    }
}
