package dev.tercet.api;

import dev.tercet.model.Numbers;
import java.util.List;
import java.util.stream.IntStream;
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
        List<Alerts.Listed> listed =
                Stream.concat(allow.stream(), watch.stream()).toList();
        Stream<String> notes = Stream.concat(
                alerts.stream().flatMap(alert -> alert.notes().stream()).map(Alerts.Note::text),
                listed.stream().map(Alerts.Listed::note));
        Stream<Long> named = Stream.concat(
                alerts.stream().flatMap(alert -> alert.alert().members().stream()),
                listed.stream().map(Alerts.Listed::subscriber));
        return LongStream.concat(named.mapToLong(number -> number), notes.flatMapToLong(AlertArchive::numbersIn));
    }

    /** Any run of a text's digits may be a number, however they are grouped. */
    public static LongStream numbersIn(String text) {
        String digits = text.replaceAll("\\D", "");
        int longest = Long.toString(Numbers.MAX).length();
        return IntStream.range(0, digits.length())
                .boxed()
                .flatMapToLong(from -> IntStream.rangeClosed(from + 1, Math.min(digits.length(), from + longest))
                        .mapToLong(to -> Long.parseLong(digits, from, to, 10)));
    }
}
