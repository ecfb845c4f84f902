package dev.tercet.alerts;

import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An edge from which a scan may search, with the members of its group that are known so far.
 *
 * @param doubt about the digits in the odds against its being a ring by now. It decides only which leads are left out
 *     when a scan has no room for all
 * @param isEarly whether it is too small yet, but quick enough to be a ring a minute later
 */
record Lead(Link.Ends ends, List<Long> corners, double doubt, boolean isEarly) {
    /** Of an edge inside a group that is {@link Resting}. */
    private static final double RESTING = 100;

    /** For two third corners that are not linked. One pair in ten is so in a ring, and one in two in a class. */
    private static final double PER_GAP = 0.8;

    /** Against that, for two that are. */
    private static final double PER_LINK = 0.2;

    /** For a contact that the two ends had in common before. */
    private static final double PER_OLD_TRIANGLE = 0.5;

    /** For each link that the corners have less than a ring needs. */
    private static final double PER_MISSING_LINK = 0.08;

    static Lead resting(Link.Ends ends, List<Long> corners) {
        return new Lead(ends, corners, RESTING, false);
    }

    static Lead backTo(Group group) {
        Link.Ends last = group.surprise().sudden().getLast().ends();
        return new Lead(
                last,
                Stream.concat(Stream.of(last.low(), last.high()), group.members().stream())
                        .distinct()
                        .limit(Clue.MAX_THIRDS + 2)
                        .toList(),
                0,
                false);
    }

    /** The edge itself, and then all other pairs of its corners. Their dates lie in seven rows at most. */
    static List<Link> pairsOf(Clue clue) {
        List<Long> corners = cornersOf(clue);
        List<Link> pairs = new ArrayList<>();
        for (int one = 1; one < corners.size(); one++) {
            for (int other = 0; other < one; other++) {
                pairs.add(Link.between(corners.get(one), corners.get(other)));
            }
        }
        return pairs;
    }

    /** Nothing unless half of the triangles are young, and came too suddenly for chance. The pairs must be dated. */
    static Optional<Lead> of(List<Link> pairs, Pace pace) {
        Link edge = pairs.getFirst();
        List<Link> live =
                pairs.stream().filter(link -> Dates.isLive(link.date())).toList();
        Set<Link.Ends> linked = live.stream().map(Link::ends).collect(Collectors.toSet());
        List<Long> corners = pairs.stream()
                .flatMap(link -> Stream.of(link.low(), link.high()))
                .distinct()
                .sorted()
                .toList();
        List<Long> young = corners.stream()
                .filter(corner -> edge.touches(corner)
                        || linked.containsAll(
                                List.of(Link.Ends.of(corner, edge.low()), Link.Ends.of(corner, edge.high()))))
                .toList();
        int triangles = young.size() - 2;
        int oldTriangles = corners.size() - young.size();
        if (oldTriangles > triangles || !linked.contains(edge.ends())) {
            return Optional.empty();
        }
        List<Link> links = live.stream()
                .filter(link -> young.containsAll(List.of(link.low(), link.high())))
                .toList();
        Group group = new Group(young, links, Surprise.of(links, pace));
        if (group.promise() < 1 && !group.isQuick()) {
            return Optional.empty();
        }
        int amongThirds = links.size() - 1 - 2 * triangles;
        double doubt = PER_GAP * (triangles * (triangles - 1) / 2.0 - amongThirds)
                - PER_LINK * amongThirds
                + PER_OLD_TRIANGLE * oldTriangles
                + PER_MISSING_LINK * Math.max(0, group.linksNeeded() - links.size());
        return Optional.of(new Lead(edge.ends(), young, doubt, group.promise() < 1));
    }

    static Link.Ends endsOf(Clue clue) {
        return Link.Ends.of(clue.one(), clue.other());
    }

    static List<Long> cornersOf(Clue clue) {
        return LongStream.concat(LongStream.of(clue.one(), clue.other()), Arrays.stream(clue.thirds()))
                .boxed()
                .toList();
    }
}
