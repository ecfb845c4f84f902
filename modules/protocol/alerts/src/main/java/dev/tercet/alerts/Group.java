package dev.tercet.alerts;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Numbers that are tightly knit by recent edges.
 *
 * @param members in ascending order
 * @param links all edges among them, old ones too
 */
record Group(List<Long> members, List<Link> links, Surprise surprise) {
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
        List<Link> sudden = surprise.sudden();
        int size = members.size();
        int stages = surprise.bursts().size();
        String span = span(sudden.getLast().stamp() - sudden.getFirst().stamp());
        double share = surprise.bursts().stream()
                .mapToDouble(burst ->
                        pace.share(burst.getFirst().stamp(), burst.getLast().stamp(), burst.size()))
                .sum();
        long newcomers = members.stream()
                .filter(member -> neighbourhood.contactsOf(member)
                        == links.stream().filter(link -> link.touches(member)).count())
                .count();
        return size + " numbers made " + sudden.size() + " of their " + size * (size - 1) / 2
                + " possible links, whose first records were received "
                + (stages == 1 ? "within " + span : "in " + stages + " bursts over " + span)
                + ", while the rest of the network gained "
                + (share < 0.001 ? "under 0.1" : String.format(Locale.ROOT, "%.1f", 100 * share)) + "% of its links. "
                + (newcomers == 0
                        ? "All of them had other contacts too."
                        : newcomers == size
                                ? "None of them had any other contact then."
                                : newcomers + " of them had no other contact then.");
    }

    private long triangles(Set<Link.Ends> edges) {
        return edges.stream()
                .mapToLong(edge -> members.stream()
                        .filter(third -> edges.contains(new Link.Ends(edge.high(), third))
                                && edges.contains(new Link.Ends(edge.low(), third)))
                        .count())
                .sum();
    }

    static String span(long millis) {
        long seconds = Math.max(1, Math.ceilDiv(millis, 1000));
        return seconds < 120 ? seconds + " s" : seconds < 7_200 ? seconds / 60 + " min" : seconds / 3_600 + " h";
    }
}
