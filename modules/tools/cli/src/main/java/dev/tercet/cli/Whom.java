package dev.tercet.cli;

import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The numbers that a question is about. */
final class Whom {
    @Parameters(
            split = ",",
            paramLabel = "NUMBER",
            converter = SubscriberNumber.class,
            description = "Up to 1,000 subscribers.")
    private List<Long> numbers = List.of();

    @Option(names = "--alert", paramLabel = "ID", description = "This alert's members, in place of numbers.")
    private @Nullable String alert;

    List<Long> numbers(TercetClient client) {
        if (numbers.isEmpty() == (alert == null)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "give either numbers or --alert");
        }
        return alert == null ? numbers : client.alert(alert).alert().members();
    }
}
