package dev.tercet.alerts;

import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the rings that take from three days to two weeks, with a {@link Detector} that looks at a {@link SlowView}. */
final class SlowRings {
    /** An alert takes in a slow ring's growth for as long as its links are young. */
    static final long QUIET_MILLIS = Dates.stampOf((Clue.SLOW_DAYS + 1) * Dates.DAY);

    /** What a day asks of a ring. Even three days are only hours in the view, where fewer would do. */
    private static final int FEWEST_LINKS = 20;

    private static final int FEWEST_DAYS = 3;

    /** With more on one day, it is a quick ring, or old friends who have gained a member. */
    private static final double MOST_ON_ONE_DAY = 2.0 / 3;

    /** The clues of a dozen full scans, which take 4 MB. A lead seldom waits for longer. */
    private static final int REMEMBERED_CLUES = 50_000;

    private static final String SPREAD = "whose first calls were spread over ";

    private final Graph graph;
    private final Detector detector;

    /** Oldest first. A faded date does not say whether its call came live, but a clue does. */
    private final SequencedSet<Link.Ends> cameLive = new LinkedHashSet<>();

    SlowRings(Graph graph, AlertTuning tuning, Detector.Offload offload) {
        this.graph = graph;
        this.detector = new Detector(new SlowView(graph, this::remember), tuning, offload);
    }

    /** Whether an alert's reason is one of its own. */
    static boolean gave(String reason) {
        return reason.contains(SPREAD);
    }

    /** It names no number, so that an erasure need not change it. */
    static String reason(int members, List<Link> links) {
        IntSummaryStatistics dates = links.stream()
                .mapToInt(link -> Dates.dayOf(link.date()))
                .filter(date -> date != Dates.NONE)
                .summaryStatistics();
        int days = dates.getCount() == 0 ? 0 : (dates.getMax() - dates.getMin()) / Dates.DAY + 1;
        return members + " numbers made " + dates.getCount() + " of their " + members * (members - 1) / 2
                + " possible links, " + SPREAD + days + " days.";
    }

    /** @param scanned the stamp of the last such scan whose rings were saved */
    List<Ring> scan(long scanned, long stamp, Lists lists) {
        Lists unwatched = new Lists(lists.allow(), List.of(), lists.erasures());
        List<Ring> found = detector.scan(scanned, stamp, stamp, unwatched).stream()
                .filter(ring -> ring.links().size() >= FEWEST_LINKS)
                .toList();
        if (found.isEmpty()) {
            return found;
        }
        Iterator<Link> dated = graph.dated(
                        stamp,
                        found.stream().flatMap(ring -> ring.links().stream()).toList())
                .iterator();
        return found.stream()
                .flatMap(ring -> ifSlow(
                        ring,
                        Stream.generate(dated::next).limit(ring.links().size()).toList(),
                        stamp))
                .toList();
    }

    boolean wasCutShort() {
        return detector.wasCutShort();
    }

    void forget(List<Erasure> erasures) {
        detector.forget(erasures);
        Set<Long> erased = erasures.stream().map(Erasure::number).collect(Collectors.toSet());
        if (!erased.isEmpty()) {
            cameLive.removeIf(ends -> erased.contains(ends.low()) || erased.contains(ends.high()));
        }
    }

    /** @param links the ring's, with their real dates */
    private Stream<Ring> ifSlow(Ring ring, List<Link> links, long stamp) {
        List<Link> young = links.stream()
                .filter(link -> link.date() >= Clue.slowFrom(Dates.of(stamp)))
                .toList();
        Map<Integer, Long> byDay =
                young.stream().collect(Collectors.groupingBy(link -> Dates.dayOf(link.date()), Collectors.counting()));
        boolean isSlow = young.size() >= FEWEST_LINKS
                && byDay.size() >= FEWEST_DAYS
                && Collections.max(byDay.values()) <= MOST_ON_ONE_DAY * young.size()
                && young.stream().anyMatch(link -> Dates.isLive(link.date()) || cameLive.contains(link.ends()));
        String reason = reason(ring.members().size(), young) + " Most of them had been strangers before.";
        return isSlow
                ? Stream.of(new Ring(ring.members(), links, List.of(), stamp, ring.score(), ring.closed(), reason))
                : Stream.empty();
    }

    private void remember(Link.Ends ends) {
        cameLive.addLast(ends);
        if (cameLive.size() > REMEMBERED_CLUES) {
            cameLive.removeFirst();
        }
    }
}
