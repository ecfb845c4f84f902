package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What an alert says of itself once earlier calls have changed its dates. That follows from its own links, since the
 * rest of the network is no longer as it was then.
 */
record Retelling(long closed, String reason) {
    static Retelling of(Summary alert, List<Link> links) {
        Group group = new Group(alert.members(), links, Surprise.of(links, Pace.still()));
        Optional<WatchedTriangles> hour =
                WatchedTriangles.gave(alert.reason()) ? fullestHour(alert.members(), links) : Optional.empty();
        int oldest = links.stream().mapToInt(Link::date).min().orElseThrow();
        String ending = " Earlier calls came after the alert was raised. Its oldest link "
                + (oldest == Dates.NONE
                        ? "is too old to have a date."
                        : "began on " + LocalDate.ofInstant(Instant.ofEpochMilli(Dates.stampOf(oldest)), ZoneOffset.UTC)
                                + ".");
        if (SlowRings.gave(alert.reason())) {
            return new Retelling(
                    alert.closed(), SlowRings.reason(alert.members().size(), links) + ending);
        }
        boolean wasWatched =
                WatchedTriangles.gave(alert.reason()) || alert.reason().contains(Judge.WATCHED);
        String formation = group.formation() + "." + (wasWatched ? Judge.WATCHED : "");
        return hour.map(found -> new Retelling(found.triangles().size(), found.reason() + ending))
                .orElseGet(() -> new Retelling(group.closed(), formation + ending));
    }

    /** The watched number is a corner of every triangle, so no member has more links. It may have left the list since. */
    private static Optional<WatchedTriangles> fullestHour(List<Long> members, List<Link> links) {
        Neighbourhood around = new Neighbourhood(Set.of());
        for (long member : members) {
            around.add(
                    member,
                    links.stream()
                            .filter(link -> link.touches(member))
                            .sorted(Comparator.comparingLong(link -> link.otherThan(member)))
                            .toList());
        }
        return members.stream()
                .max(Comparator.comparingInt(around::contactsOf))
                .flatMap(number -> WatchedTriangles.byHour(number, around, WatchedTriangles.News.ALL)
                        .findFirst());
    }
}
