package dev.tercet.alerts;

import dev.tercet.api.Alerts.ListName;
import dev.tercet.api.Answers;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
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
 *       {@link EarlierCalls} add to both.
 *   <li>Their contacts are read and searched for groups. A promising group's other members are then read too.
 *   <li>The {@link Judge} says which of them are rings, and watched numbers are held against their {@link Thresholds}.
 * </ol>
 */
final class Detector {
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
    private long loweredSincePace;
    private int spareRounds;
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
        this.spareRounds = tuning.savedWatchedRounds;
        this.clues = new Clues(graph, tuning, offload, mostDoubt);
    }

    /** For a window in which no date was lowered. */
    List<Ring> scan(long scanned, long stamp, long oldest, Lists lists) {
        return scan(scanned, stamp, oldest, lists, EarlierCalls.NONE);
    }

    /**
     * @param scanned the stamp of the last scan whose rings were saved
     * @param oldest the graph knows no stamps before this one
     */
    List<Ring> scan(long scanned, long stamp, long oldest, Lists lists, EarlierCalls earlier) {
        int unknownS = Math.clamp((stamp - inflow.knownThrough()) / 1000, 1, tuning.lookBackS);
        inflow.add(graph.growth(stamp, unknownS), graph.retentionS(), stamp - 2_000L * tuning.lookBackS);
        long windowStart = stamp - windowS * 1000L;
        Set<Long> leftOut = leftOut(stamp, lists);
        Set<Long> watched = lists.numbers(ListName.WATCH);

        wasCutShort = false;
        spareRounds = Math.min(tuning.savedWatchedRounds, spareRounds + tuning.watchedRounds);
        clues.done(scanned >= searchedAt ? searched : Set.of());
        searched = Set.of();
        boolean hasClues = clues.fetch(scanned, stamp, inflow.size(), earlier.clues());
        loweredSincePace += earlier.edges();
        Suspects.Found surged =
                new Suspects(graph, tuning, windowS, offload).at(stamp, inflow, leftOut, watched, earlier.watched());
        List<Answers.Subscriber> suspects = surged.suspects();
        if (!hasClues && suspects.isEmpty()) {
            return List.of();
        }
        Pace pace = paceAt(stamp).among(surged.lookAlikes());
        int rows = tuning.rowsPerScan(inflow.size());
        // The other half is for the rest of their groups.
        List<Lead> leads = clues.best(stamp, pace, rows / 2);
        Set<Link.Ends> seeds = leads.stream().map(Lead::ends).collect(Collectors.toSet());
        Set<Link.Ends> starts = new HashSet<>(seeds);
        starts.addAll(earlier.watchedEdges());
        List<Long> ends = leads.stream()
                .flatMap(lead -> lead.corners().stream())
                .filter(number -> !leftOut.contains(number))
                .distinct()
                .toList();
        wasCutShort = clues.isFull();
        Neighbourhood neighbourhood = new Neighbourhood(leftOut);
        Function<Neighbourhood, Reading> readingOf = readingAt(stamp, oldest);
        Reading reading = readingOf.apply(neighbourhood);
        List<Answers.Subscriber> closers = suspects.stream()
                .filter(one -> watched.contains(one.subscriber()))
                .toList();
        List<Answers.Subscriber> unread = Stream.of(
                        closers.stream().limit(tuning.suspects),
                        suspects.stream().skip(closers.size()),
                        reading.counts(ends).stream())
                .flatMap(Function.identity())
                .distinct()
                .toList();

        List<Group> groups = List.of();
        for (int reads = 1; !unread.isEmpty(); reads++) {
            reading.read(unread, rows);
            if (surged.lookAlikes() != null) {
                surged.lookAlikes().meet(unread);
            }
            GroupSearch search = new GroupSearch(neighbourhood, pace);
            List<Group> found = offload.run(() -> search.groups(windowStart, starts).stream()
                    .filter(group -> group.promise() >= 1
                            || (group.hasAnyOf(watched) && group.surprise().digits() >= Group.PROMISING_DIGITS))
                    .sorted(Comparator.comparingDouble(
                            group -> -group.surprise().digits()))
                    .toList());
            wasCutShort |= offload.run(search::wasCutShort);
            groups = found;
            unread = reads == MAX_READS
                    ? List.of()
                    : reading.counts(offload.run(() -> toRead(found, watched, neighbourhood)));
        }
        wasCutShort |= reading.wasCutShort();
        List<Ring> rings =
                new Judge(offload, reading, neighbourhood, pace, windowStart, stamp).rings(groups, watched, clues);
        Thresholds thresholds = new Thresholds(
                tuning,
                offload,
                lists.thresholds(),
                new WatchedTriangles.News(windowStart, stamp, earlier.watchedEdges()),
                readingOf);
        List<Ring> passed = thresholds.passed(closers, neighbourhood, rings, this::takeRounds);
        wasCutShort |= thresholds.wasCutShort();
        searched = seeds;
        searchedAt = stamp;
        return Stream.concat(rings.stream(), passed.stream()).toList();
    }

    /** For the window that has just been {@link #scan scanned}. */
    Joiners joiners(long stamp, long oldest, Lists lists) {
        return new Joiners(graph, offload, readingAt(stamp, oldest), leftOut(stamp, lists), stamp, windowS);
    }

    private Function<Neighbourhood, Reading> readingAt(long stamp, long oldest) {
        long since = Math.min(stamp - windowS * 1000L, inflow.reachOf(tuning.lookBackEdges, oldest));
        return into -> new Reading(graph, tuning, offload, into, stamp, since);
    }

    private static Set<Long> leftOut(long stamp, Lists lists) {
        Set<Long> numbers = new HashSet<>(lists.numbers(ListName.ALLOW));
        lists.erasures().stream()
                .filter(erasure -> erasure.stamp() > stamp)
                .forEach(erasure -> numbers.add(erasure.number()));
        return numbers;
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

    /** Quiet scans save their rounds up, so that a burst of watched numbers is read whole. Returns how many it grants. */
    private int takeRounds(int wanted) {
        int granted = Math.min(wanted, spareRounds);
        spareRounds -= granted;
        return granted;
    }

    /** A sample shows nothing of the last thousandth of the edges, which at the real size take a quarter of an hour. */
    private Pace paceAt(long stamp) {
        double changed = inflow.share(pacedAt, stamp) + loweredSincePace / (inflow.size() + Inflow.PRIOR_EDGES);
        if (lastPace == null || changed > 0.001 || stamp - pacedAt > tuning.lookBackS * 1000L) {
            lastPace = Pace.of(graph, inflow, stamp);
            pacedAt = stamp;
            loweredSincePace = 0;
        }
        return lastPace;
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
}
