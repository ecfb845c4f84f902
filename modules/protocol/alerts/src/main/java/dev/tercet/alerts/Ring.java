package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.model.Dates;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A group that a scan found surprising enough for an alert.
 *
 * @param members in ascending order
 * @param ties the recent links from its members to other numbers, with the rest of the ring perhaps among them
 * @param formed the stamp of its last sudden edge
 */
record Ring(
        List<Long> members, List<Link> links, List<Link> ties, long formed, double score, long closed, String reason) {
    /** This bounds the size of an alert. Of a larger group, only the lowest numbers are shown. */
    static final int MAX_MEMBERS = Alerts.MAX_MEMBERS;

    /** Whether the two share most of the smaller one's members. */
    boolean isPartOf(Summary alert) {
        return 2 * sharedWith(alert) > Math.min(alert.members().size(), members.size());
    }

    /** Whether a threshold's alert shows other corners of the same hour, which has more than one alert holds. */
    boolean hasSameHourAs(Summary alert) {
        if (!WatchedTriangles.gave(reason) || !WatchedTriangles.gave(alert.reason())) {
            return false;
        }
        Set<Long> corners = reach().collect(Collectors.toSet());
        return 2 * alert.members().stream().filter(corners::contains).count()
                > alert.members().size();
    }

    /** When its last first call was made. That is long before it formed if the calls were loaded late. */
    long lastCall() {
        return links.stream()
                .filter(link -> Dates.isLive(link.date()))
                .mapToLong(Link::calledAt)
                .max()
                .orElse(formed);
    }

    /**
     * Whether most members are in the alert or have just been linked to it. A ring that forms in random order first
     * shows as several small groups, which are tied so, and unrelated groups hardly ever are.
     */
    boolean isTiedTo(Summary alert) {
        Set<Long> others = new HashSet<>(alert.members());
        Set<Long> near = new HashSet<>(others);
        for (Link tie : ties) {
            if (others.contains(tie.low()) || others.contains(tie.high())) {
                near.addAll(List.of(tie.low(), tie.high()));
            }
        }
        return 2 * members.stream().filter(near::contains).count() > members.size();
    }

    /** Its members, and those whom they are tied to. */
    Stream<Long> reach() {
        return Stream.concat(members.stream(), ties.stream().flatMap(tie -> Stream.of(tie.low(), tie.high())));
    }

    boolean hasMostOf(Summary alert) {
        return 2 * sharedWith(alert) > alert.members().size();
    }

    private long sharedWith(Summary alert) {
        return alert.members().stream().filter(members::contains).count();
    }
}
