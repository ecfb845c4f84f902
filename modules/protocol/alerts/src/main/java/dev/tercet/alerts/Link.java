package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.tercet.api.Alerts;
import dev.tercet.model.Dates;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * An edge between two members of a group, with its stamp or {@link #OLD}.
 *
 * @param date of its first call (see {@link Dates}). Only a live one can be sudden
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"low", "high", "stamp", "date"})
record Link(long low, long high, long stamp, int date) {
    /** The stamp of an edge that had arrived too long before a scan read it. */
    static final long OLD = 0;

    static final Comparator<Link> OLDEST_FIRST =
            Comparator.comparingLong(Link::stamp).thenComparingLong(Link::low).thenComparingLong(Link::high);

    record Ends(long low, long high) {
        static Ends of(long one, long other) {
            return new Ends(Math.min(one, other), Math.max(one, other));
        }
    }

    Link(long low, long high, long stamp) {
        this(low, high, stamp, Dates.NONE);
    }

    static Link between(long one, long other) {
        return between(one, other, OLD, Dates.NONE);
    }

    static Link between(long one, long other, long stamp, int date) {
        return new Link(Math.min(one, other), Math.max(one, other), stamp, date);
    }

    static Link of(Alerts.Edge edge) {
        return new Link(
                edge.members().getFirst(),
                edge.members().getLast(),
                edge.stamp(),
                Dates.of(Objects.requireNonNullElse(edge.firstSeen(), 0L)));
    }

    static List<Alerts.Edge> shown(List<Link> links, Dates dates) {
        return links.stream()
                .sorted(OLDEST_FIRST)
                .map(link -> new Alerts.Edge(List.of(link.low, link.high), link.stamp, dates.stampOfFaded(link.date)))
                .toList();
    }

    Link withDate(int known) {
        return new Link(low, high, stamp, known);
    }

    Ends ends() {
        return new Ends(low, high);
    }

    long otherThan(long number) {
        return number == low ? high : low;
    }

    /** The start of the minute of its first call. */
    long minute() {
        return Dates.stampOf(date);
    }

    /** Whether it arrived in the minute of its first call, so that its stamp tells the time more closely. */
    boolean arrivedAtOnce() {
        return Dates.live(Dates.of(stamp)) == date;
    }

    /** The latest stamp at which it can have arrived, if it was there at this one. */
    long arrivedBy(long seen) {
        return stamp == OLD ? seen : stamp;
    }

    long calledAt() {
        return arrivedAtOnce() ? stamp : minute();
    }

    boolean touches(long number) {
        return low == number || high == number;
    }
}
