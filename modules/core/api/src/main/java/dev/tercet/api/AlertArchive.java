package dev.tercet.api;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One piece of a copy of all alerts and lists, as a backup holds it.
 *
 * @param alerts ascending by id, also from one piece to the next
 */
public record AlertArchive(List<Alerts.Details> alerts, List<Alerts.Listed> allow, List<Alerts.Listed> watch) {
    /** Every number that it may name, some more than once. */
    public LongStream mentions() {
        return LongStream.concat(
                alerts.stream().flatMapToLong(alert -> mentions(alert.alert().members(), textsOf(alert))),
                Stream.concat(allow.stream(), watch.stream())
                        .flatMapToLong(entry -> mentions(List.of(entry.subscriber()), Stream.of(entry.note()))));
    }

    /** The numbers themselves, and those that the texts beside them may spell. */
    public static LongStream mentions(List<Long> numbers, Stream<String> texts) {
        return LongStream.concat(
                numbers.stream().mapToLong(number -> number),
                texts.flatMapToLong(text -> Spellings.numbersIn(text, numbers)));
    }

    private static Stream<String> textsOf(Alerts.Details alert) {
        return Stream.concat(
                Stream.ofNullable(alert.alert().owner()),
                Stream.concat(alert.notes().stream(), alert.history().stream()).map(Alerts.Note::text));
    }
}
