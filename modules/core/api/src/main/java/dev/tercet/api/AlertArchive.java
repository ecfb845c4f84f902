package dev.tercet.api;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a copy of all alerts and lists, as a backup holds it.
 *
 * @param alerts ascending by id, also from one piece to the next
 */
public record AlertArchive(List<Alerts.Details> alerts, List<Alerts.Listed> allow, List<Alerts.Listed> watch) {
    /** Every number that it may name, some more than once. */
    public LongStream mentions() {
        return LongStream.concat(
                alerts.stream()
                        .flatMapToLong(alert -> mentions(
                                alert.alert().members(),
                                textsOf(alert.alert().owner(), alert.notes(), alert.history()))),
                Stream.concat(allow.stream(), watch.stream())
                        .flatMapToLong(entry -> mentions(List.of(entry.subscriber()), Stream.of(entry.note()))));
    }

    /** The numbers themselves, and those that the texts beside them may spell. */
    public static LongStream mentions(List<Long> numbers, Stream<String> texts) {
        return LongStream.concat(
                numbers.stream().mapToLong(number -> number),
                texts.flatMapToLong(text -> Spellings.numbersIn(text, numbers)));
    }

    /** All that analysts have typed into an alert. */
    public static Stream<String> textsOf(@Nullable String owner, List<Alerts.Note> notes, List<Alerts.Note> history) {
        return Stream.concat(
                Stream.ofNullable(owner),
                Stream.concat(notes.stream(), history.stream()).map(Alerts.Note::text));
    }
}
