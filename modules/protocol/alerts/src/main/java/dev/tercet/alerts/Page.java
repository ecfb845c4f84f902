package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import java.util.List;
import java.util.stream.Collectors;

/** A few alerts with consecutive ids, as they are stored in one file. */
record Page(List<StoredAlert> alerts) {
    /**
     * What is held in memory of a page.
     *
     * @param noteDigits all the digits in its notes, so that an erasure reads only pages that may name its number
     * @param isUntouched whether no analyst has worked on any of its alerts
     */
    record Outline(List<Summary> alerts, String noteDigits, boolean isUntouched) {
        boolean mayName(long number) {
            return noteDigits.contains(Long.toString(number))
                    || alerts.stream().anyMatch(alert -> alert.members().contains(number));
        }
    }

    Outline outline() {
        return new Outline(
                alerts.stream().map(StoredAlert::summary).toList(),
                alerts.stream()
                        .flatMap(alert -> alert.notes().stream())
                        .map(note -> note.text().replaceAll("\\D", ""))
                        .collect(Collectors.joining()),
                alerts.stream()
                        .allMatch(alert -> alert.summary().state() == Alerts.State.NEW
                                && alert.summary().owner() == null
                                && alert.notes().isEmpty()));
    }
}
