package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a copy of all alerts and lists, as a backup holds it.
 *
 * @param alerts ascending by id, also from one piece to the next
 * @param events of these alerts, each one's in order. Backups of format 9 and earlier have none.
 */
public record AlertArchive(
        List<Alerts.Details> alerts,
        List<Alerts.Listed> allow,
        List<Alerts.Listed> watch,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Mark> events) {
    /** An {@link Alerts.Event} with only the id of its alert. */
    public record Mark(long id, long position, Alerts.Happening event) {}

    public AlertArchive(List<Alerts.Details> alerts, List<Alerts.Listed> allow, List<Alerts.Listed> watch) {
        this(alerts, allow, watch, List.of());
    }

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
