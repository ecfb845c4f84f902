package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Alerts.ListName;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The page that holds the lists of numbers.
 *
 * @param erasures those that the scans have not passed yet. Until then, a scan may still see the number.
 */
record Lists(List<Alerts.Listed> allow, List<Alerts.Listed> watch, List<Erasure> erasures) {
    static final Lists EMPTY = new Lists(List.of(), List.of(), List.of());

    List<Alerts.Listed> entries(ListName list) {
        return list == ListName.ALLOW ? allow : watch;
    }

    Set<Long> numbers(ListName list) {
        return entries(list).stream().map(Alerts.Listed::subscriber).collect(Collectors.toSet());
    }

    Lists with(ListName list, List<Alerts.Listed> entries) {
        return list == ListName.ALLOW ? new Lists(entries, watch, erasures) : new Lists(allow, entries, erasures);
    }

    Lists withErasures(List<Erasure> pending) {
        return new Lists(allow, watch, pending);
    }

    Lists without(Erasure erasure) {
        return new Lists(
                without(allow, erasure),
                without(watch, erasure),
                Stream.concat(erasures.stream(), Stream.of(erasure)).distinct().toList());
    }

    private static List<Alerts.Listed> without(List<Alerts.Listed> entries, Erasure erasure) {
        return entries.stream()
                .filter(entry -> entry.subscriber() != erasure.number())
                .map(entry -> new Alerts.Listed(
                        entry.subscriber(), entry.author(), entry.stamp(), erasure.redact(entry.note())))
                .toList();
    }
}
