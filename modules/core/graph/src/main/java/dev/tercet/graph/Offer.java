package dev.tercet.graph;

import org.jspecify.annotations.Nullable;

/**
 * Tells a group about the changing edges between one subscriber and some of that group's subscribers.
 *
 * @param others the edges' other ends, ascending
 * @param weight the subscriber's degree before the half-epoch, plus its changes as far as the sender knows them
 * @param row if absent, the offer asks for the other ends' rows instead
 */
record Offer(
        long subscriber,
        long[] others,
        long weight,
        @Nullable Row row) {
    /** A subscriber's neighbours before the half-epoch, and those that arrive or depart in it. Both ascend. */
    record Row(long[] before, long[] changing) {}
}
