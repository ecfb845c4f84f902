package dev.tercet.alerts;

import dev.tercet.api.Answers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the numbers that have joined the rings of closed alerts. A verdict covers only the members that its author
 * saw, so this must not depend on whether the grown ring would raise an alert of its own.
 *
 * @param leftOut numbers that are in no ring
 */
record Joiners(
        Graph graph,
        Detector.Offload offload,
        Function<Neighbourhood, Reading> readingOf,
        Set<Long> leftOut,
        long stamp,
        int windowS) {
    /** A number has joined a ring once it is linked to this share of its members. */
    private static final double LINKED_SHARE = 0.75;
    /** Two links are a single triangle, which is common anywhere. */
    private static final int FEWEST_LINKS = 3;
    /** The members of this many alerts are at most the rows of one scan. */
    private static final int READ_TOGETHER = 16;

    /**
     * @param scanned the stamp of the last scan, which is long ago if quiet time has been passed over
     * @param found the rings of this scan, which may have the same members already
     */
    List<Ring> of(List<Summary> closed, long scanned, List<Ring> found) {
        List<Long> members = ofEach(closed, Summary::members);
        if (members.isEmpty()) {
            return List.of();
        }
        Set<Long> active = graph.surgesOf(stamp, windowS, members).stream()
                .map(Answers.Surge::subscriber)
                .collect(Collectors.toSet());
        // A joiner closes triangles that have two members as their other corners. It may also have come before the
        // verdict.
        return closed.stream()
                .filter(alert -> wasJustEdited(alert, scanned)
                        || alert.members().stream().filter(active::contains).count() > 1)
                .gather(Gatherers.windowFixed(READ_TOGETHER))
                .flatMap(some -> grown(some, found).stream())
                .toList();
    }

    private boolean wasJustEdited(Summary alert, long scanned) {
        return alert.updated() <= stamp && alert.updated() > Math.min(scanned, stamp - windowS * 1000L);
    }

    private List<Ring> grown(List<Summary> alerts, List<Ring> found) {
        Neighbourhood around = new Neighbourhood(leftOut);
        Reading reading = readingOf.apply(around);
        reading.read(reading.counts(ofEach(alerts, Summary::members)), Integer.MAX_VALUE);
        List<Long> candidates = ofEach(alerts, alert -> joiners(alert, around, found));
        if (candidates.isEmpty()) {
            return List.of();
        }
        // Reading them leaves out the hubs among them.
        reading.read(reading.counts(candidates), Integer.MAX_VALUE);
        return offload.run(() -> alerts.stream()
                .flatMap(alert -> Stream.of(joiners(alert, around, found))
                        .filter(joiners -> !joiners.isEmpty())
                        .map(joiners -> ringOf(alert, joiners, around)))
                .toList());
    }

    private List<Long> ofEach(List<Summary> alerts, Function<Summary, List<Long>> numbers) {
        return offload.run(() ->
                alerts.stream().map(numbers).flatMap(List::stream).distinct().toList());
    }

    private List<Long> joiners(Summary alert, Neighbourhood around, List<Ring> found) {
        Map<Long, Long> linksByNumber = alert.members().stream()
                .filter(member -> !leftOut.contains(member))
                .flatMap(member -> around.rowOf(member).stream())
                .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
        alert.members().forEach(linksByNumber::remove);
        found.stream()
                .filter(ring -> ring.isPartOf(alert))
                .forEach(ring -> ring.members().forEach(linksByNumber::remove));
        double needed = Math.max(FEWEST_LINKS, LINKED_SHARE * alert.members().size());
        long lastCall = lastCallOf(alert, around);
        return linksByNumber.entrySet().stream()
                .filter(links -> links.getValue() >= needed)
                .map(Map.Entry::getKey)
                .filter(number -> linksOf(number, alert, around)
                        .anyMatch(link ->
                                link.stamp() == Link.OLD ? link.minute() >= lastCall : link.stamp() > alert.formed()))
                .limit(Ring.MAX_MEMBERS / 2)
                .toList();
    }

    /** The minute of the call with which the ring formed. That of a file is long before the alert's stamp. */
    private static long lastCallOf(Summary alert, Neighbourhood around) {
        return alert.members().stream()
                .flatMap(member -> linksOf(member, alert, around))
                .mapToLong(Link::minute)
                .filter(minute -> minute <= alert.formed())
                .max()
                .orElse(alert.formed());
    }

    /** A number's live links to the members. Those that arrived long ago have no stamps. */
    private static Stream<Link> linksOf(long number, Summary alert, Neighbourhood around) {
        return around.recentOf(number).values().stream()
                .filter(link -> alert.members().contains(link.otherThan(number)));
    }

    /** If there is no room for all, the joiners come first, and so get an alert of their own. */
    private Ring ringOf(Summary alert, List<Long> joiners, Neighbourhood around) {
        List<Long> members = Stream.concat(joiners.stream(), alert.members().stream())
                .filter(member -> !leftOut.contains(member))
                .limit(Ring.MAX_MEMBERS)
                .sorted()
                .toList();
        return new Ring(
                members,
                around.linksAmong(members),
                List.of(),
                joiners.stream()
                        .flatMap(number -> linksOf(number, alert, around))
                        .mapToLong(link -> Math.max(link.stamp(), link.minute()))
                        .reduce(alert.formed(), Math::max),
                alert.score(),
                alert.closed(),
                "A ring of " + alert.members().size() + " numbers that had a verdict has gained " + joiners.size()
                        + " more, each linked to most of it.");
    }
}
