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
 * Finds the rings that gained edges in one window. It reads a bounded part of the graph, and uses no randomness.
 *
 * <ol>
 *   <li>It picks {@link Suspects} among those who closed the most triangles.
 *   <li>Their contacts are read and searched for groups. A promising group's other members are then read too.
 *   <li>A group's score is its {@link Surprise}, less what chance gives in a network of this size. It is lowered further
 *       if sudden groups of its size are common, as new households are.
 * </ol>
 */
final class Detector {
    /** Such a group has one chance in a thousand to appear anywhere by coincidence. */
    private static final double MIN_SCORE = 3;

    /** A group with this much surprise is read in full and remembered. With a watched member it raises an alert. */
    private static final double PROMISING = 3;

    /** This many look-alikes halve a group's surprise. */
    private static final double HALVING_LOOK_ALIKES = 20;

    /** About this many recent edges make one group in which a coincidence could happen. */
    private static final int EDGES_PER_CHANCE = 100;

    private static final int MAX_READS = 3;

    /** Runs computation without holding up the node's other tasks. */
    interface Offload {
        <T> T run(Supplier<T> work);
    }

    private final Graph graph;
    private final AlertTuning tuning;
    private final int windowS;
    private final Offload offload;
    private final Pace pace = new Pace();
    private final Memory memory;
    private List<Link> earlyStages = List.of();
    private boolean hasScanned;
    private boolean wasCutShort;

    Detector(Graph graph, AlertTuning tuning, Offload offload) {
        this(graph, tuning, tuning.windowS, offload);
    }

    Detector(Graph graph, AlertTuning tuning, int windowS, Offload offload) {
        this.windowS = windowS;
        this.graph = graph;
        this.tuning = tuning;
        this.offload = offload;
        this.memory = new Memory(tuning);
    }

    /**
     * @param oldest the graph knows no stamps before this one
     * @param backfills picks the edges that came in a backfill
     */
    List<Ring> scan(long stamp, long oldest, Lists lists, Function<List<Link>, Set<Link>> backfills) {
        int unknownS = Math.clamp((stamp - pace.knownThrough()) / 1000, 1, tuning.lookBackS);
        pace.add(graph.growth(stamp, unknownS), graph.retentionS(), stamp - tuning.memoryMillis);
        hasScanned = true;
        long windowStart = stamp - windowS * 1000L;
        long since = Math.min(windowStart, pace.reachOf(tuning.lookBackEdges, oldest));
        Set<Long> leftOut = new HashSet<>(lists.numbers(ListName.ALLOW));
        lists.erasures().stream()
                .filter(erasure -> erasure.stamp() > stamp)
                .forEach(erasure -> leftOut.add(erasure.number()));
        Set<Long> watched = lists.numbers(ListName.WATCH);

        Neighbourhood neighbourhood = new Neighbourhood(leftOut);
        List<Group> groups = List.of();
        wasCutShort = false;
        List<Answers.Subscriber> unread =
                new Suspects(graph, tuning, windowS, offload).at(stamp, pace, leftOut, watched);
        for (int reads = 1; !unread.isEmpty(); reads++) {
            read(neighbourhood, unread, stamp, since, backfills);
            GroupSearch search = new GroupSearch(neighbourhood, pace);
            groups = offload.run(() -> search.groups(windowStart).stream()
                    .filter(group -> group.surprise().digits() >= PROMISING)
                    .toList());
            wasCutShort |= offload.run(search::wasCutShort);
            List<Long> more = reads == MAX_READS ? List.of() : toRead(groups, watched, neighbourhood);
            unread = graph.isLongAgo(stamp) ? graph.latestCounts(more) : graph.counts(stamp, more);
        }
        List<Group> found = groups;
        List<Ring> rings = offload.run(() -> judge(found, neighbourhood, lists.thresholds(), stamp));
        earlyStages = offload.run(() -> unraised(found, rings));
        return rings;
    }

    /**
     * Takes up recent alerts' evidence and early stages before the first scan, so that their rings are seen to grow.
     *
     * @param links oldest first
     */
    void recall(List<Link> links, long stamp) {
        long lookBack = stamp - tuning.lookBackS * 1000L;
        if (!links.isEmpty() && links.getFirst().stamp() <= lookBack) {
            int seconds = (int) ((stamp - links.getFirst().stamp()) / 1000) + 2;
            List<Answers.Point> earlier = graph.growth(stamp, seconds).stream()
                    .filter(point -> point.stamp() < lookBack)
                    .toList();
            pace.add(earlier, graph.retentionS(), stamp - tuning.memoryMillis);
        }
        offload.run(() -> {
            memory.remember(links);
            return true;
        });
    }

    /** The bursts that the last scan has remembered, though they raised nothing. */
    List<Link> earlyStages() {
        return earlyStages;
    }

    boolean hasScanned() {
        return hasScanned;
    }

    /** Whether the last scan left out suspects or edges, because they cost too much. */
    boolean wasCutShort() {
        return wasCutShort;
    }

    void forget(List<Erasure> erasures) {
        offload.run(() -> {
            erasures.forEach(memory::forget);
            return true;
        });
    }

    private void read(
            Neighbourhood neighbourhood,
            List<Answers.Subscriber> wanted,
            long stamp,
            long since,
            Function<List<Link>, Set<Link>> backfills) {
        List<Long> numbers = new ArrayList<>();
        long room = tuning.contactsPerRead;
        for (Answers.Subscriber one : wanted) {
            if (one.contacts() > tuning.hubContacts) {
                neighbourhood.leaveOut(one.subscriber());
            } else if (one.contacts() <= room) {
                room -= one.contacts();
                numbers.add(one.subscriber());
            } else if (one.contacts() <= tuning.contactsPerRead / tuning.suspects) {
                // Each suspect is sure of an even share, so that busy ones cannot hide the others.
                numbers.add(one.subscriber());
            } else {
                wasCutShort = true;
            }
        }
        List<List<Graph.Contact>> rows = graph.contacts(stamp, since, numbers, tuning.hubContacts);
        Set<Link> old = backfills.apply(offload.run(() -> IntStream.range(0, rows.size())
                .boxed()
                .flatMap(i -> rows.get(i).stream().map(contact -> link(numbers.get(i), contact)))
                .filter(link -> link.stamp() != Link.OLD)
                .toList()));
        offload.run(() -> {
            for (int i = 0; i < rows.size(); i++) {
                long number = numbers.get(i);
                neighbourhood.add(
                        number,
                        rows.get(i).stream()
                                .map(contact -> dated(number, contact, old))
                                .toList());
            }
            return true;
        });
    }

    private Graph.Contact dated(long number, Graph.Contact contact, Set<Link> backfilled) {
        long stamp = contact.stamp() == Link.OLD ? memory.stampOf(number, contact.number()) : contact.stamp();
        return new Graph.Contact(contact.number(), backfilled.contains(link(number, contact)) ? Link.OLD : stamp);
    }

    private static Link link(long number, Graph.Contact contact) {
        return new Link(Math.min(number, contact.number()), Math.max(number, contact.number()), contact.stamp());
    }

    /** The other members of promising groups, and the contacts of watched numbers, the recent ones first. */
    private List<Long> toRead(List<Group> groups, Set<Long> watched, Neighbourhood neighbourhood) {
        List<Long> reached =
                neighbourhood.read().stream().filter(watched::contains).toList();
        return Stream.of(
                        groups.stream()
                                .sorted(Comparator.comparingDouble(
                                        group -> -group.surprise().digits()))
                                .flatMap(group -> group.members().stream()),
                        reached.stream().flatMap(number -> neighbourhood.recentOf(number).keySet().stream()),
                        reached.stream().flatMap(number -> neighbourhood.rowOf(number).stream()))
                .flatMap(Function.identity())
                .filter(number -> !neighbourhood.read().contains(number))
                .distinct()
                .limit(tuning.suspects)
                .toList();
    }

    /** At most a page of links, from the most surprising groups. */
    private List<Link> unraised(List<Group> groups, List<Ring> rings) {
        Set<List<Long>> raised = rings.stream().map(Ring::members).collect(Collectors.toSet());
        return groups.stream()
                .filter(group -> !raised.contains(group.members()))
                .sorted(Comparator.comparingDouble(group -> -group.surprise().digits()))
                .flatMap(group -> group.surprise().sudden().stream())
                .distinct()
                .limit(tuning.stageLinksPerPage)
                .toList();
    }

    private List<Ring> judge(List<Group> groups, Neighbourhood neighbourhood, Map<Long, Integer> watched, long stamp) {
        memory.age(stamp);
        groups.forEach(group -> memory.remember(group.surprise().sudden()));
        double chance = StrictMath.log10(
                Math.max(1_000, pace.arrivals(stamp - tuning.lookBackS * 1000L, stamp) / EDGES_PER_CHANCE));
        List<Group> sudden = groups.stream()
                .filter(group -> group.isMostlySudden() && neighbourhood.read().containsAll(group.members()))
                .toList();
        sudden.stream()
                .filter(group -> group.surprise().digits() - chance >= MIN_SCORE)
                .forEach(group -> memory.sight(group, stamp));
        List<Ring> rings = new ArrayList<>();
        for (Group group : sudden) {
            double score = group.surprise().digits() / (1 + memory.lookAlikes(group) / HALVING_LOOK_ALIKES) - chance;
            boolean isWatched = !Collections.disjoint(group.members(), watched.keySet());
            if (score >= MIN_SCORE || isWatched) {
                rings.add(new Ring(
                        group.members(),
                        group.links(),
                        neighbourhood.linksOutOf(group.members()),
                        group.surprise().sudden().getLast().stamp(),
                        Math.round(10 * Math.max(score, MIN_SCORE)) / 10.0,
                        group.closed(),
                        group.reason(neighbourhood, pace) + (isWatched ? " A member is on the watch-list." : "")));
            }
        }
        for (long number : neighbourhood.read()) {
            Integer threshold = watched.get(number);
            if (threshold != null) {
                WatchedTriangles closed = WatchedTriangles.of(number, neighbourhood, stamp);
                memory.remember(closed.closings());
                if (closed.isDue(threshold, stamp - windowS * 1000L)
                        && rings.stream().noneMatch(ring -> ring.members().contains(number))) {
                    rings.add(closed.ring(neighbourhood, MIN_SCORE));
                }
            }
        }
        rings.sort(Comparator.comparingDouble(Ring::score).reversed());
        return rings;
    }
}
