package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The triangles of a watched number that have closed within one hour. They count however old their other edges are,
 * so this finds what the search for sudden groups cannot: a number that is linked to both ends of many old edges.
 *
 * @param triangles the latest first
 */
record WatchedTriangles(long number, List<Triangle> triangles) {
    private static final long HOUR_MILLIS = 3_600_000;

    /** @param arrived the stamp of its last edge, or {@link Link#OLD} if that was no live call, as in a backfill */
    record Triangle(long one, long other, Link closing, long arrived) {}

    /** The fullest hour that has an edge which arrived after the stamp. The number and its contacts must have been read.
     * A triangle with two unread corners is missed. */
    static WatchedTriangles of(long number, Neighbourhood neighbourhood, long after) {
        List<Long> contacts = neighbourhood.rowOf(number);
        List<Triangle> triangles = new ArrayList<>();
        for (long one : contacts) {
            for (long other : neighbourhood.rowOf(one)) {
                if (neighbourhood.find(number, other).isPresent()
                        && (one < other || !neighbourhood.read().contains(other))) {
                    List<Link> sides = neighbourhood.linksAmong(List.of(number, one, other));
                    Link closing = Collections.max(sides, Comparator.comparingInt(Link::date));
                    if (Dates.isLive(closing.date())) {
                        Link last = Collections.max(
                                sides, Comparator.comparingLong(Link::stamp).thenComparingInt(Link::date));
                        triangles.add(
                                new Triangle(one, other, closing, Dates.isLive(last.date()) ? last.stamp() : Link.OLD));
                    }
                }
            }
        }
        triangles.sort(Comparator.comparingInt(triangle -> -triangle.closing.date()));
        List<Triangle> fullest = List.of();
        int fresh = 0;
        for (int first = 0, end = 0; first < triangles.size(); first++) {
            long from = triangles.get(first).closing.minute() - HOUR_MILLIS;
            for (; end < triangles.size() && triangles.get(end).closing.minute() >= from; end++) {
                fresh += triangles.get(end).arrived > after ? 1 : 0;
            }
            fullest = fresh > 0 && end - first > fullest.size() ? triangles.subList(first, end) : fullest;
            fresh -= triangles.get(first).arrived > after ? 1 : 0;
        }
        return new WatchedTriangles(number, fullest);
    }

    long countOutside(List<Ring> rings) {
        List<Ring> own =
                rings.stream().filter(ring -> ring.members().contains(number)).toList();
        return triangles.stream()
                .filter(triangle -> own.stream()
                        .noneMatch(ring -> ring.members().containsAll(List.of(triangle.one, triangle.other))))
                .count();
    }

    /** The number and the corners of its latest triangles, as many as an alert holds. The reason names no number. */
    Ring ring(Neighbourhood neighbourhood, double score) {
        NavigableSet<Long> members = new TreeSet<>(List.of(number));
        triangles.stream()
                .takeWhile(_ -> members.size() + 2 <= Ring.MAX_MEMBERS)
                .forEach(triangle -> members.addAll(List.of(triangle.one, triangle.other)));
        long formed = triangles.stream().mapToLong(Triangle::arrived).max().orElseThrow();
        return new Ring(
                List.copyOf(members),
                neighbourhood.linksAmong(members),
                List.of(),
                formed,
                score,
                triangles.size(),
                "A number on the watch-list closed " + triangles.size() + " triangles within "
                        + Group.span(triangles.getLast().closing, triangles.getFirst().closing) + ".");
    }
}
