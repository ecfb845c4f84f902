package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Numbers that are tightly knit by recent edges.
 *
 * @param members in ascending order
 * @param links all edges among them, old ones too
 */
record Group(List<Long> members, List<Link> links, Surprise surprise) {
    /** Within two minutes, five numbers need this many links. Households of four then never raise an alert. */
    private static final double QUICK_LINKS = 8;

    /** Innocent groups get there too, given time. With this, an hour needs 14 links, and a day 20. */
    private static final double MORE_LINKS_PER_TENFOLD = 4;

    /** With this much surprise a group is worth reading in full. With a watched member it raises an alert. */
    static final double PROMISING_DIGITS = 3;

    /** The share of its pairs that must be linked rises from this, within two minutes, to the next within twenty. */
    private static final double QUICK_DENSITY = 0.6;

    /** A class or a group chat has many new links, but many of its pairs have none. */
    private static final double SLOW_DENSITY = 0.74;

    /** Links come unevenly, so a second look waits for this share of the group's age more than its pace suggests. */
    private static final double SPARE_SPANS = 0.25;

    /** From 1 on, the rest of this group is worth reading: its members could have half of the links that a ring needs. */
    double promise() {
        return surprise.digits() < PROMISING_DIGITS ? 0 : 2 * pairs() / linksNeeded();
    }

    /** Whether it formed within two minutes. */
    boolean isQuick() {
        return surprise.digits() >= PROMISING_DIGITS && slowness() == 0;
    }

    /** Whether it has enough sudden links for the time that they took, and for its size. */
    boolean isKnitEnough() {
        return missingLinks() <= 0;
    }

    /** Its members must have been sampled, unless it has too few links anyway. */
    boolean isWhole(Neighbourhood neighbourhood) {
        return isKnitEnough() && !isACorner(neighbourhood);
    }

    boolean hasAnyOf(Set<Long> numbers) {
        return !Collections.disjoint(members, numbers);
    }

    int lastDate() {
        return links.stream().mapToInt(Link::date).max().orElseThrow();
    }

    /** The stamp by which it will have enough links at its pace so far or, if it is finished, be twice as old. */
    long nextLook(boolean isUnfinished) {
        List<Link> sudden = surprise.sudden();
        double spans = isUnfinished ? Math.min(1, SPARE_SPANS + Math.max(0, missingLinks()) / sudden.size()) : 1;
        return sudden.getLast().minute() + (long) (spans * spanMillis());
    }

    private double missingLinks() {
        double density = QUICK_DENSITY + (SLOW_DENSITY - QUICK_DENSITY) * Math.min(1, slowness());
        return Math.max(linksNeeded() - surprise.sudden().size(), pairs() * density - links.size());
    }

    /** The other numbers that several members were linked to while it formed. */
    Stream<Long> fringe(Neighbourhood neighbourhood) {
        return tiesOut(neighbourhood, member -> neighbourhood.recentOf(member).size() < Ring.MAX_MEMBERS)
                .entrySet()
                .stream()
                .filter(other -> other.getValue() > 1)
                .map(Map.Entry::getKey);
    }

    /**
     * Whether it is only the densest corner of something larger and looser: a class, or a ring that is not whole yet.
     * Victims whom the members share are no such thing, since they do not call each other.
     */
    private boolean isACorner(Neighbourhood neighbourhood) {
        Map<Long, Integer> ties = tiesOut(neighbourhood, neighbourhood::isQuiet);
        int knit = ties.entrySet().stream()
                .filter(other -> other.getValue() > 1
                        && !Collections.disjoint(
                                ties.keySet(),
                                neighbourhood.recentOf(other.getKey()).keySet()))
                .mapToInt(Map.Entry::getValue)
                .sum();
        return 4 * knit >= links.size();
    }

    /** The digits of surprise that a search gains by picking each member's links from among all its recent ones. */
    double choice(Neighbourhood neighbourhood) {
        return members.stream()
                .mapToDouble(
                        member -> StrictMath.log10(Math.max(1, neighbourhood.recentCount(member) / members.size())))
                .sum();
    }

    private long spanMillis() {
        List<Link> sudden = surprise.sudden();
        return sudden.getLast().minute() - sudden.getFirst().minute();
    }

    /** By other number, how many members were linked to it while the group formed. Busy ones coincide by chance, so they are left out. */
    private Map<Long, Integer> tiesOut(Neighbourhood neighbourhood, Predicate<Long> isQuiet) {
        long from = surprise.sudden().getFirst().minute() - spanMillis() - Dates.stampOf(Dates.MINUTE);
        Map<Long, Integer> ties = new TreeMap<>();
        members.stream()
                .filter(isQuiet)
                .forEach(member -> neighbourhood.recentOf(member).forEach((other, link) -> {
                    if (link.minute() >= from) {
                        ties.merge(other, 1, Integer::sum);
                    }
                }));
        members.forEach(ties::remove);
        return ties;
    }

    double linksNeeded() {
        return QUICK_LINKS + MORE_LINKS_PER_TENFOLD * slowness();
    }

    /** 0 for two minutes or less, and one more for each tenfold of that. */
    private double slowness() {
        List<Link> sudden = surprise.sudden();
        return StrictMath.log10(Math.max(1, minutes(sudden.getFirst(), sudden.getLast()) / 2.0));
    }

    private int pairs() {
        return members.size() * (members.size() - 1) / 2;
    }

    /** False of old friends who have gained a few links, or one new member. */
    boolean isMostlySudden() {
        return 2 * surprise.sudden().size() > links.size();
    }

    /** The triangles among the members that have a sudden edge. */
    long closed() {
        Set<Link.Ends> all = links.stream().map(Link::ends).collect(Collectors.toSet());
        Set<Link.Ends> others = new HashSet<>(all);
        surprise.sudden().forEach(link -> others.remove(link.ends()));
        return triangles(all) - triangles(others);
    }

    /** It names no number, so that an erasure need not change it. */
    String reason(Neighbourhood neighbourhood, Pace pace) {
        int size = members.size();
        double share = surprise.bursts().stream().mapToDouble(pace::share).sum();
        long newcomers = members.stream()
                .filter(member -> neighbourhood.contactsOf(member)
                        == links.stream().filter(link -> link.touches(member)).count())
                .count();
        return formation()
                + ", while the rest of the network gained "
                + (share < 0.001 ? "under 0.1" : String.format(Locale.ROOT, "%.1f", 100 * share)) + "% of its links. "
                + (newcomers == 0
                        ? "All of them had other contacts too."
                        : newcomers == size
                                ? "None of them had any other contact then."
                                : newcomers + " of them had no other contact then.");
    }

    /** The opening of a reason, which follows from the links alone. */
    String formation() {
        List<Link> sudden = surprise.sudden();
        String made = members.size() + " numbers made " + (sudden.isEmpty() ? links : sudden).size() + " of their "
                + pairs() + " possible links";
        if (sudden.isEmpty()) {
            return made;
        }
        int stages = surprise.bursts().size();
        String span = span(sudden.getFirst(), sudden.getLast());
        return made + ", whose first calls were made "
                + (stages == 1 ? "within " + span : "in " + stages + " bursts over " + span);
    }

    private long triangles(Set<Link.Ends> edges) {
        return edges.stream()
                .mapToLong(edge -> members.stream()
                        .filter(third -> edges.contains(new Link.Ends(edge.high(), third))
                                && edges.contains(new Link.Ends(edge.low(), third)))
                        .count())
                .sum();
    }

    static String span(Link first, Link last) {
        int minutes = minutes(first, last);
        return minutes < 120 ? minutes + " min" : Math.ceilDiv(minutes, 60) + " h";
    }

    /** Those of the two calls are both counted. */
    private static int minutes(Link first, Link last) {
        return (last.date() - first.date()) / Dates.MINUTE + 1;
    }
}
