package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Which alerts a ring belongs to, and what becomes of them, so that one ring is one alert in the inbox. */
final class Growth {
    private Growth() {}

    /**
     * A verdict is not reopened for a group that is merely tied to its ring. A case takes in no ring, since nobody has been
     * told of one there. It gains only its own {@link Joiners}, whose ring has no score either.
     */
    static boolean belongsTo(Ring ring, Summary alert) {
        if (ring.score() == 0) {
            return alert.partOf() == null && alert.hasNoScore() && ring.isPartOf(alert);
        }
        return alert.partOf() == null
                && !alert.isCase()
                && (ring.isPartOf(alert)
                        || ring.hasSameHourAs(alert)
                        || (!alert.isClosed()
                                && alert.members().size() + ring.members().size() <= Ring.MAX_MEMBERS
                                && ring.isTiedTo(alert)));
    }

    /**
     * Returns the alerts as they are afterwards. One takes the ring in, and with it the open alerts that have turned out
     * to be parts of it. Every closed alert whose ring has merged with it takes the ring in too, since no verdict may go
     * on covering a ring that has grown, and it then stays in the lists. A corner of one alert that only touches another is no merger.
     *
     * @param related those that the ring belongs to, oldest first; at least one
     */
    static List<StoredAlert> of(List<StoredAlert> related, Ring ring) {
        List<StoredAlert> ordered = related.stream()
                .sorted(Comparator.comparing((StoredAlert alert) ->
                                !alert.summary().members().containsAll(ring.members()))
                        .thenComparing(alert -> !ring.isPartOf(alert.summary()))
                        .thenComparing(StoredAlert::isUntouched))
                .toList();
        boolean isKnown = ordered.getFirst().summary().members().containsAll(ring.members());
        StoredAlert whole = ordered.getFirst().grownBy(ring);
        List<StoredAlert> changed = new ArrayList<>();
        for (StoredAlert other : ordered.subList(1, ordered.size())) {
            if (other.summary().isClosed()) {
                if (!isKnown || ring.hasMostOf(other.summary())) {
                    changed.add(other.grownBy(ring));
                }
            } else if (mayBecomeAPart(other, whole) && canTakeIn(whole.summary(), other.summary())) {
                whole = whole.takingIn(other, ring.formed());
                changed.add(other.asPartOf(whole, ring.formed()));
            }
        }
        changed.add(whole);
        return changed;
    }

    /** Whoever judges the whole must see what has been said about its parts. */
    private static boolean mayBecomeAPart(StoredAlert alert, StoredAlert whole) {
        return !alert.summary().isCase()
                && alert.verdicts().isEmpty()
                && whole.hasRoomFor(alert.passedOn(alert.notes()));
    }

    private static boolean canTakeIn(Summary whole, Summary other) {
        long together = Stream.concat(whole.members().stream(), other.members().stream())
                .distinct()
                .count();
        long shared = whole.members().size() + other.members().size() - together;
        return !whole.isClosed()
                && together <= Ring.MAX_MEMBERS
                && 2 * shared > Math.min(whole.members().size(), other.members().size());
    }
}
