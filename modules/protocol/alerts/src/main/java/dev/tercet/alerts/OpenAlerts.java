package dev.tercet.alerts;

import dev.tercet.model.Dates;
import dev.tercet.model.TercetException;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the dates in the alerts that have no verdict at those of the graph. It checks the alerts that are new or have
 * changed, and those whose members have had a date lowered. Whenever it cannot tell which those are, as when it begins,
 * it goes through them all.
 */
final class OpenAlerts {
    private static final Logger LOG = LoggerFactory.getLogger(OpenAlerts.class);

    private final AlertTuning tuning;
    private final CountedGraph graph;
    private final AlertStore store;

    /** The ids of those to be checked first, and of those that are left of a round through all. */
    private final NavigableSet<Long> due = new TreeSet<>();

    private final NavigableSet<Long> round = new TreeSet<>();
    private boolean needsRound = true;
    private long seenPosition = Long.MAX_VALUE;
    private long followedAheadAt;

    OpenAlerts(AlertTuning tuning, CountedGraph graph, AlertStore store) {
        this.tuning = tuning;
        this.graph = graph;
        this.store = store;
    }

    /**
     * A failure holds no scan up. What was left undone is done in later calls.
     *
     * @param lowered the ends of the edges that were lowered since the last call, or null if not all are known
     */
    void follow(long stamp, @Nullable Set<Long> lowered) {
        needsRound |= lowered == null;
        try {
            check(stamp, store.read(draft -> {
                choose(draft.base(), lowered == null ? Set.of() : lowered);
                return next(draft);
            }));
        } catch (TercetException e) {
            LOG.debug("Could not check the dates in open alerts: {}", e.getMessage());
            needsRound = true;
        }
    }

    /**
     * For scans that are late, and so have yet to learn what was lowered lately. It goes through all alerts, but only
     * once for each newest stamp, so that the scans can catch up.
     */
    void followAhead(long newest) {
        needsRound = true;
        if (newest > followedAheadAt) {
            followedAheadAt = newest;
            follow(newest, null);
        }
    }

    /** The links of as many alerts as one call checks, by id. One that has expired has none. */
    private Map<Long, List<Link>> next(Draft draft) {
        Map<Long, List<Link>> next = new LinkedHashMap<>();
        int links = 0;
        for (long id : Stream.concat(due.reversed().stream(), round.reversed().stream())
                .limit(tuning.followedAlerts)
                .toList()) {
            if (links < tuning.followedLinks) {
                List<Link> own = draft.get(id).map(StoredAlert::links).orElse(List.of());
                next.put(id, own);
                links += own.size();
            }
        }
        return next;
    }

    private void check(long stamp, Map<Long, List<Link>> alerts) {
        List<Link> links = alerts.values().stream().flatMap(List::stream).toList();
        Map<Link, Link> earlier = links.isEmpty() ? Map.of() : withEarlierDates(stamp, links);
        if (!earlier.isEmpty()) {
            store.change(draft -> {
                alerts.keySet()
                        .forEach(id -> draft.get(id).ifPresent(alert -> draft.put(alert.redated(earlier, stamp))));
                return true;
            });
        }
        alerts.keySet().forEach(due::remove);
        alerts.keySet().forEach(round::remove);
    }

    private void choose(Index index, Set<Long> lowered) {
        boolean beginsRound = needsRound && round.isEmpty();
        index.visit(
                page -> beginsRound || !lowered.isEmpty() || page.positions().last() > seenPosition,
                (_, page) -> choose(page, lowered, beginsRound));
        seenPosition = index.lastPosition();
        needsRound &= !beginsRound;
    }

    private void choose(Page.Outline page, Set<Long> lowered, boolean beginsRound) {
        for (int i = 0; i < page.alerts().size(); i++) {
            Summary alert = page.alerts().get(i);
            if (alert.isClosed()) {
                continue;
            }
            // Whatever has changed it may have brought dates from before a lowering that has been dealt with.
            if (page.changes().get(i).getLast().position() > seenPosition
                    || alert.members().stream().filter(lowered::contains).count() > 1) {
                due.add(alert.id());
            } else if (beginsRound) {
                round.add(alert.id());
            }
        }
    }

    /** For each link whose first call is now known to be earlier, the same with that date. */
    private Map<Link, Link> withEarlierDates(long stamp, List<Link> links) {
        Dates shown = Dates.shownAt(stamp);
        List<Link> stored = graph.asStored(stamp, links);
        Map<Link, Link> earlier = new HashMap<>();
        for (int i = 0; i < links.size(); i++) {
            Link now = stored.get(i);
            if (Dates.stampOf(shown.fade(now.date()))
                    < Dates.stampOf(shown.fade(links.get(i).date()))) {
                earlier.put(links.get(i), now);
            }
        }
        return earlier;
    }
}
