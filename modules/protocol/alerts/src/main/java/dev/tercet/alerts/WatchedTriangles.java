package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The triangles of a watched number that have closed within one hour. They count however old their other edges are,
 * so this finds what the search for sudden groups cannot: a number that is linked to both ends of many old edges.
 *
 * @param triangles the latest first
 */
record WatchedTriangles(long number, List<Triangle> triangles) {
    private static final long HOUR_MILLIS = 3_600_000;

    /** A lane whose stamps are coarse may give a batch an earlier stamp than another lane gave the batch before it. */
    private static final long DISORDER_MILLIS = 1_000;

    private static final String OPENING = "A number on the watch-list closed ";

    /** Which links a scan has not seen as they are: those that arrived after a stamp, and those with lowered dates. */
    record News(long after, long stamp, Set<Link.Ends> lowered) {
        static final News ALL = new News(Long.MIN_VALUE, 0, Set.of());

        /** When the triangle became what it is, or {@link Link#OLD} if that was by no live call, as in a backfill. */
        long arrivalOf(List<Link> sides) {
            if (sides.stream().map(Link::ends).anyMatch(lowered::contains)) {
                return stamp;
            }
            long last = sides.stream().mapToLong(Link::stamp).max().orElseThrow();
            boolean isByALiveCall = sides.stream()
                    .anyMatch(side -> Dates.isLive(side.date()) && side.stamp() >= last - DISORDER_MILLIS);
            return isByALiveCall ? last : Link.OLD;
        }
    }

    record Triangle(long one, long other, Link closing, long arrived) {}

    /**
     * The fullest hour that has news, and then the same of the triangles that are left, since one file may bring several.
     * The number and its contacts must have been read. A triangle with two unread corners is missed.
     */
    static Stream<WatchedTriangles> byHour(long number, Neighbourhood neighbourhood, News news) {
        List<Triangle> left = trianglesOf(number, neighbourhood, news);
        Stream.Builder<WatchedTriangles> hours = Stream.builder();
        for (List<Triangle> hour = fullest(left, news); !hour.isEmpty(); hour = fullest(left, news)) {
            hours.add(new WatchedTriangles(number, List.copyOf(hour)));
            hour.clear();
        }
        return hours.build();
    }

    /** Whether an alert with this reason is about a threshold. */
    static boolean gave(String reason) {
        return reason.startsWith(OPENING);
    }

    /** The latest first. */
    private static List<Triangle> trianglesOf(long number, Neighbourhood neighbourhood, News news) {
        List<Triangle> triangles = new ArrayList<>();
        for (long one : neighbourhood.rowOf(number)) {
            for (long other : neighbourhood.rowOf(one)) {
                if (neighbourhood.find(number, other).isPresent()
                        && (one < other || !neighbourhood.read().contains(other))) {
                    List<Link> sides = neighbourhood.linksAmong(List.of(number, one, other));
                    Link closing = Collections.max(sides, Comparator.comparingInt(Link::date));
                    if (Dates.isLive(closing.date())) {
                        triangles.add(new Triangle(one, other, closing, news.arrivalOf(sides)));
                    }
                }
            }
        }
        triangles.sort(Comparator.comparingInt(triangle -> -triangle.closing.date()));
        return triangles;
    }

    /** A view of the list. */
    private static List<Triangle> fullest(List<Triangle> triangles, News news) {
        List<Triangle> fullest = List.of();
        int fresh = 0;
        for (int first = 0, end = 0; first < triangles.size(); first++) {
            long from = triangles.get(first).closing.minute() - HOUR_MILLIS;
            for (; end < triangles.size() && triangles.get(end).closing.minute() >= from; end++) {
                fresh += triangles.get(end).arrived > news.after ? 1 : 0;
            }
            fullest = fresh > 0 && end - first > fullest.size() ? triangles.subList(first, end) : fullest;
            fresh -= triangles.get(first).arrived > news.after ? 1 : 0;
        }
        return fullest;
    }

    long countOutside(List<Ring> rings) {
        List<Ring> own =
                rings.stream().filter(ring -> ring.members().contains(number)).toList();
        return triangles.stream()
                .filter(triangle -> own.stream()
                        .noneMatch(ring -> ring.members().containsAll(List.of(triangle.one, triangle.other))))
                .count();
    }

    /** The number and the corners of its latest triangles, as many as an alert holds. The others are its ties. */
    Ring ring(Neighbourhood neighbourhood, double score) {
        NavigableSet<Long> members = new TreeSet<>(List.of(number));
        triangles.stream()
                .takeWhile(_ -> members.size() + 2 <= Ring.MAX_MEMBERS)
                .forEach(triangle -> members.addAll(List.of(triangle.one, triangle.other)));
        long formed = triangles.stream().mapToLong(Triangle::arrived).max().orElseThrow();
        return new Ring(
                List.copyOf(members),
                neighbourhood.linksAmong(members),
                triangles.stream()
                        .flatMap(triangle -> Stream.of(triangle.one, triangle.other))
                        .filter(corner -> !members.contains(corner))
                        .distinct()
                        .flatMap(corner -> neighbourhood.find(number, corner).stream())
                        .toList(),
                formed,
                score,
                triangles.size(),
                reason());
    }

    String reason() {
        return OPENING + triangles.size() + " triangles within "
                + Group.span(triangles.getLast().closing, triangles.getFirst().closing) + ".";
    }
}
