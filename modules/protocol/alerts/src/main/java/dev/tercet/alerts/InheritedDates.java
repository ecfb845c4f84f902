package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * After a restore, or an upgrade from a format without dates, the graph no longer knows which calls were live. An alert's
 * evidence still does. Without it, the members of a ring that goes on growing would pass for old friends.
 */
final class InheritedDates {
    private final AlertStore store;

    /** Inherited alerts come before all others, so none has this id or a higher one. */
    private long firstOwnId = Long.MAX_VALUE;

    InheritedDates(AlertStore store) {
        this.store = store;
    }

    /** The same links, of which those that are an inherited alert's recent evidence are live again. */
    List<Link> restore(long stamp, List<Link> links) {
        if (firstOwnId == 0) {
            return links;
        }
        Dates kept = Dates.keptAt(stamp);
        Set<Long> lows = links.stream()
                .filter(link -> !Dates.isLive(link.date()))
                .map(Link::low)
                .collect(Collectors.toSet());
        Map<Link.Ends, Integer> dates = store.read(draft -> evidenceOf(lows, draft, kept));
        return links.stream()
                .map(link ->
                        Dates.isLive(link.date()) ? link : link.withDate(dates.getOrDefault(link.ends(), link.date())))
                .toList();
    }

    private Map<Link.Ends, Integer> evidenceOf(Set<Long> numbers, Draft draft, Dates kept) {
        long end = firstOwnId;
        List<Summary> recent = new ArrayList<>();
        draft.base()
                .visit(
                        page -> page.ids().first() < end && Dates.of(page.updated()) >= kept.minutesFrom(),
                        (_, page) -> page.alerts().stream()
                                .filter(alert -> !alert.isCase() && !SlowRings.gave(alert.reason()))
                                .filter(alert -> alert.id() < end && Dates.of(alert.updated()) >= kept.minutesFrom())
                                .forEach(recent::add));
        if (recent.isEmpty()) {
            firstOwnId = 0;
        }
        Map<Link.Ends, Integer> dates = new HashMap<>();
        for (Summary summary : recent) {
            // The first is read in any case, since it usually shows that there is nothing to inherit.
            if (summary.id() < firstOwnId
                    && (summary.equals(recent.getFirst())
                            || summary.members().stream().anyMatch(numbers::contains))) {
                draft.get(summary.id()).stream()
                        .flatMap(this::inheritedLinks)
                        .filter(link -> link.date() >= kept.minutesFrom())
                        .forEach(link -> dates.put(link.ends(), link.date()));
            }
        }
        return dates;
    }

    /** A ring forms from live calls, so an alert that formed from none has lost that mark. */
    private Stream<Link> inheritedLinks(StoredAlert alert) {
        long formed = alert.summary().formed();
        if (alert.links().stream()
                .anyMatch(link -> Dates.isLive(link.date()) && link.stamp() != Link.OLD && link.stamp() <= formed)) {
            firstOwnId = alert.summary().id();
            return Stream.empty();
        }
        return alert.links().stream()
                .map(link ->
                        link.withDate(Dates.live(link.date() == Dates.NONE ? Dates.of(link.stamp()) : link.date())));
    }
}
