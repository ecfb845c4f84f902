package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Alerts.ListName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    /** By watched number. */
    Map<Long, Integer> thresholds() {
        return watch.stream()
                .collect(Collectors.toMap(
                        Alerts.Listed::subscriber,
                        entry -> Objects.requireNonNullElse(entry.threshold(), Alerts.Listed.DEFAULT_THRESHOLD)));
    }

    Lists with(ListName list, List<Alerts.Listed> entries) {
        return list == ListName.ALLOW ? new Lists(entries, watch, erasures) : new Lists(allow, entries, erasures);
    }

    Lists withErasures(List<Erasure> pending) {
        return new Lists(allow, watch, pending);
    }

    Lists without(Erasures erased) {
        return new Lists(
                without(allow, erased),
                without(watch, erased),
                Stream.concat(erasures.stream(), erased.all().stream())
                        .distinct()
                        .toList());
    }

    private static List<Alerts.Listed> without(List<Alerts.Listed> entries, Erasures erased) {
        return entries.stream()
                .filter(entry -> !erased.cover(entry))
                .map(entry -> entry.withNote(erased.redact(entry.note(), entry.stamp())))
                .toList();
    }
}
