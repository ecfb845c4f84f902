package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A fixed share of a duty: a graph, which is a range of the duty's shards, and a tally. All replicas of a part produce
 * the same results.
 *
 * @param duty the region whose triples and subscribers it is a share of. A duty outlives its region's site.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Part(int duty, int index) {
    /** The part whose tally keeps this subscriber. */
    public static Part tallyOf(long subscriber, Homes homes, long seed, int parts) {
        return new Part(homes.of(subscriber), Numbers.part(subscriber, seed, parts));
    }
}
