package dev.tercet.cli;

import dev.tercet.api.Alerts;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.NumberFile;
import dev.tercet.reading.NumberingPlan;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SiteCountries;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "list", description = "Show the watch-list or the allow-list, add numbers to it, or remove them.")
final class ListCommand implements Callable<Void> {
    @Parameters(index = "0", paramLabel = "watch|allow", description = "Which list.")
    private Alerts.ListName list;

    @Parameters(index = "1..*", split = ",", paramLabel = "NUMBER", description = "Numbers to add.")
    private List<String> given = List.of();

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "Add the numbers in a file, all or none: one on each line, or CSV. - is standard input.")
    private @Nullable String file;

    @Option(
            names = "--column",
            paramLabel = "NAME",
            description = "The file's column of numbers. Default: a usual name, such as number or msisdn.")
    private @Nullable String column;

    @Mixin
    private NumberOptions numbers;

    @Option(
            names = "--note",
            paramLabel = "TEXT",
            description = "Why. A file's column named note or reason comes first.")
    private @Nullable String note;

    @Option(
            names = "--threshold",
            paramLabel = "N",
            description = "So many of a watched number's triangles within an hour raise an alert. Default: 10.")
    private @Nullable Integer threshold;

    @Option(names = "--remove", description = "Take the numbers off the list instead.")
    private boolean remove;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        TercetClient client = target.client();
        List<Alerts.Addition> rows = new ArrayList<>();
        given.forEach(number -> rows.add(new Alerts.Addition(read(number), null, null)));
        if (file != null) {
            InputFile input = new InputFile(file);
            try (InputStream in = input.decompress(input.openRaw(), true)) {
                rows.addAll(
                        NumberFile.read(input, in, column, numbers.reader(() -> NumberOptions.countriesOf(client))));
            }
        }
        if (rows.isEmpty() && (remove || note != null || threshold != null)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "give numbers or --file");
        } else if (rows.isEmpty()) {
            Alerts.Numbers listed = client.listed(list);
            output.print(listed, () -> describe(listed));
        } else {
            Alerts.Numbers listed = remove ? removeAll(client, rows) : addAll(client, rows);
            long count =
                    rows.stream().map(Alerts.Addition::subscriber).distinct().count();
            output.print(
                    listed,
                    () -> (remove ? "Now off the list: " : "Now on the list: ") + Words.number(count) + ". It holds "
                            + Words.number(listed.numbers().size()) + " in all.");
        }
        return null;
    }

    /** Without an option, digits are any id, as they are in a question. */
    private long read(String text) {
        try {
            return numbers.saysHowNumbersAreWritten() || numbers.isAnyId()
                    ? numbers.reader(() -> SiteCountries.NONE).read(text)
                    : new SubscriberNumber().convert(text);
        } catch (Rejected e) {
            throw new TercetException(ErrorCode.BAD_REQUEST, text + ": " + e.reason());
        } catch (TypeConversionException e) {
            throw new TercetException(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage()));
        }
    }

    private Alerts.Numbers addAll(TercetClient client, List<Alerts.Addition> rows) {
        return client.addToList(
                list,
                rows.stream()
                        .map(row -> new Alerts.Addition(
                                row.subscriber(),
                                row.note() == null ? note : row.note(),
                                row.threshold() == null || list == Alerts.ListName.ALLOW ? threshold : row.threshold()))
                        .toList());
    }

    /** A number that is not listed goes to the node only if its other spelling may be. */
    private Alerts.Numbers removeAll(TercetClient client, List<Alerts.Addition> rows) {
        Alerts.Numbers listed = client.listed(list);
        Set<Long> present =
                listed.numbers().stream().map(Alerts.Listed::subscriber).collect(Collectors.toSet());
        for (Alerts.Addition row : rows) {
            if (present.contains(row.subscriber()) || present.contains(NumberingPlan.saved(row.subscriber()))) {
                listed = client.removeFromList(list, row.subscriber());
            }
        }
        return listed;
    }

    private static String describe(Alerts.Numbers listed) {
        Table table = new Table("SUBSCRIBER", "ADDED", "BY", ">THRESHOLD", "NOTE");
        listed.numbers()
                .forEach(entry -> table.row(
                        entry.subscriber(),
                        Instant.ofEpochSecond(entry.stamp() / 1000),
                        entry.author(),
                        entry.threshold(),
                        entry.note()));
        return listed.numbers().isEmpty() ? "The list is empty." : table.toString();
    }
}
