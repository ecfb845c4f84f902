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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    private @Nullable Pace lastPace;
    private long pacedAt;
    private boolean wasCutShort;

    Detector(Graph graph, AlertTuning tuning, Offload offload) {
        this(graph, tuning, tuning.windowS, offload, Double.MAX_VALUE);
    }

    /** @param mostDoubt lets a trial on a small network do without the leads that a large one has no room for */
    Detector(Graph graph, AlertTuning tuning, int windowS, Offload offload, double mostDoubt) {
        this.windowS = windowS;
        this.graph = graph;
        this.tuning = tuning;
        this.offload = offload;
        this.clues = new Clues(graph, tuning, offload, mostDoubt);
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
        boolean hasClues = clues.fetch(scanned, stamp, inflow.size());
        List<Answers.Subscriber> suspects =
                new Suspects(graph, tuning, windowS, offload).at(stamp, inflow, leftOut, watched);
        if (!hasClues && suspects.isEmpty()) {
            return List.of();
        }
        Pace pace = paceAt(stamp);
        int rows = tuning.rowsPerScan(inflow.size());
        // The other half is for the rest of their groups.
        List<Lead> leads = clues.best(stamp, pace, rows / 2);
        Set<Link.Ends> seeds = leads.stream().map(Lead::ends).collect(Collectors.toSet());
        List<Long> ends = leads.stream()
                .flatMap(lead -> lead.corners().stream())
                .filter(number -> !leftOut.contains(number))
                .distinct()
                .toList();
        wasCutShort = clues.isFull();
        List<Answers.Subscriber> unread = Stream.concat(suspects.stream(), counts(stamp, ends).stream())
                .distinct()
                .toList();

        Neighbourhood neighbourhood = new Neighbourhood(leftOut);
        Reading reading = new Reading(graph, tuning, offload, neighbourhood, stamp, since);
        List<Group> groups = List.of();
        for (int reads = 1; !unread.isEmpty(); reads++) {
            reading.read(unread, rows);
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
        List<Group> all = groups;
        List<Group> sudden = offload.run(() -> all.stream()
                .filter(group -> group.isMostlySudden() && neighbourhood.read().containsAll(group.members()))
                .toList());
        reading.sample(offload.run(() -> toSample(sudden, watched, neighbourhood)));
        wasCutShort |= reading.wasCutShort();
        List<Ring> rings = judge(sudden, neighbourhood, pace, lists.thresholds(), stamp);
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

    /** A sample shows nothing of the last thousandth of the edges, which at the real size take a quarter of an hour. */
    private Pace paceAt(long stamp) {
        if (lastPace == null || inflow.share(pacedAt, stamp) > 0.001 || stamp - pacedAt > tuning.lookBackS * 1000L) {
            lastPace = Pace.of(graph, inflow, stamp);
            pacedAt = stamp;
        }
        return lastPace;
    }

    private List<Answers.Subscriber> counts(long stamp, List<Long> numbers) {
        return numbers.isEmpty()
                ? List.of()
                : graph.isLongAgo(stamp) ? graph.latestCounts(numbers) : graph.counts(stamp, numbers);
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
                .limit(tuning.rowsPerScan(inflow.size()) / 3)
                .toList();
    }

    /** The members of the groups that may raise an alert, and the others that were read and are tied to them. */
    private static List<Long> toSample(List<Group> groups, Set<Long> watched, Neighbourhood neighbourhood) {
        return groups.stream()
                .filter(group -> group.isKnitEnough() || isWatched(group, watched))
                .flatMap(group -> group.members().stream())
                .flatMap(member -> Stream.concat(Stream.of(member), neighbourhood.recentOf(member).keySet().stream()))
                .filter(neighbourhood.read()::contains)
                .distinct()
                .toList();
    }

    private List<Ring> judge(
            List<Group> sudden, Neighbourhood neighbourhood, Pace pace, Map<Long, Integer> watched, long stamp) {
        long windowStart = stamp - windowS * 1000L;
        List<Group> whole = offload.run(() -> {
            List<Group> finished = new ArrayList<>();
            for (Group group : sudden) {
                boolean isWhole = group.isKnitEnough() && !group.isACorner(neighbourhood);
                clues.rest(group, !isWhole, windowStart, stamp);
                if (isWhole) {
                    finished.add(group);
                }
            }
            return finished;
        });
        List<Group> ofStrangers = ofStrangers(
                offload.run(() -> whole.stream()
                        .filter(group -> score(group) >= MIN_SCORE + group.choice(neighbourhood))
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
