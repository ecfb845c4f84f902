package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Spellings;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A few alerts with consecutive ids, as they are stored in one file. */
record Page(List<StoredAlert> alerts) {
    /**
     * What is held in memory of a page.
     *
     * @param skeleton the digits in its free text, so that an erasure reads only pages that name its number
     * @param isUntouched whether no analyst has worked on any of its alerts
     */
    record Outline(List<Summary> alerts, String skeleton, boolean isUntouched) {
        Stream<Long> members() {
            return alerts.stream().flatMap(alert -> alert.members().stream());
        }
    }

    Outline outline() {
        return new Outline(
                alerts.stream().map(StoredAlert::summary).toList(),
                alerts.stream()
                        .flatMap(StoredAlert::texts)
                        .map(Spellings::skeletonOf)
                        .collect(Collectors.joining("x")),
                alerts.stream()
                        .allMatch(alert -> alert.summary().state() == Alerts.State.NEW
                                && alert.summary().owner() == null
                                && alert.notes().isEmpty()));
    }
}
