package dev.tercet.alerts;

import dev.tercet.api.Alerts.ListName;
import dev.tercet.api.Answers;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the rings that gained edges in one window. It reads a bounded part of the graph, and uses no randomness. What it
 * makes of a group follows from the dates of the calls, so it does not matter when their records came.
 *
 * <ol>
 *   <li>It starts from {@link Clues}, and from {@link Suspects} among those who closed the most triangles.
 *   <li>Their contacts are read and searched for groups. A promising group's other members are then read too.
 *   <li>A {@link Group} must be sudden, tightly knit and whole, and have no {@link Acquaintance}. Its score is its {@link
 *       Surprise}, less what chance gives in a network of this size.
 * </ol>
 */
final class Detector {
    /** Such a group has one chance in a thousand to appear anywhere by coincidence. */
    private static final double MIN_SCORE = 3;

    /** About this many edges of a network make one group in which a coincidence could happen just now. */
    private static final int EDGES_PER_CHANCE = 10_000;

    /** The ends of an edge, its triangles, the rest of their group, and that group's fringe. */
    private static final int MAX_READS = 4;

    /** Runs computation without holding up the node's other tasks. */
    interface Offload {
        <T> T run(Supplier<T> work);
    }

    private final Graph graph;
    private final AlertTuning tuning;
    private final int windowS;
    private final Offload offload;
    private final Inflow inflow = new Inflow();
    private final Clues clues;
    private Set<Link.Ends> searched = Set.of();
    private long searchedAt;
    private boolean wasCutShort;

    Detector(Graph graph, AlertTuning tuning, Offload offload) {
        this(graph, tuning, tuning.windowS, offload);
    }

    Detector(Graph graph, AlertTuning tuning, int windowS, Offload offload) {
        this.windowS = windowS;
        this.graph = graph;
        this.tuning = tuning;
        this.offload = offload;
        this.clues = new Clues(graph, tuning, offload);
    }

    /**
     * @param scanned the stamp of the last scan whose rings were saved
     * @param oldest the graph knows no stamps before this one
     */
    List<Ring> scan(long scanned, long stamp, long oldest, Lists lists) {
        int unknownS = Math.clamp((stamp - inflow.knownThrough()) / 1000, 1, tuning.lookBackS);
        inflow.add(graph.growth(stamp, unknownS), graph.retentionS(), stamp - 2_000L * tuning.lookBackS);
        long windowStart = stamp - windowS * 1000L;
        long since = Math.min(windowStart, inflow.reachOf(tuning.lookBackEdges, oldest));
        Set<Long> leftOut = new HashSet<>(lists.numbers(ListName.ALLOW));
        lists.erasures().stream()
                .filter(erasure -> erasure.stamp() > stamp)
                .forEach(erasure -> leftOut.add(erasure.number()));
        Set<Long> watched = lists.numbers(ListName.WATCH);

        wasCutShort = false;
        clues.done(scanned >= searchedAt ? searched : Set.of());
        searched = Set.of();
        boolean hasClues = clues.fetch(scanned, stamp);
        List<Answers.Subscriber> suspects =
                new Suspects(graph, tuning, windowS, offload).at(stamp, inflow, leftOut, watched);
        if (!hasClues && suspects.isEmpty()) {
            return List.of();
        }
        Pace pace = Pace.of(graph, inflow, stamp);
        Set<Link.Ends> seeds = clues.best(stamp, pace);
        List<Long> ends = seeds.stream()
                .flatMap(seed -> Stream.of(seed.low(), seed.high()))
                .filter(number -> !leftOut.contains(number))
                .distinct()
                .toList();
        wasCutShort = clues.isFull();
        List<Answers.Subscriber> unread = Stream.concat(suspects.stream(), counts(stamp, ends).stream())
                .distinct()
                .toList();

        Neighbourhood neighbourhood = new Neighbourhood(leftOut);
        List<Group> groups = List.of();
        for (int reads = 1; !unread.isEmpty(); reads++) {
            read(neighbourhood, unread, stamp, since);
            GroupSearch search = new GroupSearch(neighbourhood, pace);
            List<Group> found = offload.run(() -> search.groups(windowStart, seeds).stream()
                    .filter(group -> group.promise() >= 1
                            || (isWatched(group, watched) && group.surprise().digits() >= Group.PROMISING_DIGITS))
                    .sorted(Comparator.comparingDouble(
                            group -> -group.surprise().digits()))
                    .toList());
            wasCutShort |= offload.run(search::wasCutShort);
            groups = found;
            unread = reads == MAX_READS
                    ? List.of()
                    : counts(stamp, offload.run(() -> toRead(found, watched, neighbourhood)));
        }
        List<Ring> rings = judge(groups, neighbourhood, pace, lists.thresholds(), stamp);
        searched = seeds;
        searchedAt = stamp;
        return rings;
    }

    /** Whether the last scan left out suspects or edges, because they cost too much. */
    boolean wasCutShort() {
        return wasCutShort;
    }

    void forget(List<Erasure> erasures) {
        if (!erasures.isEmpty()) {
            offload.run(() -> {
                clues.forget(erasures.stream().map(Erasure::number).collect(Collectors.toSet()));
                return true;
            });
        }
    }

    private List<Answers.Subscriber> counts(long stamp, List<Long> numbers) {
        return numbers.isEmpty()
                ? List.of()
                : graph.isLongAgo(stamp) ? graph.latestCounts(numbers) : graph.counts(stamp, numbers);
    }

    private void read(Neighbourhood neighbourhood, List<Answers.Subscriber> wanted, long stamp, long since) {
        List<Long> numbers = new ArrayList<>();
        long room = tuning.contactsPerRead;
        for (Answers.Subscriber one : wanted) {
            if (one.contacts() > tuning.hubContacts) {
                neighbourhood.leaveOut(one.subscriber());
            } else if (one.contacts() <= room) {
                room -= one.contacts();
                numbers.add(one.subscriber());
            } else if (one.contacts() <= tuning.contactsPerRead / (2 * tuning.suspects)) {
                // Each suspect is sure of an even share, so that busy ones cannot hide the others.
                numbers.add(one.subscriber());
            } else {
                wasCutShort = true;
            }
        }
        List<List<Link>> rows = graph.contacts(stamp, since, numbers, tuning.hubContacts);
        offload.run(() -> {
            IntStream.range(0, rows.size()).forEach(i -> neighbourhood.add(numbers.get(i), rows.get(i)));
            return true;
        });
    }

    /** The other members of promising groups, the contacts of watched numbers, and the fringes of groups that may be rings. */
    private List<Long> toRead(List<Group> groups, Set<Long> watched, Neighbourhood neighbourhood) {
        List<Long> reached =
                neighbourhood.read().stream().filter(watched::contains).toList();
        return Stream.of(
                        groups.stream().flatMap(group -> group.members().stream()),
                        reached.stream().flatMap(number -> neighbourhood.recentOf(number).keySet().stream()),
                        reached.stream().flatMap(number -> neighbourhood.rowOf(number).stream()),
                        groups.stream().filter(Group::isKnitEnough).flatMap(group -> group.fringe(neighbourhood)))
                .flatMap(Function.identity())
                .filter(number -> !neighbourhood.read().contains(number))
                .distinct()
                .limit(2L * tuning.suspects)
                .toList();
    }

    private List<Ring> judge(
            List<Group> groups, Neighbourhood neighbourhood, Pace pace, Map<Long, Integer> watched, long stamp) {
        long windowStart = stamp - windowS * 1000L;
        List<Group> sudden = offload.run(() -> groups.stream()
                .filter(group -> group.isMostlySudden() && neighbourhood.read().containsAll(group.members()))
                .toList());
        clues.lookAgain(
                offload.run(() -> sudden.stream()
                        .filter(group -> !group.isKnitEnough())
                        .filter(group -> group.links().stream().anyMatch(link -> link.stamp() > windowStart))
                        .toList()),
                stamp);
        List<Group> ofStrangers = ofStrangers(
                offload.run(() -> sudden.stream()
                        .filter(group -> score(group) >= MIN_SCORE + group.choice(neighbourhood)
                                && group.isKnitEnough()
                                && !group.isACorner(neighbourhood))
                        .map(group -> Acquaintance.of(group, neighbourhood))
                        .toList()),
                stamp);
        return offload.run(() -> {
            List<Ring> rings = sudden.stream()
                    .filter(group -> isWatched(group, watched.keySet()) || ofStrangers.contains(group))
                    .map(group -> new Ring(
                            group.members(),
                            group.links(),
                            neighbourhood.linksOutOf(group.members()),
                            group.surprise().sudden().stream()
                                    .mapToLong(Link::stamp)
                                    .filter(known -> known != Link.OLD)
                                    .max()
                                    .orElse(stamp),
                            Math.round(10 * Math.max(score(group), MIN_SCORE)) / 10.0,
                            group.closed(),
                            group.reason(neighbourhood, pace)
                                    + (isWatched(group, watched.keySet()) ? " A member is on the watch-list." : "")))
                    .collect(Collectors.toCollection(ArrayList::new));
            for (long number : neighbourhood.read()) {
                Integer threshold = watched.get(number);
                if (threshold != null
                        && rings.stream().noneMatch(ring -> ring.members().contains(number))) {
                    WatchedTriangles closed = WatchedTriangles.of(number, neighbourhood, windowStart);
                    if (closed.triangles().size() >= threshold) {
                        rings.add(closed.ring(neighbourhood, MIN_SCORE));
                    }
                }
            }
            rings.sort(Comparator.comparingDouble(Ring::score).reversed());
            return rings;
        });
    }

    /** One question serves all groups, so a scan that has found many does not fall behind. */
    private List<Group> ofStrangers(List<Acquaintance> pasts, long stamp) {
        List<Long> friends = offload.run(() -> pasts.stream()
                .flatMap(past -> past.friends().entrySet().stream()
                        .sorted(Comparator.comparingInt(
                                friend -> -friend.getValue().size()))
                        .limit(tuning.surgers / pasts.size()))
                .map(Map.Entry::getKey)
                .distinct()
                .toList());
        Map<Long, Long> contacts = counts(stamp, friends).stream()
                .filter(friend -> friend.contacts() <= tuning.hubContacts)
                .collect(Collectors.toMap(Answers.Subscriber::subscriber, Answers.Subscriber::contacts));
        return offload.run(() -> pasts.stream()
                .filter(past -> past.areStrangers(contacts, inflow.size()))
                .map(Acquaintance::group)
                .toList());
    }

    private double score(Group group) {
        return group.surprise().digits() - StrictMath.log10(Math.max(1_000, (double) inflow.size() / EDGES_PER_CHANCE));
    }

    private static boolean isWatched(Group group, Set<Long> watched) {
        return !Collections.disjoint(group.members(), watched);
    }
}
