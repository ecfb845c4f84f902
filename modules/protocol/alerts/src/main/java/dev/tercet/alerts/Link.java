package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.tercet.api.Alerts;
import java.util.Comparator;
import java.util.List;

/** An edge between two members of a group, with its stamp or {@link #OLD}. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"low", "high", "stamp"})
record Link(long low, long high, long stamp) {
    /** The stamp of an edge that is too old to be dated, or that came in a backfill. */
    static final long OLD = 0;

    static final Comparator<Link> OLDEST_FIRST =
            Comparator.comparingLong(Link::stamp).thenComparingLong(Link::low).thenComparingLong(Link::high);

    record Ends(long low, long high) {
        static Ends of(long one, long other) {
            return new Ends(Math.min(one, other), Math.max(one, other));
        }
    }

    static Link of(Alerts.Edge edge) {
        return new Link(edge.members().getFirst(), edge.members().getLast(), edge.stamp());
    }

    static List<Alerts.Edge> shown(List<Link> links) {
        return links.stream()
                .sorted(OLDEST_FIRST)
                .map(link -> new Alerts.Edge(List.of(link.low, link.high), link.stamp))
                .toList();
    }

    Ends ends() {
        return new Ends(low, high);
    }

    boolean touches(long number) {
        return low == number || high == number;
    }
}
