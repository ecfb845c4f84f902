package dev.tercet.tally;

import com.fasterxml.jackson.annotation.JsonFormat;

/** A subscriber's triangles and contacts, or the whole graph's triangles and edges. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Counts(long triangles, long edges) {
    public static final Counts ZERO = new Counts(0, 0);

    Counts plus(Counts other) {
        return new Counts(triangles + other.triangles, edges + other.edges);
    }
}
