package dev.tercet.tally;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * How many triangles a subscriber closed in a window. The natural order is most first, then the smaller number.
 *
 * @param restart the epoch of the subscriber's erasure, if it has closed triangles before that which do not count; or 0
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Rank(long subscriber, long closed, long restart) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
        return closed != other.closed ? Long.compare(other.closed, closed) : Long.compare(subscriber, other.subscriber);
    }
}
