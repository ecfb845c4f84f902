package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.model.Numbers;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One version of the store, as it is held in memory. It never changes.
 *
 * @param pages the pages of alerts, oldest first
 * @param ranked every alert, highest score first
 */
record Index(
        Document.Versioned<Manifest> manifest,
        Lists lists,
        SequencedMap<PageName, Page.Outline> pages,
        List<Summary> ranked) {
    static Index of(Document.Versioned<Manifest> manifest, Lists lists, SequencedMap<PageName, Page.Outline> pages) {
        return new Index(
                manifest,
                lists,
                pages,
                pages.values().stream()
                        .flatMap(page -> page.alerts().stream())
                        .sorted(Summary.HIGHEST_FIRST)
                        .toList());
    }

    long lastId() {
        return manifest.value().lastId();
    }

    /** Every number that the store may name, some more than once. Any run of a note's digits may be one. */
    LongStream mentions() {
        List<Alerts.Listed> listed =
                Stream.concat(lists.allow().stream(), lists.watch().stream()).toList();
        Stream<String> digits = Stream.concat(
                pages.values().stream().map(Page.Outline::noteDigits),
                listed.stream().map(entry -> entry.note().replaceAll("\\D", "")));
        return Stream.of(
                        ranked.stream()
                                .flatMap(alert -> alert.members().stream())
                                .mapToLong(member -> member),
                        listed.stream().mapToLong(Alerts.Listed::subscriber),
                        digits.flatMapToLong(Index::runsIn))
                .flatMapToLong(numbers -> numbers);
    }

    private static LongStream runsIn(String digits) {
        int longest = Long.toString(Numbers.MAX).length();
        return IntStream.range(0, digits.length())
                .boxed()
                .flatMapToLong(from -> IntStream.rangeClosed(from + 1, Math.min(digits.length(), from + longest))
                        .mapToLong(to -> Long.parseLong(digits, from, to, 10)));
    }

    /** In the order in which they were raised. */
    List<Summary> after(long id, int limit) {
        return pages.values().stream()
                .filter(page -> page.alerts().getLast().id() > id)
                .flatMap(page -> page.alerts().stream())
                .filter(alert -> alert.id() > id)
                .limit(limit)
                .toList();
    }
}
