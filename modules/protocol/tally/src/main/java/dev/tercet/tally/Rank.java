package dev.tercet.tally;

import com.fasterxml.jackson.annotation.JsonFormat;

/** How many triangles a subscriber closed in a window. The natural order is most first, then the smaller number. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Rank(long subscriber, long closed) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
        return closed != other.closed ? Long.compare(other.closed, closed) : Long.compare(subscriber, other.subscriber);
    }
}
