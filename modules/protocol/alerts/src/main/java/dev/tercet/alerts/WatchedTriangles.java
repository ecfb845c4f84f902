package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The triangles of a watched number that have closed within the last hour. They count however old their other edges are,
 * so this finds what the search for sudden groups cannot: a number that is linked to both ends of many old edges.
 *
 * @param triangles the latest first
 */
record WatchedTriangles(long number, List<Triangle> triangles) {
    private static final long HOUR_MILLIS = 3_600_000;

    record Triangle(long one, long other, Link closing) {}

    /** The number and its contacts must have been read. A triangle with two unread corners is missed. */
    static WatchedTriangles of(long number, Neighbourhood neighbourhood, long stamp) {
        List<Long> contacts = neighbourhood.rowOf(number);
        List<Triangle> triangles = new ArrayList<>();
        for (long one : contacts) {
            for (long other : neighbourhood.rowOf(one)) {
                if (neighbourhood.lists(number, other)
                        && (one < other || !neighbourhood.read().contains(other))) {
                    Link closing = neighbourhood.linksAmong(List.of(number, one, other)).stream()
                            .max(Link.OLDEST_FIRST)
                            .orElseThrow();
                    if (closing.stamp() != Link.OLD && closing.stamp() > stamp - HOUR_MILLIS) {
                        triangles.add(new Triangle(one, other, closing));
                    }
                }
            }
        }
        triangles.sort(Comparator.comparing(Triangle::closing, Link.OLDEST_FIRST.reversed()));
        return new WatchedTriangles(number, triangles);
    }

    List<Link> closings() {
        return triangles.stream().map(Triangle::closing).toList();
    }

    /** Whether the threshold has been reached, and a triangle has closed since the stamp. */
    boolean isDue(int threshold, long after) {
        return triangles.size() >= threshold && triangles.getFirst().closing.stamp() > after;
    }

    /** The number and the corners of its latest triangles, as many as an alert holds. The reason names no number. */
    Ring ring(Neighbourhood neighbourhood, double score) {
        NavigableSet<Long> members = new TreeSet<>(List.of(number));
        triangles.stream()
                .takeWhile(_ -> members.size() + 2 <= Ring.MAX_MEMBERS)
                .forEach(triangle -> members.addAll(List.of(triangle.one, triangle.other)));
        long formed = triangles.getFirst().closing.stamp();
        return new Ring(
                List.copyOf(members),
                neighbourhood.linksAmong(members),
                List.of(),
                formed,
                score,
                triangles.size(),
                "A number on the watch-list closed " + triangles.size()
                        + " triangles, whose last records were received within "
                        + Group.span(formed - triangles.getLast().closing.stamp()) + ".");
    }
}
