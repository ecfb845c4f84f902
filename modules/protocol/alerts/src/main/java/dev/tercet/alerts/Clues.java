package dev.tercet.alerts;

import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Chooses the edges that a scan starts from. A pass knows the dates of only some sides of a {@link Clue}'s triangles, so
 * the others are looked up here, which costs far less than reading the contacts of its ends.
 */
final class Clues {
    private record Checked(Link.Ends ends, double promise) {}

    private record SecondLook(long due, Link.Ends ends) {}

    /** What a scan has no room for waits for up to this many scans' worth of others, as it does after a large file. */
    private static final int WAITING_SCANS = 20;

    /** It fetches this many times the clues that it can check. */
    private static final int FETCHED_SCANS = 2;

    private final Graph graph;
    private final AlertTuning tuning;
    private final Detector.Offload offload;
    /** By each group's lowest member, so that it has one at a time. */
    private final Map<Long, SecondLook> secondLooks = new LinkedHashMap<>();

    private List<Clue> unchecked = List.of();
    private List<Checked> checked = List.of();

    Clues(Graph graph, AlertTuning tuning, Detector.Offload offload) {
        this.graph = graph;
        this.tuning = tuning;
        this.offload = offload;
    }

    /** Each duty sees only some triangles of an edge whose ring spans regions. */
    static Clue joined(Clue one, Clue other) {
        long[] thirds = LongStream.concat(Arrays.stream(one.thirds()), Arrays.stream(other.thirds()))
                .distinct()
                .limit(Clue.MAX_THIRDS)
                .toArray();
        return new Clue(one.epoch(), one.one(), one.other(), thirds, Math.max(one.strength(), other.strength()));
    }

    /** Takes in the clues of the edges that arrived between the stamps, and returns whether any edge is waiting. */
    boolean fetch(long after, long stamp) {
        List<Clue> fresh = graph.clues(after, stamp, FETCHED_SCANS * tuning.clues);
        unchecked = offload.run(() ->
                Clue.strongest(Stream.concat(fresh.stream(), unchecked.stream()), 2 * FETCHED_SCANS * tuning.clues));
        keep(offload
                .run(() -> {
                    List<Checked> due = secondLooks.values().stream()
                            .filter(look -> look.due <= stamp)
                            .map(look -> new Checked(look.ends, Double.MAX_VALUE))
                            .toList();
                    secondLooks.values().removeIf(look -> look.due <= stamp);
                    return due;
                })
                .stream());
        return !unchecked.isEmpty() || !checked.isEmpty();
    }

    /** Checks the strongest clues, and returns as many of the most promising edges as one scan can start from. */
    SequencedSet<Link.Ends> best(long stamp, Pace pace) {
        List<Clue> clues = unchecked.stream().limit(tuning.clues).toList();
        Iterator<Link> dated = graph.dated(
                        stamp, clues.stream().flatMap(Clues::sides).toList())
                .iterator();
        List<Group> groups = offload.run(() -> clues.stream()
                .flatMap(clue ->
                        youngPart(
                                Stream.generate(dated::next)
                                        .limit(1 + 2L * clue.thirds().length)
                                        .toList(),
                                pace)
                                .stream())
                .toList());
        keep(groups.stream()
                .filter(group -> group.promise() >= 1)
                .map(group -> new Checked(group.links().getFirst().ends(), group.promise())));
        lookAgain(
                groups.stream()
                        .filter(group -> group.promise() < 1 && group.isQuick())
                        .toList(),
                stamp);
        unchecked = unchecked.subList(clues.size(), unchecked.size());
        return checked.stream()
                .map(Checked::ends)
                .limit(tuning.suspects / 2)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Whether more edges are waiting than it can hold, so that the least promising are dropped. */
    boolean isFull() {
        return checked.size() == WAITING_SCANS * tuning.suspects / 2;
    }

    /** Only once their rings are saved, so that the scan after a failure starts from the same edges. */
    void done(Set<Link.Ends> searched) {
        checked = checked.stream().filter(clue -> !searched.contains(clue.ends)).toList();
    }

    /** For groups that are still short of a ring, since their last edges may give no clue. Slower ones are given longer. */
    void lookAgain(List<Group> groups, long stamp) {
        groups.stream()
                .limit(tuning.suspects / 8)
                .forEach(group -> secondLooks.putIfAbsent(
                        group.members().getFirst(),
                        new SecondLook(
                                stamp + Math.max(tuning.secondLookMillis, group.spanMillis() / 3),
                                group.surprise().sudden().getLast().ends())));
    }

    void forget(Set<Long> erased) {
        Predicate<Link.Ends> isErased = ends -> erased.contains(ends.low()) || erased.contains(ends.high());
        secondLooks.entrySet().removeIf(look -> erased.contains(look.getKey()) || isErased.test(look.getValue().ends));
        checked = checked.stream().filter(clue -> !isErased.test(clue.ends)).toList();
        unchecked = unchecked.stream()
                .filter(clue -> sides(clue).map(Link::ends).noneMatch(isErased))
                .toList();
    }

    private void keep(Stream<Checked> more) {
        checked = Stream.concat(more, checked.stream())
                .sorted(Comparator.comparingDouble(clue -> -clue.promise))
                .limit((long) WAITING_SCANS * tuning.suspects / 2)
                .toList();
    }

    /** The edge itself, and then the two other sides of each triangle. */
    private static Stream<Link> sides(Clue clue) {
        return Stream.concat(
                Stream.of(Link.between(clue.one(), clue.other())),
                Arrays.stream(clue.thirds())
                        .boxed()
                        .flatMap(third ->
                                Stream.of(Link.between(clue.one(), third), Link.between(clue.other(), third))));
    }

    /** An old triangle is a sign that the two ends are no strangers, so it cancels a young one. */
    private static Optional<Group> youngPart(List<Link> sides, Pace pace) {
        Link edge = sides.getFirst();
        List<Link> young = new ArrayList<>(List.of(edge));
        for (int at = 1; at < sides.size(); at += 2) {
            if (Stream.of(edge, sides.get(at), sides.get(at + 1)).allMatch(side -> Dates.isLive(side.date()))) {
                young.addAll(sides.subList(at, at + 2));
            }
        }
        List<Long> corners = young.stream()
                .flatMap(link -> Stream.of(link.low(), link.high()))
                .distinct()
                .sorted()
                .toList();
        return 2 * young.size() > sides.size()
                ? Optional.of(new Group(corners, young, Surprise.of(young, pace)))
                : Optional.empty();
    }
}
